#!/usr/bin/env python3
"""`cluster init --timeout 60` starts 15 s before its node. It must wait, and form the cluster.

--control starts both at once.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from disks import IS_CONTROL, Cluster, run_scenario

START_DELAY_SECONDS = 0 if IS_CONTROL else 15


async def run():
    cluster = Cluster(1, max_ram="720m")
    assert cluster.run_command("--version", timeout_seconds=200).returncode == 0, "the build failed"
    asyncio.get_running_loop().call_later(START_DELAY_SECONDS, cluster.start_nodes, 0)
    start_time = time.monotonic()
    result = await asyncio.to_thread(
        cluster.run_command,
        *("cluster", "init", "--replicas", "1", "--timeout", "60"),
        timeout_seconds=90,
    )
    last_line = (result.stderr if result.returncode else result.stdout).strip().splitlines()[-1]
    return (
        result.returncode != 0,
        f"init exited with code {result.returncode} after {time.monotonic() - start_time:.0f} s: "
        f"{last_line[:100]}",
    )


run_scenario(run)
