"""One read within the documented limits stops every node of a cluster of small nodes, one after
another.

A Python client reads 100,000 streams, which need not exist. Each gateway runs out of heap, and the
client then repeats the request at the next one. --control reads 10,000 streams. Options: --ram,
--name-bytes.
"""

import asyncio

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import TandemError

STREAM_COUNT = 10_000 if IS_CONTROL else 100_000


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=" + get_option("--ram", "200m")).form_cluster()
    names = [
        f"agent-{index}-".ljust(get_option("--name-bytes", 255), "x")
        for index in range(STREAM_COUNT)
    ]
    client = tandemlog.Client(cluster.get_addresses())
    try:
        outcome = f"returned {len([record async for record in client.read(names)])} records"
    except TandemError as error:
        outcome = f"failed with {error.code.name}"
    await asyncio.sleep(1)
    print(*cluster.find_log_lines("OutOfMemoryError")[:3], sep="\n")
    exit_count = cluster.size - cluster.get_exit_codes().count(None)
    return exit_count, f"{exit_count} of 3 nodes exited, and the read {outcome}"


run_scenario(run_test)
