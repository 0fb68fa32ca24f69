#!/usr/bin/env python3
"""A node whose store's fsync hangs keeps its leaderships, and its partitions stop once their
checkpoints are due.

Needs a C compiler. The control hangs every fsync of that node, including the log's, and it then
fails over.
"""

import asyncio
import itertools
import subprocess
import time
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import TandemError, Transaction, connect

COMMIT_TIMEOUT_S = 20
LOAD_SECONDS = 100
MAX_RECORD_COUNT = 3_000_000


async def commit_until_error(address):
    """Returns the number of committed records, and the first error or None."""
    record_count, deadline = 0, time.monotonic() + LOAD_SECONDS
    async with connect(address, commit_timeout=COMMIT_TIMEOUT_S, pin_gateway=True) as client:
        for index in itertools.count(step=8):
            if time.monotonic() > deadline or record_count >= MAX_RECORD_COUNT:
                return record_count, None
            transactions = [Transaction() for _ in range(8)]
            for offset, transaction in enumerate(transactions):
                for _ in range(500):
                    transaction.append(f"agent-{(index + offset) % 1000}", b"x")
            try:
                await asyncio.gather(*map(client.commit, transactions))
            except TandemError as error:
                return record_count, error.code.name
            record_count += 4000


def test_failover_after_sync_hang():
    cluster = Cluster(3, java_options="-XX:MaxRAM=200m")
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
    cluster.start_nodes(
        0,
        environment={
            "LD_PRELOAD": str(library_path),
            "HANG_TRIGGER": str(trigger_path),
            "HANG_CALLS": "sync",
            "HANG_PATH": f"{cluster.get_data_directory(0).resolve()}/{'' if IS_CONTROL else 'tandem/store'}",  # noqa: E501
        },
    )
    cluster.form_cluster()
    trigger_path.touch()
    start_time = time.monotonic()
    record_count, error = asyncio.run(commit_until_error(cluster.get_address(1)))
    status = cluster.get_status(1)
    return (
        error is not None,
        f"{time.monotonic() - start_time:.0f} s and {record_count} records after the hang "
        f"began, the commit error is {error}; "
        f"leaders and disks: "
        f"{[(node['leader_count'], node.get('disk')) for node in status['nodes']]}; "
        f"state: {status['state']}; summary: {status['summary']}",
    )


run_test(test_failover_after_sync_hang)
