"""Commits that span `node trust-disk` must report true outcomes.

No node can tell that the trusted disks are current, so a commit with an unanswered transmission may
be in a lost history. It must end as EXPIRED with an unknown outcome, and its retry must not store a
duplicate. The retry of one with a key must succeed, and so must every other commit.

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

KEYLESS_COUNT = 50
KEYED_COUNT = 10
# After a noticed disconnect, only a transmission at the start of a leader goes unanswered.
MAX_EXPIRED_COUNT = 12


def classify_result(result):
    if not isinstance(result, BaseException):
        return "committed"
    is_expired = isinstance(result, TandemError) and result.code.name == "EXPIRED"
    return "unknown" if is_expired and not result.is_outcome_known else repr(result)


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
    names = [f"agent-{index}" for index in range(KEYLESS_COUNT + KEYED_COUNT)]
    keys = [None] * KEYLESS_COUNT + names[KEYLESS_COUNT:]
    transactions = [
        Transaction(idempotency_key=key).append(name, "record")
        for name, key in zip(names, keys, strict=True)
    ]
    futures = [client.commit(transaction, timeout=90) for transaction in transactions]
    await asyncio.sleep(12)
    if IS_CONTROL:
        cluster.start_nodes(2)
    else:
        arguments = ["node", "trust-disk", "--all", "--accept-data-loss"]
        result = await asyncio.to_thread(cluster.run_command, *arguments, nodes=[0])
        assert result.returncode == 0, result.stderr
    outcomes = list(map(classify_result, await asyncio.gather(*futures, return_exceptions=True)))
    retries = [client.commit(transaction, timeout=30) for transaction in transactions]
    retry_outcomes = map(classify_result, await asyncio.gather(*retries, return_exceptions=True))
    record_counts = Counter([record.stream async for record in client.read(names)])
    results = Counter(
        (bool(key), outcome, retry_outcome, record_counts[name])
        for name, key, outcome, retry_outcome in zip(
            names, keys, outcomes, retry_outcomes, strict=True
        )
    )
    valid_results = {(has_key, "committed", "committed", 1) for has_key in (False, True)}
    if not IS_CONTROL:
        valid_results |= {(False, "unknown", "unknown", count) for count in (0, 1)}
        valid_results |= {(True, "unknown", "committed", 1)}
    has_needless_expiry = (
        "--after-disconnect" in sys.argv and outcomes.count("unknown") > MAX_EXPIRED_COUNT
    )
    return (
        results.keys() - valid_results or has_needless_expiry,
        f"the counts of (key, outcome, retry's outcome, records) are {dict(results)}",
    )


run_scenario(run_test)
