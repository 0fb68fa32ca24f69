#!/usr/bin/env python3
"""48 MiB of one node's log are zeroed, where trimmed records lie between small untrimmed ones.

The cleaner leaves each damaged record in place, and tries to release each gap between two of them.
Every attempt reads the whole damage in search of a batch boundary, on the worker that also stores
repairs and checkpoints. --control has the same damage without the trim, so the cleaner is idle.
"""

import os

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    log_step,
    read_data,
    run_scenario,
    tandemlog,
    wait_until,
)

RECORD_COUNT = 8000
COMMITS_IN_FLIGHT = 50
GARBAGE_BYTES = 8 << 10
DAMAGED_SEGMENTS = range(2, 14)
REPAIR_TIMEOUT_SECONDS = 90


def create_data(index):
    return f"record {index:06d}".encode()


async def append_mixed_records(client):
    garbage = os.urandom(GARBAGE_BYTES)
    for first_index in range(0, RECORD_COUNT, COMMITS_IN_FLIGHT):
        await asyncio.gather(
            *(
                client.commit(
                    tandemlog.Transaction()
                    .append("permanent", create_data(index))
                    .append("temporary", garbage)
                )
                for index in range(first_index, first_index + COMMITS_IN_FLIGHT)
            )
        )


async def run():
    options = ["--segment-size=4MiB", "--checkpoint-interval=3s"]
    cluster = Cluster(3, options).form_cluster("--partitions=1")
    async with tandemlog.connect(cluster.get_addresses([1, 2])) as client:
        await append_mixed_records(client)
        # The restart empties the log's buffer, and stores a checkpoint.
        cluster.stop_nodes(0)
        cluster.start_nodes(0)

        def get_scrub_status():
            return cluster.get_node_status(0).get("scrub", {})

        def is_verified():
            return get_scrub_status().get("state") == "verified"

        assert await asyncio.to_thread(wait_until, is_verified, 60), "the node is not verified"
        if IS_CONTROL:
            # Without the cleaner, only the scrub of the next start finds the damage.
            cluster.stop_nodes(0)
        log = LogFiles(cluster.get_data_directory(0))
        for segment in DAMAGED_SEGMENTS:
            log.write_block(segment * log.segment_bytes, bytes(log.segment_bytes))
        if IS_CONTROL:
            cluster.start_nodes(0)
        else:
            await client.delete("temporary")
        event = "scrub.damaged_log" if IS_CONTROL else "cleaner.stopped_at_damage"
        log_step("zeroed the segments")
        assert await asyncio.to_thread(
            wait_until, lambda: cluster.get_event_count(0, event), 120
        ), f"no {event} event"
        log_step("the node has found the damage")

        is_repaired = await asyncio.to_thread(
            wait_until,
            lambda: cluster.get_event_count(0, "record.repaired") and is_verified(),
            REPAIR_TIMEOUT_SECONDS,
        )
        repaired_count = cluster.get_event_count(0, "record.repaired")
        verdict = f"{repaired_count} records were repaired, and the scrub has {get_scrub_status()}"
        log_step("stopped waiting for the repair")
        if not is_repaired:
            return True, verdict
        records = sorted(await read_data(client, "permanent"))
        is_complete = records == [create_data(index) for index in range(RECORD_COUNT)]
        return not is_complete, f"{verdict}; a read returns all records: {is_complete}"


run_scenario(run)
