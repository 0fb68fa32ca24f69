#!/usr/bin/env python3
"""A torn batch that one start has discarded is replayed two starts later, and replaces acknowledged
entries.

A one-node cluster loses power during a large write. It starts, acknowledges records and is killed.
Its preallocated segment, which holds no data, is lost. It is killed during the next start, and
starts again. --late-kill lets that start finish first. --control tears no write.
"""

import sys

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    log_step,
    read_data,
    run_scenario,
    tandemlog,
    time,
)

STREAMS = [f"agent-{index}" for index in range(100)]


def create_transaction(data):
    transaction = tandemlog.Transaction()
    for stream in STREAMS:
        transaction.append(stream, data)
    return transaction


def tear_last_write(log, data):
    """Leaves the log as a power loss does during the first batch that has `data`: one block and the
    seal are missing.
    """
    content = log.read_bytes()
    start_index = content.index(data) & -log.BLOCK_BYTES
    end_index = content.index(log.SEAL_MARKER, start_index) & -log.BLOCK_BYTES
    assert end_index - start_index > 200_000, f"the batch has only {end_index - start_index} bytes"
    log.write_block(log.start_position + start_index, bytes(log.BLOCK_BYTES))
    log.write_block(
        log.start_position + end_index, bytes(log.segment_bytes - log.start_position - end_index)
    )


async def restart_node(cluster):
    cluster.start_nodes(0)
    return await asyncio.to_thread(cluster.wait_healthy, 0, 25)


async def run():
    # The long interval only makes all starts precede the next checkpoint on a slow machine.
    cluster = Cluster(1, ["--loops", "1", "--checkpoint-interval", "10m"]).form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await asyncio.sleep(1)
        await client.commit(create_transaction(b"torn" * 5000))
    cluster.kill_nodes(0)
    cluster.clear_continuity(0)
    if not IS_CONTROL:
        tear_last_write(LogFiles(cluster.get_data_directory(0)), b"torn")

    assert await restart_node(cluster)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(create_transaction(b"acknowledged"))
    await asyncio.sleep(0.5)
    cluster.kill_nodes(0)
    log = LogFiles(cluster.get_data_directory(0))
    assert not any(log.paths[log.end_segment - 1].read_bytes()), "the last segment holds data"
    log.paths[log.end_segment - 1].unlink()

    if "--late-kill" in sys.argv:
        assert await restart_node(cluster)
    else:
        cluster.start_nodes(0)
        deadline = time.monotonic() + 30
        while LogFiles(cluster.get_data_directory(0)).generation_start == log.generation_start:
            assert time.monotonic() < deadline, "the node has not recovered its log"
    cluster.kill_nodes(0)
    if not await restart_node(cluster):
        log_step(cluster.get_status()["summary"])
        log_step(
            "trust-disk exits with",
            cluster.run_command("node", "trust-disk", "--all", "--accept-data-loss").returncode,
        )
        assert await asyncio.to_thread(cluster.wait_healthy, 0, 30)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        lost_streams = [
            stream for stream in STREAMS if b"acknowledged" not in await read_data(client, stream)
        ]
    return (
        lost_streams,
        f"{len(lost_streams)} of {len(STREAMS)} acknowledged records are lost; the cluster "
        f"is {cluster.get_status()['state']}",
    )


run_scenario(run)
