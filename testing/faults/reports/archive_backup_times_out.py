"""A backup of archived records must succeed while the store answers every request quickly.

Two streams span 30 archived objects, each read takes 250 ms, and `--timeout` is 5 s. That scales
down the default of 60 s with 720 objects, which 90 days under `--archive-after 1d` leave.
`--control` makes each read take 20 ms.
"""

import asyncio
import os
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from loopback import FIRST_PORT, IS_CONTROL, Cluster, run_scenario
from s3_server import S3Server, set_test_credentials

import tandemlog
from tandemlog import Transaction

OBJECT_COUNT = 30
DELAY_MILLIS = 20 if IS_CONTROL else 250


async def run_case():
    set_test_credentials()
    store = S3Server(FIRST_PORT + 30)
    options = [*store.get_archive_options(), "--checkpoint-interval", "1s"]
    cluster = Cluster(1, options, "-XX:MaxRAM=1500m").form_cluster(1)
    rule = ["retention", "set", "--prefix", "history/", "--archive-after", "1s"]
    assert cluster.run_command(*rule).returncode == 0
    deadline = time.monotonic() + 180
    async with tandemlog.connect(cluster.get_addresses()) as client:
        while len(store.get_record_objects()) < OBJECT_COUNT:
            assert time.monotonic() < deadline, (
                f"only {len(store.get_record_objects())} objects were uploaded"
            )
            transaction = Transaction().append("history/1", os.urandom(100))
            await client.commit(transaction.append("history/2", os.urandom(100)))
            await asyncio.sleep(0.5)
    await asyncio.sleep(6)
    store.read_count, store.read_delay_seconds = 0, DELAY_MILLIS / 1000
    arguments = ["backup", "create", str(cluster.root / "backup"), "--timeout", "5s"]
    results = [cluster.run_command(*arguments, timeout=40) for _ in range(2)]
    assert store.read_count > 0, "no record was read from the store"
    print(results[-1].stderr[-200:])
    exit_codes = [result.returncode for result in results]
    return any(exit_codes), (
        f"backup create and its repeat exit with {exit_codes}; {OBJECT_COUNT} objects are "
        f"archived, and each read takes {DELAY_MILLIS} ms"
    )


run_scenario(run_case)
