"""A split must finish on nodes with a short erase-deadline, after one single delete.

--control uses the default deadline.
"""

import asyncio
import os
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, get_option, run_scenario
from rigs.common import log_step

import tandemlog

STREAM_COUNT = get_option("--streams", 50_000)


async def scenario():
    cluster = Cluster(
        3, [] if IS_CONTROL else ["--erase-deadline", get_option("--deadline", "10s")]
    ).form_cluster(1)
    client = tandemlog.Client(cluster.get_addresses())
    for start in range(0, STREAM_COUNT, 500):
        transaction = tandemlog.Transaction()
        for index in range(start, start + 500):
            name = f"job/{index}"
            transaction.append(name, "x").set_metadata(name, {"task": os.urandom(1990).hex()})
        await client.commit(transaction)
    await client.delete("job/0")
    await asyncio.sleep(get_option("--delay", 2))
    log_step("splitting")
    start_time = time.monotonic()
    await client.run_admin_command("split", {"partition": 0})
    while (seconds := time.monotonic() - start_time) < get_option("--seconds", 75):
        if len(cluster.get_status().get("partitions", [])) == 2:
            break
        await asyncio.sleep(1)
    for node in range(3):
        lines = (cluster.send_http(node, "GET", "/metrics") or "").splitlines()
        log_step([line[26:] for line in lines if '"split.' in line or '"erasure.' in line])
    status = cluster.get_status()
    partition_count = len(status["partitions"])
    return (
        partition_count < 2,
        f"{partition_count} partitions after {seconds:.0f} s; {status['warnings']}",
    )


run_scenario(scenario)
