"""48 default Java clients commit as fast as they can. The rate must not fall to almost 0.

Usage: overload_stops_commits.py wide|partitions [--control]. The first case has transactions of 100
streams, and the second 4,096 partitions. With --control at most 20 transactions are in flight.
"""

import itertools
import re
import subprocess
import sys

from rig import IS_CONTROL, Cluster, run_scenario

IS_WIDE = "partitions" not in sys.argv


def measure_commit_counts(cluster, max_pending, seconds):
    """Returns the number of commits in each window of 5 s, without the first."""
    load = cluster.start_java_client(
        "Load.java",
        "clients=48",
        "pin=0",
        "streams=300000",
        f"streams_per_transaction={100 if IS_WIDE else 2}",
        f"record_bytes={16 if IS_WIDE else 2048}",
        f"seconds={seconds}",
        "drain_seconds=0",
        "verify=0",
        f"max_pending={max_pending}",
        heap="4g",
        stdout=subprocess.PIPE,
    )
    output = load.communicate(timeout=seconds + 90)[0]
    totals = [int(count) for count in re.findall(r"^t=\d+ committed=(\d+)", output, re.MULTILINE)]
    return [after - before for before, after in itertools.pairwise(totals[: seconds // 5])]


def check_overload():
    cluster = Cluster(java_options="-XX:MaxRAM=3g -XX:ActiveProcessorCount=2")
    cluster.form_cluster(*([] if IS_WIDE else ["--partitions", "4096"]))
    [light_count] = measure_commit_counts(cluster, 20, 11)
    counts = measure_commit_counts(cluster, 20 if IS_CONTROL else 200000, 41)
    return (
        min(counts) < light_count / 10,
        f"commits per 5 s: {light_count} under light load, and then {counts}",
    )


run_scenario(check_overload)
