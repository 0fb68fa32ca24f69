#!/usr/bin/env python3
"""Added nodes must receive replicas and free a cluster whose disks are nearly full.

Three nodes with the default partition count fill their log quotas. Three more nodes then join, as
docs/operations/runbooks.md, "A disk is full", advises.
--control founds the cluster with so many partitions that its growth starts no split.
"""

import base64
import os
import subprocess
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(100)]
OLD_NODES, NEW_NODES = range(3), range(3, 6)
MOVE_TIMEOUT_SECONDS = 100


def commit_records(servers, record_bytes):
    """Appends one incompressible record to each stream, and returns the results."""
    transactions = [
        {
            "appends": [
                {
                    "stream": stream,
                    "data_base64": base64.b64encode(os.urandom(record_bytes)).decode(),
                }
            ]
        }
        for stream in STREAMS
    ]
    return servers.commit_transactions(0, transactions, seconds=4)


def count_committed(results):
    return sum(result.get("status") == "committed" for result in results)


def describe_nodes(servers):
    return [
        (node["replica_count"], node["disk"], (node["log_bytes"] or 0) >> 20)
        for node in servers.get_status(0).get("nodes", [])
    ]


def fill_disks(servers):
    """Writes until no commit has succeeded for 12 s, because a node can free a segment late."""
    deadline = time.monotonic() + 120
    last_commit_time = time.monotonic()
    while time.monotonic() - last_commit_time < 12:
        assert time.monotonic() < deadline, "the disks did not fill"
        if count_committed(commit_records(servers, 40_000)):
            last_commit_time = time.monotonic()
    assert "nearly_full" in str(describe_nodes(servers)), "no disk is nearly full"


def check_growth():
    subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
    servers = Servers(["--max-log-size", "500MiB", "--disk-reserve", "256MiB"])
    servers.start_nodes(OLD_NODES)
    options = ["--partitions", "48"] if IS_CONTROL else []
    result = servers.show_command(OLD_NODES, "cluster", "init", *options)
    assert result.returncode == 0, "the cluster did not form"
    assert servers.wait_healthy(0), "the cluster did not form"
    servers.cluster_id = servers.get_status(0)["cluster_id"]

    fill_disks(servers)
    log_step("(replicas, disk, MiB):", describe_nodes(servers))

    servers.start_nodes(NEW_NODES)
    assert wait_until(
        lambda: [node[1] for node in describe_nodes(servers)[3:]] == ["ok"] * 3, 60
    ), "the new nodes did not join"
    log_step("the new nodes have joined")
    has_resumed = wait_until(
        lambda: (
            all(node[0] > 0 for node in describe_nodes(servers))
            and count_committed(commit_records(servers, 10)) == len(STREAMS)
        ),
        MOVE_TIMEOUT_SECONDS,
    )
    status = servers.get_status(0)
    log_step("(replicas, disk, MiB):", describe_nodes(servers))
    log_step("summary:", status["summary"], "warnings:", status["warnings"])
    replica_counts = [node["replica_count"] for node in status["nodes"]]
    if has_resumed:
        return False, f"commits have resumed; replicas per node: {replica_counts}"
    errors = {result.get("error") for result in commit_records(servers, 10)}
    return True, (
        f"{MOVE_TIMEOUT_SECONDS} s after three nodes joined, commits get {errors};"
        f" replicas per node: {replica_counts}"
    )


run_scenario(check_growth)
