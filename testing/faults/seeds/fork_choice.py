#!/usr/bin/env python3
"""fork_choice.py absent|metadata [--control].

The log forks between B on one side, and C with the reverted machine A on the other. The operator
selects B's side with trust-disk.
  absent    A is shut down before that, and is then declared lost. --control leaves A running.
  metadata  B's side raises a retention limit, and the other side sets an unrelated rule.
            --control omits that rule.
"""

import sys
import time

from rig import IS_CONTROL, Cluster, count_lost_records, log_step, run_scenario, wait_until

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]
CHANGES_METADATA = "metadata" in sys.argv
# The rig then preserves the continuity file's inode number, as a hypervisor does.
sys.argv.append("--same-inode")


def set_stream_limit(cluster, node, prefix, size):
    arguments = ["retention", "set", "--prefix", prefix, "--max-stream-bytes", size]
    assert cluster.run_command(node, *arguments).returncode == 0, "retention set failed"


def fork_log(cluster):
    """Returns the records that B's side has acknowledged."""
    cluster.commit_records(B, "early", 100, STREAMS)
    if CHANGES_METADATA:
        set_stream_limit(cluster, B, "agent-", "4KiB")
    cluster.stop_nodes(C)
    time.sleep(2)
    cluster.copy_machine(A, "snapshot")
    if CHANGES_METADATA:
        set_stream_limit(cluster, B, "agent-", "1GiB")
    time.sleep(2)
    acknowledged = cluster.commit_records(B, "intact" * 1000, 100, STREAMS)
    time.sleep(3)
    cluster.kill_nodes(A, B)
    cluster.copy_machine("snapshot", A)
    cluster.start_nodes(A, C)
    cluster.wait_until_ready(A, C)
    other_side = cluster.commit_records(C, "lagging", 100, STREAMS)
    assert len(acknowledged) == len(other_side) == 100, "the commits failed"
    if CHANGES_METADATA and not IS_CONTROL:
        for size in ("1GiB", "2GiB"):
            set_stream_limit(cluster, C, "unrelated-", size)
    time.sleep(2)
    cluster.start_nodes(B)
    assert wait_until(lambda: "forked" in cluster.get_status(C).get("summary", ""), 30), "no fork"
    time.sleep(3)
    return acknowledged


def stage_choice():
    cluster = Cluster(["--checkpoint-interval", "1s"]).form_cluster(4)
    acknowledged = fork_log(cluster)
    is_node_lost = "absent" in sys.argv and not IS_CONTROL
    if is_node_lost:
        cluster.kill_nodes(A)
        time.sleep(5)
    log_step("problems:", cluster.get_status(C).get("problems"))
    cluster.show_command(C, "node", "trust-disk", cluster.get_addresses(B), "--accept-data-loss")
    if is_node_lost:
        lost_id = str(cluster.node_ids[A])
        cluster.show_command(C, "partition", "recover", "--lost", lost_id, "--accept-data-loss")
    if CHANGES_METADATA:
        time.sleep(10)
        cluster.show_command(B, "retention", "list")
    records = cluster.read_records(C, STREAMS)
    if records is None:
        return True, f"no read succeeds; status says: {cluster.get_status(C).get('summary')}"
    lost_count = count_lost_records(acknowledged, records)
    return lost_count, f"{lost_count} of 100 records of the selected side are lost"


run_scenario(stage_choice)
