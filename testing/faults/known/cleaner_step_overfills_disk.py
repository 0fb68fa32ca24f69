#!/usr/bin/env python3
"""Another program nearly fills a node's disk during a step of the cleaner. The node must not exit.

One node runs on a tmpfs. Seven of its eight streams are deleted, so the cleaner must copy the
records of the other. When it lists them, the node is paused while a file takes all but --free-mib
of the disk. The node must then keep running, return every kept record, and commit again once the
file is deleted. Needs root for the mount, and 4 GB of memory.

A step copies half of the setting admission-limit, which is 250MiB here. --default-settings omits
it. --control creates the same file before the deletion, so the cleaner selects smaller steps.
"""

import argparse
import asyncio
import os
import shutil
import signal
import sys

sys.path.insert(0, "testing/faults/rigs")
from disks import (
    MIB,
    Cluster,
    log_step,
    read_data,
    run_scenario,
    tandemlog,
    try_commit,
    wait_until,
)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--default-settings", action="store_true")
parser.add_argument("--free-mib", type=int, default=64, help="the default reserve is 128 MiB")
ARGUMENTS = parser.parse_args()
DISK_MIB = 3072
STREAMS = [f"agent-{index}" for index in range(8)]
KEPT_STREAM = STREAMS[0]
RECORD = os.urandom(64 << 10)
RECORD_COUNT = 3200


def fill_disk(directory):
    """Returns the path of a new file that leaves --free-mib of the disk free."""
    path = directory / "other-program"
    with path.open("wb") as file:
        byte_count = shutil.disk_usage(directory).free - ARGUMENTS.free_mib * MIB
        os.posix_fallocate(file.fileno(), 0, byte_count)
    log_step(f"another program has left {shutil.disk_usage(directory).free // MIB} MiB free")
    return path


async def run():
    options = [] if ARGUMENTS.default_settings else ["--admission-limit", "250MiB"]
    cluster = Cluster(1, options, max_ram="720m")
    cluster.mount_tmpfs(0, DISK_MIB)
    cluster.form_cluster("--replicas", "1")
    directory = cluster.get_data_directory(0)
    client = tandemlog.Client(cluster.get_addresses())
    for _ in range(RECORD_COUNT):
        await asyncio.gather(
            *(client.commit(tandemlog.Transaction().append(stream, RECORD)) for stream in STREAMS)
        )
    log_step(f"{cluster.list_used_mib()[0]} MiB of log are written")

    if ARGUMENTS.control:
        filler_path = fill_disk(directory)
        await asyncio.sleep(3)
    await asyncio.gather(*(client.delete(stream) for stream in STREAMS[1:]))
    assert await asyncio.to_thread(
        wait_until, lambda: cluster.get_event_count(0, "cleaner.listed_moves"), 100, 0.002
    ), "the cleaner has not selected a step within 100 s"
    if not ARGUMENTS.control:
        cluster.signal_nodes(signal.SIGSTOP, 0)
        filler_path = fill_disk(directory)
        cluster.signal_nodes(signal.SIGCONT, 0)

    has_exited = await asyncio.to_thread(wait_until, lambda: not cluster.is_running(0), 15)
    state = "the node kept running"
    if has_exited:
        lines = cluster.read_output(0).splitlines()
        print("\n".join(lines[-22:]))
        cause = next((line for line in reversed(lines) if "space left" in line), "")
        state = f"the node exited with code {cluster.processes[0].returncode} ({cause})"
        filler_path.unlink()
        cluster.start_nodes(0)
        await asyncio.to_thread(cluster.wait_ready, 0)
    records = await read_data(client, KEPT_STREAM)
    filler_path.unlink(missing_ok=True)
    outcome = await try_commit(client, tandemlog.Transaction().append(KEPT_STREAM, "probe"), 20)
    return (
        has_exited or records != [RECORD] * RECORD_COUNT or outcome != "committed",
        f"{state}; {len(records)} of {RECORD_COUNT} records were read; a later commit: {outcome}",
    )


run_scenario(run)
