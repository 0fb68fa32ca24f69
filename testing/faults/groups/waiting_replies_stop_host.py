"""Replies that wait for one receiver stop all inboxes of a host, and its heartbeats.

80 inboxes each produce a reply of 1 MiB that cannot commit yet. Another inbox, whose reply goes to
an available stream, must still be answered within 40 s, and the heartbeats must go on.
--mode outage: two of five nodes are killed, so the receiver's partition has no majority. The
partitions of the inboxes, of the group's own streams and of the other reply stay available.
--mode quota: the receiver's prefix has a full --max-stored quota.
--control has the same fault with 40 such inboxes, whose replies fit the submission buffer.
Options: --language python|java|typescript.
"""

import asyncio
import os
import time

from group_rig import (
    IS_CONTROL,
    MEMBERS,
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
MODE = get_option("--mode", "outage")
INBOX_COUNT = get_option("--inboxes", 40 if IS_CONTROL else 80)
REPLY_BYTES = get_option("--bytes", 1 << 20)
WAIT_SECONDS = get_option("--seconds", 40)
PARTITION_COUNT = 10


async def run_case():
    cluster = Cluster(5 if MODE == "outage" else 3).form_cluster(PARTITION_COUNT)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        if MODE == "outage":
            nodes, blocked_partition, available_partition = choose_outage(cluster)
        else:
            nodes, blocked_partition, available_partition = (), 0, 1
            await client.commit(tandemlog.Transaction().append("blocked-x", os.urandom(100_000)))
            result = cluster.run_command(
                "quota", "set", "--prefix", "blocked-", "--max-stored", "20000B"
            )
            assert result.returncode == 0, result.stderr
        receiver = cluster.find_names("blocked", blocked_partition)[0]
        other_receiver = cluster.find_names("out/", available_partition)[0]
        other_inbox, *inboxes = cluster.find_names("inbox/", available_partition, INBOX_COUNT + 1)
        await send_inputs(client, [(inbox, f"reply {REPLY_BYTES}", receiver) for inbox in inboxes])
        await asyncio.sleep(2)  # Otherwise the inputs themselves can stay in doubt.
        cluster.kill_nodes(*nodes)
        await asyncio.sleep(6)
        host = Host(cluster, LANGUAGE)
        has_run = await wait_for(lambda: len(host.list_runs()) >= min(INBOX_COUNT, 60), 40)
        assert has_run, "the handlers have not run"
        await asyncio.sleep(10)
        heartbeat_count = -sum((await client.stat(MEMBERS)).cursors.values())
        await send_inputs(client, [(other_inbox, "ok", other_receiver)])
        start_time = time.monotonic()
        reply_count = await wait_for(
            lambda: count_stream_records(client, other_receiver), WAIT_SECONDS
        )
        seconds = time.monotonic() - start_time
        heartbeat_count += sum((await client.stat(MEMBERS)).cursors.values())
        assert not await read_dead_letters(client), "there are dead letters"
    return not reply_count, (
        f"beside {INBOX_COUNT} waiting replies, the other inbox had {reply_count} replies after"
        f" {seconds:.1f} s, and the {LANGUAGE} host had sent {heartbeat_count} heartbeats meanwhile"
    )


async def count_stream_records(client, stream):
    return (await client.stat(stream)).next_offset


run_scenario(run_case)
