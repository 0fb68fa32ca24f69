"""After one input has killed its host three times, the other inboxes run one at a time.

One host is started again whenever it exits. 200 inboxes each have one input whose handler takes
2 s. One further input makes the host exit. The host's handlers must stay concurrent, so the 200
inputs must be answered within 90 s. --control leaves the fatal input out.
Options: --language python|java|typescript.
"""

import asyncio
import time

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_option,
    log_step,
    read_dead_letters,
    run_scenario,
    send_inputs,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
INBOX_COUNT, HANDLER_MILLIS, TIMEOUT_SECONDS = 200, 2000, 90


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    hosts = [await Host(cluster, LANGUAGE).wait_joined()]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        inputs = [
            (f"inbox/{i}", f"sleep {HANDLER_MILLIS}", "out/replies") for i in range(INBOX_COUNT)
        ]
        await send_inputs(client, inputs)
        if not IS_CONTROL:
            await send_inputs(client, [("inbox/fatal", "exit 1000", "out/fatal")])
        start_time = time.monotonic()
        reply_count = 0
        while reply_count < INBOX_COUNT and time.monotonic() - start_time < TIMEOUT_SECONDS:
            await asyncio.sleep(0.2)
            if not hosts[-1].is_running():
                log_step(f"host {len(hosts)} has exited, with {reply_count} replies stored")
                hosts.append(Host(cluster, LANGUAGE))
            reply_count = (await client.stat("out/replies")).next_offset
        seconds = time.monotonic() - start_time
        dead_letters = await read_dead_letters(client)
    assert IS_CONTROL or len(hosts) > 1, "the host has not exited"
    return reply_count < INBOX_COUNT, (
        f"{reply_count} of {INBOX_COUNT} healthy inputs were answered in {seconds:.0f} s, with"
        f" {len(hosts) - 1} exits of the {LANGUAGE} host; dead letters: {sorted(dead_letters)}"
    )


run_scenario(run_case)
