#!/usr/bin/env python3
"""Writes ten times the disks' quota, of which 60% is permanent. One node is away for long enough to
need snapshots, and another loses its disk.

Writes must be accepted at the end, every retained record must be right on every node, and disk use
must not rise.
"""

import hashlib
import shutil

from rig import (
    MIB,
    Cluster,
    asyncio,
    count_outcomes,
    log_step,
    run_scenario,
    tandemlog,
)

QUOTA_MIB = 512
RESERVE_MIB = 64
RECORD_BYTES = 64 << 10
BATCH_RECORD_COUNT = 64
BATCH_COUNT = 10 * QUOTA_MIB * MIB // (BATCH_RECORD_COUNT * RECORD_BYTES)
PERMANENT_RECORD_COUNT = int(0.6 * QUOTA_MIB * MIB) // RECORD_BYTES
PERMANENT_STREAMS = [f"archive-{index}" for index in range(96)]
EXPIRING_STREAMS = [f"agent-{index}" for index in range(96)]


def create_data(stream: str, offset: int) -> bytes:
    return hashlib.sha256(f"{stream}@{offset}".encode()).digest() * (RECORD_BYTES // 32)


async def append_batch(
    client: tandemlog.Client, streams: list[str], next_offsets: dict[str, int]
) -> None:
    commits = []
    for stream in streams:
        data = create_data(stream, next_offsets[stream])
        next_offsets[stream] += 1
        commits.append(client.commit(tandemlog.Transaction().append(stream, data), timeout=90))
    await asyncio.gather(*commits)


async def count_wrong_records(client: tandemlog.Client, next_offsets: dict[str, int]) -> int:
    wrong_count = 0
    for stream in PERMANENT_STREAMS:
        expected = [create_data(stream, offset) for offset in range(next_offsets[stream])]
        wrong_count += [record.data async for record in client.read(stream)] != expected
    for stream in EXPIRING_STREAMS:
        async for record in client.read(stream):
            is_probe = record.offset == next_offsets[stream]
            wrong_count += not is_probe and record.data != create_data(stream, record.offset)
    return wrong_count


async def run() -> tuple[bool, str]:
    options = ["--checkpoint-interval", "1s", "--max-log-size", f"{QUOTA_MIB}MiB"]
    options += ["--disk-reserve", f"{RESERVE_MIB}MiB", "--segment-size", "4MiB"]
    cluster = Cluster(3, options, max_ram="400m").form_cluster("--partitions", "24")
    next_offsets = dict.fromkeys(PERMANENT_STREAMS + EXPIRING_STREAMS, 0)
    peak_mib = [0] * 10
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.run_admin_command("retention", {"prefix": "agent-", "max_bytes": 16 * MIB})
        record_count = 0
        for batch in range(BATCH_COUNT):
            streams = []
            for _ in range(BATCH_RECORD_COUNT):
                # The permanent records share their segments with as many expiring ones.
                is_permanent = record_count % 2 == 0 and record_count < 2 * PERMANENT_RECORD_COUNT
                names = PERMANENT_STREAMS if is_permanent else EXPIRING_STREAMS
                streams.append(names[record_count // 2 % len(names)])
                record_count += 1
            await append_batch(client, streams, next_offsets)
            tenth, tenth_batch = divmod(batch, BATCH_COUNT // 10)
            if batch % 8 == 0:
                peak_mib[tenth] = max(peak_mib[tenth], *cluster.list_used_mib())
            if tenth_batch == 0:
                log_step(f"{tenth} quotas written; MiB used:", cluster.list_used_mib())
                if tenth == 2:
                    cluster.kill_nodes(2)
                elif tenth == 3:
                    cluster.start_nodes(2)
                elif tenth == 6:
                    assert await asyncio.to_thread(cluster.wait_healthy), "node 2 has not caught up"
                    cluster.kill_nodes(1)
                    shutil.rmtree(cluster.get_data_directory(1))
                    cluster.start_nodes(1)
        is_healthy = await asyncio.to_thread(cluster.wait_healthy)
        outcomes = await count_outcomes(client, EXPIRING_STREAMS)
        wrong_count = 0
        for node in range(3):
            cluster.stop_nodes(node)
            wrong_count += await count_wrong_records(client, next_offsets)
            cluster.start_nodes(node)
            is_healthy = await asyncio.to_thread(cluster.wait_healthy, node) and is_healthy
    # The second quota is the first with all permanent records, and precedes the faults.
    has_growth = peak_mib[-1] > peak_mib[1] + RESERVE_MIB // 2
    return (
        not is_healthy or set(outcomes) != {"committed"} or wrong_count > 0 or has_growth,
        f"healthy: {bool(is_healthy)}; commits: {outcomes}; {wrong_count} wrong; "
        f"peak MiB per quota written: {peak_mib}",
    )


run_scenario(run)
