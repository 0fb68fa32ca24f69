"""`node trust-disk` on current disks ends commits as EXPIRED, seconds into the retry window.

All three machines reboot, and one stays down. Commits begin while no partition has a leader, so no
replica has logged them. --control starts the third node instead of running the command.
Their first copies go to the dead connection, unless --after-disconnect lets the client notice it.
"""

import asyncio
import os
import shutil
import sys
from collections import Counter

from rig import IS_CONTROL, Cluster, run_scenario

from tandemlog import Client, TandemError, Transaction

COMMIT_COUNT = 50


async def run_test():
    cluster = Cluster(3, java_options="-XX:MaxRAM=500m -XX:TieredStopAtLevel=1").form_cluster(4)
    client = Client(cluster.get_addresses())
    await client.commit(Transaction().append("warm-up", "record"))
    cluster.kill_nodes(0, 1, 2)
    shutil.rmtree(cluster.continuity_directory)
    os.mkdir(cluster.continuity_directory)
    cluster.start_nodes(0, 1)
    if "--after-disconnect" in sys.argv:
        await asyncio.sleep(0.2)
    names = [f"agent-{index}" for index in range(COMMIT_COUNT)]
    futures = [client.commit(Transaction().append(name, "record"), timeout=90) for name in names]
    await asyncio.sleep(12)
    if IS_CONTROL:
        cluster.start_nodes(2)
    else:
        arguments = ["node", "trust-disk", "--all", "--accept-data-loss"]
        result = await asyncio.to_thread(cluster.run_command, *arguments, nodes=[0])
        assert result.returncode == 0, result.stderr
    outcomes = Counter(
        result.code.name if isinstance(result, TandemError) else "committed"
        for result in await asyncio.gather(*futures, return_exceptions=True)
    )
    record_count = len([record async for record in client.read(names)])
    return outcomes["EXPIRED"], f"outcomes are {dict(outcomes)}, and {record_count} records exist"


run_scenario(run_test)
