#!/usr/bin/env python3
"""Another program keeps all disks completely full under load. The nodes must resume by themselves.

All settings are the defaults. No node may exit, and reads must go on. Once the space is free again
the cluster must commit, and have every acknowledged record. Needs root for the mounts.
"""

import contextlib
import shutil
import time
from pathlib import Path

from rig import Cluster, asyncio, log_step, os, read_data, run_scenario, tandemlog

NODES = range(3)
FILL_SECONDS = 25
STREAMS = [f"agent-{index}" for index in range(64)]
DATA = os.urandom(32 << 10)


def fill_disks(paths: list[Path]) -> None:
    """Takes all free space every 2 ms, and then deletes the files."""
    end_time = time.monotonic() + FILL_SECONDS
    while time.monotonic() < end_time:
        for path in paths:
            with path.open("ab") as file, contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(path.parent).free)
        time.sleep(0.002)
    for path in paths:
        path.unlink()


async def write_stream(client: tandemlog.Client, stream: str) -> int:
    """Returns the number of acknowledged records."""
    record_count = 48
    for index in range(record_count):
        await client.commit(tandemlog.Transaction().append(stream, b"%d:" % index + DATA))
    return record_count


async def run() -> tuple[bool, str]:
    cluster = Cluster(len(NODES), max_ram="720m")
    for node in NODES:
        cluster.mount_tmpfs(node, 512)
    cluster.form_cluster()
    client = tandemlog.Client(cluster.get_addresses(), commit_timeout=120, compression="none")
    await client.commit(tandemlog.Transaction().append("probe", "probe"))

    writers = asyncio.gather(*(write_stream(client, stream) for stream in STREAMS))
    while (await client.stat(STREAMS[0])).next_offset < 4:
        await asyncio.sleep(0.01)
    paths = [cluster.get_data_directory(node) / "other-program" for node in NODES]
    filler = asyncio.create_task(asyncio.to_thread(fill_disks, paths))
    await asyncio.sleep(FILL_SECONDS / 2)
    read = asyncio.create_task(read_data(client, "probe"))
    await filler
    assert not writers.done(), "the load ended before the disks were full"
    exited_nodes = [node for node in NODES if not cluster.is_running(node)]
    if exited_nodes:
        writers.cancel()
        return True, f"the nodes {exited_nodes} have exited"
    if not read.done() or read.result() != [b"probe"]:
        writers.cancel()
        return True, "a read did not finish while the disks were full"
    for node in NODES:
        lines = cluster.read_output(node).splitlines()
        log_step(f"node {node}:", [line[-150:] for line in lines if "A write waits" in line])

    record_counts = await writers
    is_healthy = await asyncio.to_thread(cluster.wait_healthy)
    status = cluster.get_status()
    log_step(status["summary"], status["warnings"], [node["disk"] for node in status["nodes"]])
    stored_counts = [(await client.stat(stream)).next_offset for stream in STREAMS]
    return (
        not is_healthy or stored_counts != record_counts,
        f"{sum(stored_counts)} of {sum(record_counts)} records are stored; healthy={is_healthy}",
    )


run_scenario(run)
