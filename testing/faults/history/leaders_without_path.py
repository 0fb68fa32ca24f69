#!/usr/bin/env python3
"""Cuts four of the ten links of five nodes, so that nodes 0 and 2 have no link and no common
neighbor.

Every node still reaches four of the five, and every partition has a leader, so no transaction may
stay in doubt. --control leaves one of those links up, which gives nodes 0 and 2 a relay. Exit
codes: 0 every exchange committed, 1 one did not, 2 the set-up failed.
"""

import asyncio
import sys
import time
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog

CUT_LINKS = [(0, 2), (0, 3), (0, 4)] + ([] if "--control" in sys.argv else [(1, 2)])
COMMIT_COUNT, TIMEOUT_SECONDS = 300, 20


async def count_failures(client, prefixes):
    futures = []
    for index in range(COMMIT_COUNT):
        transaction = tandemlog.Transaction()
        for prefix in prefixes:
            transaction.append(f"{prefix}-{index}", "record")
        futures.append(client.commit(transaction, timeout=TIMEOUT_SECONDS))
    return sum(
        isinstance(result, Exception)
        for result in await asyncio.gather(*futures, return_exceptions=True)
    )


async def run_scenario():
    async with tandemlog.connect(
        cluster.get_addresses([3]), pin_gateway=True
    ) as client:  # Node 3 has a session with every node.
        assert await count_failures(client, ["single"]) == 0, "a partition has no leader"
        failure_count = await count_failures(client, ["sender", "receiver"])
    status = cluster.get_status(3)
    return int(failure_count > 0), (
        f"{'BROKEN' if failure_count else 'held'}: {failure_count} of {COMMIT_COUNT} "
        f"exchanges did not finish in {TIMEOUT_SECONDS} s; "
        f"status says {status.get('state')}: {status.get('summary')}"
    )


netrig.enter_namespace()
cluster = netrig.Cluster(5)
try:
    cluster.form()
    for node in range(5):
        cluster.set_rules(node, [(a + b - node, "drop") for a, b in CUT_LINKS if node in (a, b)])
    time.sleep(15)
    exit_code, verdict = asyncio.run(run_scenario())
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
