"""Healthy Python hosts remove each other during a deployment, if the group has many idle inboxes.

The script starts three hosts in turn. Like the tutorial's worker, they leave the garbage
collector's settings alone. No host may time out.

--inboxes N sets the number of answered inboxes, which is 200,000 by default.
--control uses 5,000 inboxes.
"""

import asyncio
import time

from host_rig import IS_CONTROL, Host, Servers, get_option, log_step, run_scenario

import tandemlog

INBOX_COUNT = 5000 if IS_CONTROL else int(get_option("--inboxes", 200_000))
BATCH_SIZE = 500
STEP_SECONDS = 15


async def measure_reply_seconds(client, name):
    start_time = time.monotonic()
    await client.commit(
        tandemlog.Transaction(sender=f"replies/{name}").append(f"inbox/{name}", "x")
    )
    with client.follow(f"replies/{name}") as follow:
        await anext(follow)
    return time.monotonic() - start_time


async def run_deployment(servers):
    async with tandemlog.connect(servers.get_address(0)) as client:
        for first_index in range(0, INBOX_COUNT, BATCH_SIZE):
            transaction = tandemlog.Transaction(sender="setup")
            for index in range(first_index, first_index + BATCH_SIZE):
                transaction.append(f"inbox/{index}", "x").set_cursor(f"inbox/{index}", "hosts", 1)
            await client.commit(transaction)
        hosts, gate_file = [], servers.root / "gate"
        gate_file.touch()
        for host_count in (1, 2, 3):
            hosts.append(
                await asyncio.to_thread(Host, servers, "python", servers.get_address(0), gate_file)
            )
            probes = []
            for index in range(STEP_SECONDS * 5):
                name = f"probe-{host_count}-{index}"
                probes.append(asyncio.create_task(measure_reply_seconds(client, name)))
                await asyncio.sleep(0.2)
            delays = await asyncio.wait_for(asyncio.gather(*probes), 60)
            timeout_counts = [host.read_log().count("has timed out") for host in hosts]
            log_step(
                f"{host_count} hosts: slowest reply {max(delays):.1f} s, timeouts {timeout_counts}"
            )
    return sum(timeout_counts)


def run_case():
    servers = Servers()
    servers.java_options = "-XX:MaxRAM=3g"
    servers.form_cluster([0], "--partitions", "4")
    timeout_count = asyncio.run(run_deployment(servers))
    return (
        timeout_count > 0,
        f"healthy hosts were removed {timeout_count} times, with {INBOX_COUNT} inboxes",
    )


run_scenario(run_case)
