#!/usr/bin/env python3
"""One node starts on a file-by-file copy of its directory that was taken while it ran: first the
log, then the store.

The copy of the log's last segment is a recycled file that still has deleted records, and the store
refers to later records at the same positions. The node catches up, and then serves the deleted
records in place of the later ones. --replace-disks then replaces the two other disks in turn, and
reads without that node. --control copies the store together with the log.
"""

import sys

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    read_data,
    run_scenario,
    select_led_streams,
    shutil,
    tandemlog,
    wait_for_leader,
    wait_until,
)

RECORD_COUNT = 500


def create_data(stream, offset):
    return f"<{stream} offset {offset:06d}>".encode()


async def append_numbered_records(client, stream, record_count):
    for offset in range(record_count):
        await client.commit(tandemlog.Transaction().append(stream, create_data(stream, offset)))


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses([1, 2])) as client:
        node_id = cluster.get_node_status(0)["id"]
        stream = (
            await select_led_streams(
                client, node_id, [f"account-{index:02d}" for index in range(20)]
            )
        )[0]
        await append_numbered_records(client, "deleted-00", 4500)
        await client.delete("deleted-00")
        assert await asyncio.to_thread(
            wait_until, lambda: cluster.get_event_count(0, "cleaner.released_log"), 70
        ), "no segment was released"
        # Writes up to the first recycled segment.
        recycled_segment = LogFiles(cluster.get_data_directory(0)).end_segment
        while LogFiles(cluster.get_data_directory(0)).end_segment < recycled_segment + 2:
            await client.commit(tandemlog.Transaction().append("other", bytes(64 << 10)))

        contents, copy = cluster.get_data_directory(0) / "tandem", cluster.root / "copy"
        shutil.copytree(
            contents, copy, ignore=None if IS_CONTROL else shutil.ignore_patterns("store")
        )
        await append_numbered_records(client, stream, RECORD_COUNT)
        await asyncio.sleep(35)  # The duration of the copy: one checkpoint interval.
        if not IS_CONTROL:
            shutil.copytree(contents / "store", copy / "store")
        cluster.stop_nodes(0)
        shutil.rmtree(contents)
        copy.rename(contents)

        cluster.start_nodes(0)
        assert await asyncio.to_thread(cluster.wait_verified_leader, 0), "the node is not verified"
        await wait_for_leader(client, cluster.get_node_status(0)["id"], [stream])
        state = (
            f"scrub {cluster.get_node_status(0)['scrub']['state']}, cluster "
            f"{cluster.get_status()['state']}"
        )
        if "--replace-disks" in sys.argv:
            for node in (1, 2):
                cluster.stop_nodes(node)
                shutil.rmtree(cluster.get_data_directory(node))
                cluster.start_nodes(node)
                assert await asyncio.to_thread(cluster.wait_verified_leader, node), (
                    "the new disk is not verified"
                )
            cluster.stop_nodes(0)
        records = await read_data(client, stream)
        assert len(records) == RECORD_COUNT
        wrong_records = [
            (offset, data)
            for offset, data in enumerate(records)
            if data != create_data(stream, offset)
        ]
        return (
            wrong_records,
            f"{len(wrong_records)} of {len(records)} records read from {stream} are wrong "
            f"{wrong_records[:3]}; {state}",
        )


run_scenario(run)
