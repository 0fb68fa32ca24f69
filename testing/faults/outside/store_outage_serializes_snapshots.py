"""While the store is down, a returning node's snapshots must wait for a minute, not a minute each.

A follower is down while its records are archived, and the others release its entries. It returns
while the store answers 503. --second-crash kills another node 15 s later, and measures the time
until every partition commits. --control keeps the store up. --previous-release runs 0.3.0.
"""

import base64
import json
import os
import signal
import sys
import time

from outside_rig import (
    IS_CONTROL,
    Cluster,
    backup_rig,
    create_appends,
    log_step,
    run_scenario,
    wait_until,
)
from previous_release import find_previous_release
from s3_server import S3Server

PARTITION_COUNT = 48
STREAMS = [f"agent-{index}" for index in range(600)]
FOLLOWER = 2
MAX_CATCH_UP_SECONDS = 150
MAX_OUTAGE_SECONDS = 35


def check_catch_up():
    if "--previous-release" in sys.argv:
        backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    store = S3Server(11900)
    options = [*store.get_archive_options(), "--checkpoint-interval", "2s"]
    cluster = Cluster("cluster", 12000, options=options, java_options="-XX:MaxRAM=400m")
    cluster.form_cluster(PARTITION_COUNT)
    cluster.commit_transactions(create_appends(STREAMS))
    time.sleep(2)
    cluster.stop_nodes(FOLLOWER)
    cluster.commit_transactions(create_appends(STREAMS))
    cluster.commit_transactions(
        [
            create_appends(["deleted"], base64.b64encode(os.urandom(48 << 10)).decode())[0]
            for _ in range(900)
        ]
    )
    cluster.check_command("delete", "deleted")
    cluster.check_command("retention", "set", "--archive-after", "1s")
    assert wait_until(
        lambda: all(
            cluster.get_counter("archive.object_indexed", [node]) >= PARTITION_COUNT
            for node in (0, 1)
        ),
        150,
        1,
    ), "the records were not archived"
    log_step("archived")
    assert wait_until(
        lambda: all(cluster.get_counter("cleaner.released_log", [node]) for node in (0, 1)), 60, 1
    ), "no log was released"
    if not IS_CONTROL:
        store.before_request = lambda method, key: 503
    cluster.start_nodes(FOLLOWER)
    start_time = time.monotonic()

    def count_installed():
        return cluster.get_counter("replication.snapshot_installed", [FOLLOWER])

    assert wait_until(lambda: cluster.get_counter("replication.snapshot_started", [0, 1]), 60), (
        "no snapshot started"
    )
    if "--second-crash" in sys.argv:
        time.sleep(15)
        log_step("installed before the crash:", count_installed())
        cluster.stop_nodes(1, signal_number=signal.SIGKILL)
        crash_time = time.monotonic()
        lines = "".join(json.dumps(each) + "\n" for each in create_appends(STREAMS))
        result = cluster.run_command("commit", stdin=lines, timeout=200)
        seconds = time.monotonic() - crash_time
        log_step(
            "commit:",
            result.returncode,
            result.stderr[-300:],
            "errors:",
            result.stdout.count("error"),
        )
        return result.returncode or seconds > MAX_OUTAGE_SECONDS, (
            f"{len(STREAMS)} commits ended {seconds:.0f} s after the crash, "
            f"with exit code {result.returncode} and {count_installed()} snapshots"
        )
    while time.monotonic() - start_time < MAX_CATCH_UP_SECONDS + 50:
        is_safe = (
            cluster.run_command("node", "safe-to-stop", cluster.get_addresses([1])).returncode == 0
        )
        log_step(
            f"{time.monotonic() - start_time:.0f} s: installed",
            count_installed(),
            "safe-to-stop",
            is_safe,
        )
        if is_safe:
            break
        time.sleep(10)
    seconds = time.monotonic() - start_time
    print(cluster.run_command("status").stdout[-1500:])
    return (
        seconds > MAX_CATCH_UP_SECONDS,
        f"{count_installed()} of {PARTITION_COUNT} snapshots after {seconds:.0f} s",
    )


run_scenario(check_catch_up)
