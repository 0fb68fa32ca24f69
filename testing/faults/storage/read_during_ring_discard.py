#!/usr/bin/env python3
"""A leader of 200 MB takes transactions of 6 MB while clients read a stream of small records, and
each of its syncs takes 150 ms. No node may exit.

--control uses transactions of 1 MB.
"""

import ctypes
import subprocess
import time
from pathlib import Path

from rig import IS_CONTROL, Cluster, asyncio, run_scenario, tandemlog, try_commit, wait_until

PR_SET_THP_DISABLE = 41
DATA = bytes(1_000_000)
RECORD_COUNT = 1 if IS_CONTROL else 6
STREAMS = [f"stream-{index}" for index in range(8)]


def has_even_leaders(cluster):
    return [node.get("leader_count") for node in cluster.get_status().get("nodes", [])] == [1, 1, 1]


async def run():
    # As on a machine without transparent huge pages, where freeing memory takes longer.
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    cluster = Cluster(3, ["--checkpoint-interval", "2s"], max_ram="200m")
    library_path = cluster.root / "slow_sync.so"
    source_path = Path(__file__).parents[1] / "leads/slow_sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    cluster.node_environments[0] = {"LD_PRELOAD": str(library_path), "SYNC_DELAY_MS": "150"}
    cluster.form_cluster("--partitions", "3")
    assert wait_until(lambda: has_even_leaders(cluster), 90), "the slow node leads no partition"
    deadline, commit_count = time.monotonic() + 90, 0

    def is_running():
        is_finished = commit_count >= 100 or time.monotonic() > deadline
        return not is_finished and all(map(cluster.is_running, range(3)))

    async def write_large_records(client):
        nonlocal commit_count
        while is_running():
            transaction = tandemlog.Transaction()
            for _ in range(RECORD_COUNT):
                transaction.append("large", DATA)
            commit_count += await try_commit(client, transaction, 10) == "committed"
            await asyncio.sleep(0.2)

    async def write_small_records(client, stream):
        while is_running():
            await try_commit(client, tandemlog.Transaction().append(stream, "small"))
            await asyncio.sleep(0.05)

    async def read_small_records(client, stream):
        while is_running():
            async for _ in client.read(stream, tandemlog.Position.last(15)):
                pass

    async with (
        tandemlog.connect(cluster.get_addresses()) as writer,
        tandemlog.connect(cluster.get_addresses()) as client,
    ):
        await asyncio.gather(
            write_large_records(writer),
            *(write_small_records(client, stream) for stream in STREAMS),
            *(read_small_records(client, stream) for stream in STREAMS * 4),
        )
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    assert exited_nodes or commit_count >= 50, f"only {commit_count} large commits"
    errors = [line for line in cluster.read_output(0).splitlines() if "Exception" in line]
    return exited_nodes, f"{commit_count} large commits, exited nodes {exited_nodes} {errors[:1]}"


run_scenario(run)
