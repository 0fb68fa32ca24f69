#!/usr/bin/env python3
"""`status` says "healthy" and "no action is needed" while one node's full disk makes every commit
fail.

One node of three has `max-log-size`, which 64 MiB of records use up. The control has no such quota.
"""

import asyncio
import collections
import time

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import CommitResult, TandemError, Transaction, connect


async def fill_log(address):
    async with connect(address, commit_timeout=8) as client:
        for index in range(100):
            try:
                await client.commit(Transaction().append(f"fill-{index}", bytes(1 << 20)))
            except TandemError:
                return
            await asyncio.sleep(0.05)


async def count_outcomes(address):
    async with connect(address, commit_timeout=5) as client:
        results = await asyncio.gather(
            *(client.commit(Transaction().append(f"agent-{index}", "x")) for index in range(100)),
            return_exceptions=True,
        )
        return dict(
            collections.Counter(
                "committed" if isinstance(result, CommitResult) else result.code.name
                for result in results
            )
        )


def test_status_with_full_disk():
    options = ["--log-buffer", "32MiB", "--segment-size", "8MiB", "--disk-reserve", "128MiB"]
    cluster = Cluster(3, options)
    cluster.start_nodes(0, options=options + ([] if IS_CONTROL else ["--max-log-size", "192MiB"]))
    cluster.form_cluster()
    asyncio.run(fill_log(cluster.get_addresses()))
    time.sleep(3)
    outcomes = asyncio.run(count_outcomes(cluster.get_addresses()))
    status = cluster.get_status(1)
    return (
        "DISK_FULL" in outcomes and status["state"] == "healthy",
        f"commits: {outcomes}; disks: {[node['disk'] for node in status['nodes']]}; healthy: "
        f"{status['healthy']}; "
        f"state: {status['state']}; summary: {status['summary']}",
    )


run_test(test_status_with_full_disk)
