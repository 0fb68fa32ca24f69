"""One unavailable partition must not stop a TypeScript client's commits to the others.

Three nodes have one replica per partition, and one is killed. One client offers 25,000 commits of
16 KB in about 40 s, half of them to the unavailable partitions. The healthy ones of the last 10,000
count. --control sends none to those partitions. --language python runs the same load in Python.
"""

import asyncio
import json
import os
import subprocess
from collections import Counter

from group_rig import (
    IS_CONTROL,
    SCRIPT_DIRECTORY,
    Cluster,
    get_option,
    get_partition,
    run_scenario,
    tandemlog,
)


async def run_python_load(cluster, percent, healthy, blocked):
    client, results, data = (
        tandemlog.Client(cluster.get_addresses([0])),
        Counter(),
        os.urandom(16000),
    )
    await client.wait_connected()
    for index in range(25000):
        streams = blocked if index % 100 < percent else healthy

        def count_result(future, is_counted=streams is healthy and index >= 15000):
            results[future.exception().code.name if future.exception() else "committed"] += (
                is_counted
            )

        client.commit(
            tandemlog.Transaction().append(streams[index // 7 % len(streams)], data)
        ).add_done_callback(count_result)
        if index % 10 == 0:
            await asyncio.sleep(0.015)
    await asyncio.sleep(3)
    return dict(+results)


async def run_case():
    cluster = Cluster(3)
    cluster.start_nodes(0, 1, 2)
    from cluster_identity import initialize_cluster

    cluster.cluster_id = initialize_cluster(
        cluster.run_command, 3, "--partitions", "6", "--replicas", "1"
    )
    assert cluster.wait_healthy()
    await asyncio.sleep(3)
    status = json.loads(cluster.run_command("status", "--json", "--partitions").stdout)
    addresses = {node["id"]: node["address"] for node in status["nodes"]}
    lost = {
        each["id"]
        for each in status["partitions"]
        if addresses[each["replicas"][0]] == cluster.get_addresses([2])
    }
    names = [f"stream-{index}" for index in range(200)]
    blocked = [name for name in names if get_partition(name, 6) in lost]
    healthy = [name for name in names if name not in blocked]
    cluster.kill_nodes(2)
    await asyncio.sleep(3)
    percent = 0 if IS_CONTROL else 50
    language = get_option("--language", "typescript")
    if language == "python":
        results = await run_python_load(cluster, percent, healthy, blocked)
    else:
        command = [
            "node",
            SCRIPT_DIRECTORY / "outage_load.mjs",
            cluster.get_addresses([0]),
            str(percent),
            ",".join(healthy),
            ",".join(blocked),
        ]
        results = json.loads(subprocess.check_output(command, timeout=200))
    return results.get("committed", 0) < 0.9 * 100 * (
        100 - percent
    ), f"{language}: the commits to healthy partitions ended as {results}"


run_scenario(run_case)
