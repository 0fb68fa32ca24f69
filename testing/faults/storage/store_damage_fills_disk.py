#!/usr/bin/env python3
"""One node loses a table of its store while the disks are 60% full. The cluster then refuses all
writes for good.

--control loses the same file while the disks are 30% full. --tmpfs uses real 1 GiB file systems
(needs root).
"""

import sys

from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    asyncio,
    count_outcomes,
    log_step,
    run_scenario,
    tandemlog,
    wait_until,
)

DISK_MIB = 1024
STREAMS = [f"agent-{index}" for index in range(256)]


async def run():
    uses_tmpfs = "--tmpfs" in sys.argv
    cluster = Cluster(
        3,
        [
            "--checkpoint-interval",
            "5s",
            *([] if uses_tmpfs else ["--max-log-size", f"{DISK_MIB}MiB"]),
        ],
        max_ram="400m",
    )
    for node in range(3) if uses_tmpfs else ():
        cluster.mount_tmpfs(node, DISK_MIB)
    cluster.form_cluster()
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        # Any cluster with retention, trims or deletes has released log segments.
        await append_records(client, ["temporary"], 32)
        await client.delete("temporary")
        assert await asyncio.to_thread(
            wait_until,
            lambda: all(cluster.get_event_count(node, "cleaner.released_log") for node in range(3)),
            40,
        )
        await append_records(client, STREAMS, DISK_MIB * (0.28 if IS_CONTROL else 0.58))
        log_step(
            "MiB used of", DISK_MIB, cluster.list_used_mib(), await count_outcomes(client, STREAMS)
        )

        cluster.stop_nodes(2)
        store_directory = cluster.get_data_directory(2) / "tandem/store"
        table = max(store_directory.glob("*.sst"))
        table.write_bytes(bytes(table.stat().st_size))
        # The tables of this small test are below the 64 KiB that parity restores.
        (store_directory / f"parity-{table.stem}").unlink(missing_ok=True)
        cluster.start_nodes(2)
        await asyncio.to_thread(cluster.wait_ready, 2)
        is_healthy = await asyncio.to_thread(cluster.wait_healthy, 0, 45)
        outcomes = await count_outcomes(client, STREAMS)
        log_step(
            "after the damage: MiB used",
            cluster.list_used_mib(),
            outcomes,
            cluster.get_status()["summary"],
        )
        assert cluster.get_event_count(2, "replication.tables_lost"), "the node lost no tables"
        if is_healthy and set(outcomes) == {"committed"}:
            return False, "the node rebuilt its replicas, and commits go on"

        for stream in STREAMS:
            await client.trim(stream, (await client.stat(stream)).next_offset)
        await asyncio.sleep(20)
        log_step(
            "after trimming every record: MiB used",
            cluster.list_used_mib(),
            await count_outcomes(client, STREAMS),
        )
        cluster.stop_nodes(2)
        cluster.start_nodes(2)
        await asyncio.sleep(25)
        final_outcomes = await count_outcomes(client, STREAMS)
        log_step(
            "after a restart of the node: MiB used",
            cluster.list_used_mib(),
            final_outcomes,
            cluster.get_status()["summary"],
        )
        return (
            True,
            f"45 s after the damage: {outcomes}; after trimming every record and a restart: "
            f"{final_outcomes}",
        )


run_scenario(run)
