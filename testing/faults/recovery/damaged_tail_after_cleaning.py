#!/usr/bin/env python3
"""One node is killed after its cleaner has moved records, and the end of its last write is zeroed.

Recovery takes the copies for a torn batch and uses their positions again, although the store refers
to them. Reads of the moved stream then return other records. --control kills the node without the
damage.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    append_records,
    asyncio,
    log_step,
    run_scenario,
    select_led_streams,
    tandemlog,
    wait_for_leader,
    wait_until,
)

RECORD_COUNT = 5000
RECORDS_PER_READ = 100


def create_data(stream, offset):
    return f"<{stream} offset {offset:06d}>".encode().ljust(100)


async def append_numbered_records(client, stream):
    await asyncio.gather(
        *(
            client.commit(tandemlog.Transaction().append(stream, create_data(stream, offset)))
            for offset in range(RECORD_COUNT)
        )
    )


async def read_page(client, stream, offset):
    return [
        record async for record in client.read([stream], offset, limit_per_stream=RECORDS_PER_READ)
    ]


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses([1, 2])) as client:
        node_id = cluster.get_node_status(0)["id"]
        stream = (
            await select_led_streams(
                client, node_id, [f"account-{index:02d}" for index in range(20)]
            )
        )[0]
        await append_numbered_records(client, stream)
        await append_records(client, ["temporary"], 12)
        await client.delete("temporary")
        assert await asyncio.to_thread(
            wait_until, lambda: cluster.get_event_count(0, "cleaner.moved_records"), 70
        ), "the cleaner has moved nothing"
        await asyncio.sleep(0.3)
        cluster.kill_nodes(0)

        log = LogFiles(cluster.get_data_directory(0))
        content = log.read_bytes()
        # The copies are usually one batch. The damage starts with the last block of the batch that
        # has most of them.
        start_index = (
            content.index(log.SEAL_MARKER, content.rindex(create_data(stream, RECORD_COUNT // 2)))
            & -log.BLOCK_BYTES
        )
        end_index = start_index
        while content[end_index : end_index + log.BLOCK_BYTES] != bytes(log.BLOCK_BYTES):
            end_index += log.BLOCK_BYTES
        assert end_index - start_index <= 512 << 10, "the copies are not at the end of the log"
        if not IS_CONTROL:
            log.write_block(log.start_position + start_index, bytes(end_index - start_index))
            log_step(f"zeroed the last {end_index - start_index} bytes of the log")

        cluster.start_nodes(0)
        assert await asyncio.to_thread(cluster.wait_verified_leader, 0), "the node is not verified"
        await wait_for_leader(client, node_id, [stream])
        await append_numbered_records(client, "private-00")
        log_step(
            f"scrub {cluster.get_node_status(0)['scrub']['state']}, cluster "
            f"{cluster.get_status()['state']}"
        )
        pages = await asyncio.gather(
            *(
                read_page(client, stream, offset)
                for offset in range(0, RECORD_COUNT, RECORDS_PER_READ)
            )
        )
        records = [record for page in pages for record in page]
        wrong_records = [
            (record.offset, record.data.strip())
            for record in records
            if record.data != create_data(stream, record.offset)
        ]
        log_step(
            "records that only the read has found to be damaged:",
            cluster.get_event_count(0, "record.repaired"),
        )
        return (
            wrong_records,
            f"{len(wrong_records)} of {len(records)} records read from {stream} are wrong "
            f"{wrong_records[:3]}",
        )


run_scenario(run)
