"""Replies that wait for one receiver must not delay the replies of other inboxes.

600 inboxes each produce a reply of 1 MiB for a receiver whose --max-stored quota is full. For 60 s,
other inboxes then get one input a second, whose reply of 20 KB goes to an available stream. Each
must be answered within 15 s. --control has no quota. Options: --language, --inboxes, --bytes,
--probe-bytes, --checkout for the host's client, and --mode outage, which kills two of five nodes
instead. With --probe-delay 0, the healthy inputs start before any reply has waited for 5 s.
"""

import asyncio
import contextlib
import os
import time

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    choose_outage,
    get_option,
    run_scenario,
    send_inputs,
    tandemlog,
    wait_for,
)

LANGUAGE = get_option("--language", "python")
IS_OUTAGE = get_option("--mode", "quota") == "outage"
INBOX_COUNT = get_option("--inboxes", 600)
REPLY_BYTES = get_option("--bytes", 1 << 20)
PROBE_BYTES = get_option("--probe-bytes", 20_000)
PROBE_COUNT = 60
MAX_SECONDS = 15


async def measure_reply(client, inbox, receiver, delay_seconds):
    await asyncio.sleep(delay_seconds)
    await send_inputs(client, [(inbox, f"reply {PROBE_BYTES}", receiver)])
    start_time = time.monotonic()

    async def has_reply():
        return (await client.stat(receiver)).next_offset

    await wait_for(has_reply, 130 - delay_seconds, 0.3)
    return round(time.monotonic() - start_time)


async def run_case():
    cluster = Cluster(5 if IS_OUTAGE else 1).form_cluster(10)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        nodes, blocked_partition, partition = choose_outage(cluster) if IS_OUTAGE else ((), 0, 1)
        if not (IS_CONTROL or IS_OUTAGE):
            await client.commit(tandemlog.Transaction().append("blocked-x", os.urandom(100_000)))
            arguments = ["quota", "set", "--prefix", "blocked-", "--max-stored", "20000B"]
            assert cluster.run_command(*arguments).returncode == 0
        receiver = cluster.find_names("blocked", blocked_partition)[0]
        inboxes = cluster.find_names("inbox/", partition, INBOX_COUNT)
        await send_inputs(client, [(inbox, f"reply {REPLY_BYTES}", receiver) for inbox in inboxes])
        await asyncio.sleep(2)
        if not IS_CONTROL:
            cluster.kill_nodes(*nodes)
        await asyncio.sleep(6)
        with contextlib.chdir(get_option("--checkout", ".")):
            host = Host(cluster, LANGUAGE)
        assert await wait_for(host.list_runs, 40), "the handler has not run"
        await asyncio.sleep(get_option("--probe-delay", 10))
        probes = zip(
            cluster.find_names("inbox/probe", partition, PROBE_COUNT),
            cluster.find_names("out/", partition, PROBE_COUNT),
            range(PROBE_COUNT),
            strict=True,
        )
        delays = await asyncio.gather(*(measure_reply(client, *probe) for probe in probes))
    call_count = sum("probe" in run for run in host.list_runs())
    return max(delays) > MAX_SECONDS, (
        f"{LANGUAGE}: the {PROBE_COUNT} healthy inputs took {delays} s, and {call_count} calls"
    )


run_scenario(run_case)
