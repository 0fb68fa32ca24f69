#!/usr/bin/env python3
"""One 4 KiB block of one node's log is overwritten by another block of that log, as a misdirected
write does.

The node then serves the other block's record, and its scrub reports `verified`. --control
overwrites the same block with random bytes.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    log_step,
    os,
    read_data,
    run_scenario,
    select_led_streams,
    tandemlog,
    wait_for_leader,
)

STREAMS = [f"account-{index:02d}" for index in range(12)]
RECORD_COUNT = 20


def create_data(stream, offset):
    return f"<{stream} offset {offset:03d}>".encode()


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses([1, 2])) as client:
        for offset in range(RECORD_COUNT):
            for stream in STREAMS:
                await client.commit(
                    tandemlog.Transaction().append(stream, create_data(stream, offset))
                )
        node_id = cluster.get_node_status(0)["id"]
        damaged_stream = (await select_led_streams(client, node_id, STREAMS))[0]
        cluster.stop_nodes(0)

        log = LogFiles(cluster.get_data_directory(0))
        content = log.read_bytes()
        indexes = {
            (stream, offset): content.index(create_data(stream, offset))
            for stream in STREAMS
            for offset in range(RECORD_COUNT)
        }
        pairs = [
            (target, source)
            for target in indexes
            for source in indexes
            if target[0] == damaged_stream != source[0]
        ]
        aligned_pairs = [
            pair for pair in pairs if (indexes[pair[0]] - indexes[pair[1]]) % log.BLOCK_BYTES == 0
        ]
        log_step(
            f"{len(aligned_pairs)} of {len(pairs)} pairs of records have the same index "
            f"within their blocks"
        )
        target_index, source_index = (
            indexes[record] & -log.BLOCK_BYTES for record in aligned_pairs[len(aligned_pairs) // 2]
        )
        block = (
            os.urandom(log.BLOCK_BYTES)
            if IS_CONTROL
            else content[source_index : source_index + log.BLOCK_BYTES]
        )
        log.write_block(log.start_position + target_index, block)

        cluster.start_nodes(0)
        assert await asyncio.to_thread(cluster.wait_verified_leader, 0), "the node is not verified"
        await wait_for_leader(client, node_id, [damaged_stream])
        wrong_records = [
            (stream, offset, data)
            for stream in STREAMS
            for offset, data in enumerate(await read_data(client, stream))
            if data != create_data(stream, offset)
        ]
        events = {
            event: cluster.get_event_count(0, event)
            for event in ("scrub.damaged_log", "record.repaired")
        }
        state = (
            f"scrub {cluster.get_node_status(0)['scrub']['state']}, cluster "
            f"{cluster.get_status()['state']}, {events}"
        )
        return wrong_records, f"wrong records: {wrong_records}; {state}"


run_scenario(run)
