"""A node must not exit because it installs snapshots of replicas that fit on its disk.

Three nodes store 50,000 streams with 4,000 bytes of random metadata each, which is about 200 MiB.
The only partition is split, so that an empty node needs snapshots. One node's disk is then replaced
by an empty file system of 550 MiB, or with --control of 1,500 MiB.

With --returning, that node has a disk of 560 MiB from the start, and keeps it. It is only stopped
until the leader has released its log, which `erase-deadline` 30s and deletes bring forward.

The script restarts the node whenever it exits. It needs root, for a tmpfs in a private mount
namespace.
"""

import os
import sys

if not os.environ.get("TEST_IN_MOUNT_NAMESPACE"):
    command = ["unshare", "--mount", sys.executable, "-B", *sys.argv]
    os.execvpe("unshare", command, os.environ | {"TEST_IN_MOUNT_NAMESPACE": "1"})

import asyncio
import base64
import shutil
import signal
import subprocess
import time

from lead_rig import IS_CONTROL, Cluster, get_option, log_step, run_scenario

import tandemlog
from tandemlog import Transaction

STREAM_COUNT, NODE, MAX_EXIT_COUNT = 50_000, 2, 5
IS_RETURNING = "--returning" in sys.argv
DISK_MIB = 1500 if IS_CONTROL else get_option("--disk", 560 if IS_RETURNING else 550)


def create_stream(client, index):
    metadata = {"summary": base64.b64encode(os.urandom(3000)).decode()}
    return client.commit(Transaction().set_metadata(f"agent-{index}", metadata))


def mount_disk(directory):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m,mode=700", "tmpfs", directory], check=True
    )


def get_free_mib(directory):
    return shutil.disk_usage(directory).free >> 20


async def stage_snapshots(cluster, directory):
    if IS_RETURNING:
        mount_disk(directory)
    cluster.form_cluster(1)
    async with tandemlog.connect(cluster.get_addresses(), commit_timeout=90) as client:
        for first_index in range(0, STREAM_COUNT, 500):
            commits = (create_stream(client, first_index + index) for index in range(500))
            await asyncio.gather(*commits, asyncio.sleep(0.2))
        if IS_RETURNING:
            await asyncio.sleep(10)
            assert cluster.wait_healthy(), "the cluster is not healthy before the stop"
            log_step(f"healthy, with {get_free_mib(directory)} MiB free")
            cluster.kill_nodes(NODE, signal_number=signal.SIGTERM)
            for index in range(70):
                await client.commit(Transaction().append(f"temporary-{index}", os.urandom(2 << 20)))
                await client.delete(f"temporary-{index}")
                await asyncio.sleep(1)
    if not IS_RETURNING:
        result = cluster.run_command("partition", "split", "0")
        assert result.returncode == 0, result.stderr
        assert cluster.wait_healthy(), result.stderr
        cluster.kill_nodes(NODE)
        mount_disk(directory)


async def scenario():
    cluster = Cluster(3, ["--erase-deadline", "30s"] if IS_RETURNING else [], "-XX:MaxRAM=512m")
    directory = cluster.root / f"data-{NODE}"
    try:
        await stage_snapshots(cluster, directory)
        cluster.start_nodes(NODE)
        exit_count, is_healthy, start_time = 0, False, time.monotonic()
        min_free_mib = DISK_MIB
        while time.monotonic() < start_time + 70 and not is_healthy and exit_count < MAX_EXIT_COUNT:
            await asyncio.sleep(0.5)
            min_free_mib = min(min_free_mib, get_free_mib(directory))
            is_healthy = time.monotonic() > start_time + 25 and cluster.get_status().get("healthy")
            if cluster.processes[NODE].poll() is not None:
                exit_count += 1
                log_step(f"the node exited with code {cluster.processes[NODE].returncode}")
                cluster.start_nodes(NODE)
        used_mib = DISK_MIB - get_free_mib(directory)
    finally:
        cluster.kill_nodes(*cluster.processes)
        subprocess.run(["umount", directory])
    assert not exit_count or "No space left" in cluster.read_log(NODE), cluster.read_log(NODE)[
        -2000:
    ]
    return exit_count > 0, (
        f"the node exited {exit_count} times for lack of space; it used up to"
        f" {DISK_MIB - min_free_mib} of"
        f" {DISK_MIB} MiB and at the end {used_mib}, and healthy={bool(is_healthy)}"
    )


run_scenario(scenario)
