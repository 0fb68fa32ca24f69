#!/usr/bin/env python3
"""Three disks are nearly full, and every commit gets DISK_FULL.

By default the script checks `status`. With --add-nodes it follows docs/operations/runbooks.md,
adds two
nodes, and checks that commits resume. --control fills the disks only half.
"""

import sys

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    append_records,
    asyncio,
    count_outcomes,
    log_step,
    run_scenario,
    tandemlog,
    wait_until,
)

STREAMS = [f"agent-{index}" for index in range(1024)]


async def run():
    cluster = Cluster(
        3, ["--checkpoint-interval", "2s", "--max-log-size", "400MiB"], max_ram="400m"
    ).form_cluster()
    async with tandemlog.connect(cluster.get_addresses(), commit_timeout=8) as client:
        try:
            await append_records(client, STREAMS, 150 if IS_CONTROL else 400)
        except tandemlog.TandemError as error:
            log_step("the writer stopped with", error.code.name)
        if "--add-nodes" in sys.argv:
            cluster.start_nodes(3, 4)
            assert await asyncio.to_thread(
                wait_until,
                lambda: max(node["replica_count"] for node in cluster.get_status()["nodes"]) <= 29,
                90,
            )
            await asyncio.sleep(30)
        outcomes = await count_outcomes(client, STREAMS[:200])
    status = cluster.get_status()
    log_step(
        [
            (node["replica_count"], node["disk"], node["log_bytes"] // MIB)
            for node in status["nodes"]
        ],
        "(replicas, disk, MiB)",
    )
    log_step(
        "healthy:",
        status["healthy"],
        "state:",
        status["state"],
        "problems:",
        status["problems"],
        "warnings:",
        status["warnings"],
    )
    has_bug = "DISK_FULL" in outcomes and (
        "--add-nodes" in sys.argv or status["state"] != "unavailable"
    )
    return has_bug, f"commits: {outcomes}; summary: {status['summary']}"


run_scenario(run)
