#!/usr/bin/env python3
"""A node returns after its peers' retention has replaced their logs. The disks are about 75% full,
and there are 48 partitions.

The snapshots fill its disk, and all partitions then refuse writes for good. --control has the same
outage at 30%.
"""

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    append_records,
    asyncio,
    count_outcomes,
    log_step,
    os,
    run_scenario,
    tandemlog,
    wait_until,
)

DISK_MIB = 1024
RETAINED_MIB = 280 if IS_CONTROL else 740
STREAMS = [f"agent-{index}" for index in range(512)]


async def append_slowly(cluster, client, total_mib):
    """Lets retention keep up, so that the running nodes stay clear of their reserve."""
    for _ in range(total_mib // 32):
        await append_records(client, STREAMS, 32)
        await asyncio.to_thread(wait_until, lambda: max(cluster.list_used_mib([0, 1])) < 840, 20)


async def run():
    cluster = Cluster(
        3, ["--checkpoint-interval", "2s", "--max-log-size", f"{DISK_MIB}MiB"], max_ram="400m"
    ).form_cluster()
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        await client.run_admin_command("retention", {"prefix": "", "max_bytes": RETAINED_MIB * MIB})
        await append_slowly(cluster, client, RETAINED_MIB)
        assert cluster.wait_healthy()
        log_step("MiB used of", DISK_MIB, cluster.list_used_mib())
        cluster.kill_nodes(2)
        await append_slowly(cluster, client, RETAINED_MIB + 96)
        await asyncio.sleep(8)
        log_step(
            "before the node returns: MiB used",
            cluster.list_used_mib([0, 1]),
            await count_outcomes(client, STREAMS),
        )
        cluster.start_nodes(2)
        await asyncio.to_thread(cluster.wait_ready, 2)
        is_healthy = await asyncio.to_thread(
            cluster.wait_healthy, 0, int(os.environ.get("TEST_WAIT_SECONDS", 60))
        )
        outcomes = await count_outcomes(client, STREAMS)
        log_step(
            "afterwards: MiB used",
            cluster.list_used_mib(),
            "snapshots installed:",
            cluster.get_event_count(2, "replication.snapshot_installed"),
            "abandoned:",
            cluster.get_event_count(2, "replication.import_abandoned"),
            cluster.get_status()["summary"],
        )
    return not is_healthy or set(outcomes) != {
        "committed"
    }, f"healthy: {bool(is_healthy)}; commits: {outcomes}"


run_scenario(run)
