#!/usr/bin/env python3
"""Another program keeps an idle node's disk completely full. The node should go on serving reads.

All settings are the defaults. The node has 200 MiB of records on a tmpfs, and a file then takes
all free space every 10 ms, as a growing log file does. --control leaves 64 MiB free, which is half
of the reserve. Needs root for the mount.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from disks import (
    IS_CONTROL,
    MIB,
    Cluster,
    append_records,
    read_data,
    run_scenario,
    tandemlog,
)

FREE_BYTES = 64 * MIB if IS_CONTROL else 0
FILL_SECONDS = 45
RECORD_COUNT = 3200


def extend_file(path):
    byte_count = shutil.disk_usage(path.parent).free - FREE_BYTES
    # The node can allocate space between the query and the allocation.
    with path.open("ab") as file, contextlib.suppress(OSError):
        if byte_count > 0:
            os.posix_fallocate(file.fileno(), file.tell(), byte_count)


async def run():
    cluster = Cluster(1, max_ram="720m")
    cluster.mount_tmpfs(0, 512)
    cluster.form_cluster("--replicas", "1")
    client = tandemlog.Client(cluster.get_addresses())
    await append_records(client, ["agent-0"], 200)

    filler_path = cluster.get_data_directory(0) / "other-program"
    start_time = time.monotonic()
    while cluster.is_running(0) and time.monotonic() - start_time < FILL_SECONDS:
        extend_file(filler_path)
        await asyncio.sleep(0.01)
    has_exited = not cluster.is_running(0)
    state = "the node kept running"
    if has_exited:
        print("\n".join(cluster.read_output(0).splitlines()[-30:]))
        state = (
            f"the node exited with code {cluster.processes[0].returncode} "
            f"after {time.monotonic() - start_time:.0f} s"
        )
        filler_path.unlink()
        cluster.start_nodes(0)
        await asyncio.to_thread(cluster.wait_ready, 0)
    record_count = len(await read_data(client, "agent-0"))
    return (
        has_exited or record_count != RECORD_COUNT,
        f"{state}; {record_count} of {RECORD_COUNT} records were read",
    )


run_scenario(run)
