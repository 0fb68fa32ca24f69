"""A healthy input becomes a dead letter after only three deaths that another input has caused.

A host answers one input of inbox/healthy, and is then killed while it is idle. Its successor gets
a slow input there, and a fatal one in a new inbox. It is started again whenever it exits. Only the
fatal input may become a dead letter. --control stops the idle host with SIGTERM instead.
Options: --language python|java|typescript.
"""

import asyncio
import signal
import time

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    first_host = await Host(cluster, LANGUAGE).wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/healthy", "ok", "out/replies")])
        assert await wait_for(lambda: count_records(client, "out/"), 20), "no first reply"
        first_host.process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        assert await wait_for(lambda: not first_host.is_running(), 20), "the host has not ended"
        hosts = [await Host(cluster, LANGUAGE).wait_joined()]
        await asyncio.sleep(5)
        inputs = [
            ("inbox/healthy", "sleep 8000", "out/replies"),
            ("inbox/fatal", "exit 4500", "out/x"),
        ]
        await send_inputs(client, inputs)
        deadline = time.monotonic() + 150
        while (await client.stat("inbox/healthy")).cursors["hosts"] < 2:
            assert time.monotonic() < deadline, "the healthy input is not consumed"
            if not hosts[-1].is_running():
                log_step(f"exit {len(hosts)}:", (await client.stat("inbox/healthy")).cursors)
                hosts.append(Host(cluster, LANGUAGE))
            await asyncio.sleep(0.1)
        dead_letters = await read_dead_letters(client)
    return "inbox/healthy 1" in dead_letters, (
        f"the healthy input was consumed after {len(hosts) - 1} deaths of the {LANGUAGE} host;"
        f" dead letters: {dead_letters}"
    )


run_scenario(run_case)
