#!/usr/bin/env python3
"""A node needs a snapshot while retention replaces the records, and its peers have little room to
keep the trimmed ones. It must catch up although the load goes on.

The transfer is slow because of a low catch-up-rate, or with --slow-link because of the network.
--control has neither.
"""

import sys
import time

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    append_records,
    asyncio,
    enter_network_namespace,
    limit_bandwidth,
    run_scenario,
    tandemlog,
)

HAS_SLOW_LINK = "--slow-link" in sys.argv
RETAINED_MIB = 96
MIB_PER_SECOND = 4
STREAMS = [f"agent-{index}" for index in range(64)]


async def append_until(client, predicate, timeout_seconds):
    for _ in range(timeout_seconds):
        start_time = time.monotonic()
        await append_records(client, STREAMS, MIB_PER_SECOND)
        if await asyncio.to_thread(predicate):
            return True
        await asyncio.sleep(start_time + 1 - time.monotonic())
    return False


async def run():
    options = ["--checkpoint-interval", "2s", "--max-log-size", "300MiB"]
    if not IS_CONTROL and not HAS_SLOW_LINK:
        options += ["--catch-up-rate", "1MiB"]
    cluster = Cluster(3, options, max_ram="400m").form_cluster("--partitions", "1")
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        await client.run_admin_command("retention", {"prefix": "", "max_bytes": RETAINED_MIB * MIB})
        cluster.kill_nodes(2)
        await append_records(client, STREAMS, RETAINED_MIB)
        assert await append_until(
            client,
            lambda: all(cluster.get_event_count(node, "cleaner.released_log") for node in (0, 1)),
            60,
        ), "no log was released"
        if HAS_SLOW_LINK:
            limit_bandwidth("160mbit")
        cluster.start_nodes(2)
        is_healthy = await append_until(client, lambda: cluster.wait_healthy(0, 0), 90)
    transfer_count = sum(
        cluster.get_event_count(node, "replication.snapshot_started") for node in (0, 1)
    )
    return not is_healthy, f"healthy: {is_healthy}, after {transfer_count} transfers"


if HAS_SLOW_LINK:
    enter_network_namespace()
run_scenario(run)
