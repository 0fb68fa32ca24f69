"""An outage of one partition makes dead letters of healthy inputs whose handler reads from it.

Each handler reads a context stream with the host's own client. Two of five nodes are down for
175 s, so that stream's partition has no majority. The group's other partitions stay available. All
20 inputs must be answered after the outage. --control leaves the outage out.
Options: --language python|java|typescript.
"""

import asyncio
import time

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    choose_outage,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
INPUT_COUNT, OUTAGE_SECONDS = 20, 175


async def run_case():
    cluster = Cluster(5).form_cluster(10)
    nodes, blocked_partition, available_partition = choose_outage(cluster)
    context = cluster.find_names("context", blocked_partition)[0]
    receiver = cluster.find_names("out/", available_partition)[0]
    inboxes = cluster.find_names("inbox/", available_partition, INPUT_COUNT)
    host = await Host(cluster, LANGUAGE).wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(tandemlog.Transaction().append(context, "instructions"))
        if not IS_CONTROL:
            cluster.kill_nodes(*nodes)
        await asyncio.sleep(3)
        command = f"read {context.removeprefix('context-')}"
        await send_inputs(client, [(inbox, command, receiver) for inbox in inboxes])

        async def is_consumed():
            states = await client.stat_many(inboxes)
            return all(state.cursors.get("hosts") for state in states.values())

        start_time = time.monotonic()
        await wait_for(is_consumed, OUTAGE_SECONDS, 1)
        seconds = time.monotonic() - start_time
        if not IS_CONTROL:
            cluster.start_nodes(*nodes)
        assert await wait_for(is_consumed, 60, 1), "the inputs are not consumed"
        reply_count = (await client.stat(receiver)).next_offset
        errors = list((await read_dead_letters(client)).values())
    assert host.is_running(), "the host has exited"
    return errors, (
        f"after {seconds:.0f} s, the {LANGUAGE} host had {reply_count} replies and {len(errors)}"
        f" dead letters of {INPUT_COUNT} inputs: {errors[:1]}"
    )


run_scenario(run_case)
