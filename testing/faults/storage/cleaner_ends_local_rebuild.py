#!/usr/bin/env python3
"""A node without any trim or delete is short of space, and then loses a table of its store.

It must rebuild its partitions from its log, which has had almost no garbage to free.

--control leaves enough free space.
"""

import hashlib

from rig import IS_CONTROL, Cluster, asyncio, log_step, run_scenario, tandemlog

STREAMS = [f"agent-{index}" for index in range(16)]
RECORD_COUNT = 2500
RESERVE_MIB = 16


def create_data(stream, offset):
    return hashlib.sha256(f"{stream}@{offset}".encode()).digest() * 30


async def append_stream(client, stream):
    for offset in range(RECORD_COUNT):
        await client.commit(tandemlog.Transaction().append(stream, create_data(stream, offset)))


async def run():
    options = ["--checkpoint-interval", "1s", "--segment-size", "1MiB"]
    options += ["--disk-reserve", f"{RESERVE_MIB}MiB"]
    cluster = Cluster(1, options, max_ram="400m").form_cluster("--partitions", "4")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await asyncio.gather(*(append_stream(client, stream) for stream in STREAMS))
    await asyncio.sleep(3)
    (used_mib,) = cluster.list_used_mib()
    cluster.stop_nodes(0)
    quota_mib = used_mib + RESERVE_MIB + (64 if IS_CONTROL else 4)
    cluster.server_options += ["--max-log-size", f"{quota_mib}MiB"]
    cluster.start_nodes(0)
    await asyncio.sleep(25)
    freed_mib = used_mib - cluster.list_used_mib()[0]
    log_step(f"the cleaner has freed {freed_mib} of {used_mib} MiB")
    cluster.stop_nodes(0)

    store_directory = cluster.get_data_directory(0) / "tandem/store"
    table = max(store_directory.glob("*.sst"), key=lambda path: path.stat().st_size)
    table.write_bytes(bytes(table.stat().st_size))
    # The tables of this small test are below the 64 KiB that parity restores.
    (store_directory / f"parity-{table.stem}").unlink(missing_ok=True)
    cluster.start_nodes(0)
    is_healthy = cluster.wait_healthy(timeout_seconds=30)
    assert "has lost its tables" in cluster.read_output(0), "the node has lost no tables"
    if not is_healthy:
        summary = cluster.get_status()["summary"]
        return True, f"after freeing {freed_mib} of {used_mib} MiB: {summary}"
    wrong_count = 0
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for stream in STREAMS:
            expected = [create_data(stream, offset) for offset in range(RECORD_COUNT)]
            wrong_count += [record.data async for record in client.read(stream)] != expected
    return wrong_count > 0, f"{wrong_count} of {len(STREAMS)} streams differ after the rebuild"


run_scenario(run)
