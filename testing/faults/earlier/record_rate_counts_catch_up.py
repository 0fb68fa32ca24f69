#!/usr/bin/env python3
"""The documented query for records per second counts a restarted replica's catch-up as new traffic.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import http.client
import subprocess
import sys
import time
from pathlib import Path

import blackbox

blackbox.BASE_PORT = PORT = 13430
QUERY = "sum(rate(tandem_partition_records_total[1m]))"


def start_node(cluster, index):
    return cluster.spawn(
        "server",
        "--data-dir",
        str(cluster.directory / f"data-{index}"),
        "--join",
        cluster.servers,
        "--listen",
        f"127.0.0.1:{PORT + index}",
        "--http-listen",
        f"127.0.0.1:{PORT + 5 + index}",
    )[0]


def read_record_total(index):
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 5 + index, timeout=10)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return sum(
        float(line.split()[-1])
        for line in lines
        if line.startswith("tandem_partition_records_total")
    )


def check(cluster):
    blackbox.require(
        QUERY in Path("docs/reference/metrics.md").read_text(), "the documented query differs"
    )
    nodes = [start_node(cluster, index) for index in range(3)]
    blackbox.wait_until(
        lambda: (
            cluster.run(
                "cluster", "init", "--expected-nodes", "3", "--partitions=48", timeout_s=600
            ).returncode
            == 0
        ),
        90,
        "init failed",
    )
    cluster.wait_until_healthy()
    nodes[2].terminate()
    nodes[2].wait(40)
    results = cluster.commit(
        [{"appends": [{"stream": stream, "data": "x"}]} for stream in blackbox.STREAMS] * 100
    )
    blackbox.require(all(result["status"] == "committed" for result in results), "a write failed")
    start_node(cluster, 2)
    cluster.wait_until_healthy()
    time.sleep(3)
    increase = read_record_total(2)
    return (
        increase == 0,
        f"with no write since its restart, the node's partition_records_total rose by "
        f"{increase:.0f}",
    )


if __name__ == "__main__":
    cluster = blackbox.Cluster(3)
    try:
        is_fine, detail = check(cluster)
        code, verdict = (0, "PASS") if is_fine else (1, "FAIL")
    except (blackbox.ViolationError, subprocess.TimeoutExpired, OSError) as error:
        code, verdict, detail = 2, "NOT STAGED", str(error)
    finally:
        cluster.close()
    print(f"{verdict}: {' '.join(detail.split())}")
    sys.exit(code)
