#!/usr/bin/env python3
"""A sector of a large transaction in data format 4 is damaged, and a delete starts the cleaner.

OLD_RELEASE names a built checkout of 8fe76806, which writes the data. Each node loses a
different sector, so every record has two intact copies. A follow must deliver all records, and no
node may report a stalled disk.

--one-replica damages only one node. --control deletes nothing.
"""

import os
import sys
import time

import rig
from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    asyncio,
    count_outcomes,
    log_step,
    run_scenario,
    tandemlog,
)

sys.path.append("testing/faults")
from old_client import import_old_client

RECORDS = [f"<offset {offset:06d}>".encode().ljust(300) for offset in range(10_000)]
PROBE_STREAMS = [f"probe-{index}" for index in range(16)]
SECTOR_BYTES = 4096
FOLLOW_TIMEOUT_SECONDS = 90


def zero_sector(directory, marker):
    for path in directory.glob("tandem/log/*.segment"):
        if (position := path.read_bytes().find(marker)) >= 0:
            with path.open("r+b") as segment:
                segment.seek(position - position % SECTOR_BYTES)
                segment.write(bytes(SECTOR_BYTES))
            return
    raise AssertionError(f"no segment contains {marker}")


async def follow_records(client, received):
    async for record in client.follow("account"):
        received.append(record.data)
        if len(received) == len(RECORDS):
            return


async def run():
    current_launcher = rig.TANDEM
    rig.TANDEM = os.environ["OLD_RELEASE"] + "/bin/tandem"
    cluster = Cluster(3, ["--checkpoint-interval", "1s"], max_ram="600m")
    cluster.form_cluster("--partitions", "4")
    old_library = import_old_client()
    async with old_library.connect(cluster.get_addresses()) as client:
        transaction = old_library.Transaction()
        for data in RECORDS:
            transaction.append("account", data)
        await client.commit(transaction)
        await append_records(client, ["temporary"], 60, library=old_library)
    await asyncio.sleep(3)
    cluster.stop_nodes(0, 1, 2)
    for node in [0] if "--one-replica" in sys.argv else range(3):
        zero_sector(cluster.get_data_directory(node), RECORDS[100 + 300 * node])

    rig.TANDEM = current_launcher
    cluster.start_nodes(0, 1, 2)
    assert cluster.wait_ready(0), "the cluster has not started"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        if not IS_CONTROL:
            await client.delete("temporary")
        await asyncio.sleep(3)
        received = []
        follow = asyncio.create_task(
            asyncio.wait_for(follow_records(client, received), FOLLOW_TIMEOUT_SECONDS)
        )
        has_stalled_disk = False
        min_end_time = time.monotonic() + 40
        while not follow.done() or time.monotonic() < min_end_time:
            await asyncio.sleep(4)
            summary = (await asyncio.to_thread(cluster.get_status, 1)).get("summary", "")
            has_stalled_disk |= "stalled disk" in summary
            outcomes = await count_outcomes(client, PROBE_STREAMS)
            log_step(len(received), "records; commits:", outcomes, summary)
    return (
        received != RECORDS or has_stalled_disk,
        f"{len(received)} of {len(RECORDS)} records; error: {follow.exception()!r}; "
        f"stalled disk: {has_stalled_disk}",
    )


run_scenario(run)
