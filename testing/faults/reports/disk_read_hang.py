#!/usr/bin/env python3
"""A node whose disk reads hang keeps its leaderships, so its partitions' stored records cannot be
read.

Needs a C compiler. The control does not start the hang.
"""

import asyncio
import subprocess
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_test, wait_until

from tandemlog import Transaction, connect

STREAMS = [f"agent-{index}" for index in range(200)]
READ_TIMEOUT_S = 15


async def write_records(address):
    async with connect(address) as client:
        await asyncio.gather(
            *(client.commit(Transaction().append(stream, bytes(100_000))) for stream in STREAMS)
        )


async def count_readable_streams(address):
    async with connect(address, pin_gateway=True, request_timeout=READ_TIMEOUT_S) as client:

        async def count_records(stream):
            return len([record async for record in client.read([stream], 0)])

        return (await asyncio.gather(*map(count_records, STREAMS), return_exceptions=True)).count(1)


def test_failover_after_read_hang():
    cluster = Cluster(3, ["--log-buffer", "32MiB"]).form_cluster()
    library_path, trigger_path = cluster.directory / "disk_hang.so", cluster.directory / "trigger"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            library_path,
            Path(__file__).with_name("disk_hang.c"),
            "-ldl",
        ],
        check=True,
    )
    asyncio.run(write_records(cluster.get_addresses()))
    cluster.stop_nodes(0)  # The restart empties the node's cache of recent records.
    cluster.start_nodes(
        0,
        environment={
            "LD_PRELOAD": str(library_path),
            "HANG_TRIGGER": str(trigger_path),
            "HANG_CALLS": "read",
            "HANG_PATH": f"{cluster.get_data_directory(0).resolve()}/",
        },
    )
    assert cluster.wait_until_healthy()
    assert wait_until(
        lambda: {node["leader_count"] for node in cluster.get_status().get("nodes", [])} == {16}, 40
    )
    if not IS_CONTROL:
        trigger_path.touch()
    readable_count = asyncio.run(count_readable_streams(cluster.get_address(1)))
    status = cluster.get_status(1)
    return (
        readable_count < len(STREAMS),
        f"{readable_count} of {len(STREAMS)} reads succeeded; leaders and disks: "
        f"{[(node['leader_count'], node.get('disk')) for node in status['nodes']]}; state: "
        f"{status['state']}",
    )


run_test(test_failover_after_read_hang)
