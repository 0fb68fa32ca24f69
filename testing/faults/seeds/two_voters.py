#!/usr/bin/env python3
"""two_voters.py [disk-loss|crash] [--control].

C is down for longer than the rebuild delay, and loses its vote. B is then killed, and C returns
with its disk.
  disk-loss  B returns with an empty disk.
  crash      B stays down.
--control keeps the default rebuild delay of 10 minutes, so that C remains a voter.
"""

import shutil
import sys
import time

from rig import IS_CONTROL, Cluster, count_lost_records, log_step, run_scenario

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]


def stage_two_voters():
    cluster = Cluster([] if IS_CONTROL else ["--rebuild-delay", "5s"]).form_cluster(4)
    acknowledged = cluster.commit_records(A, "early", 200, STREAMS)
    cluster.kill_nodes(C)
    time.sleep(12)
    acknowledged |= cluster.commit_records(A, "late", 200, STREAMS)
    assert len(acknowledged) == 400, "the commits failed"
    status = cluster.get_status(A)
    log_step(
        "voters:", [partition["replicas"] for partition in status["partitions"]], status["summary"]
    )
    cluster.power_off_nodes(B)
    cluster.start_nodes(C)
    if "crash" not in sys.argv:
        shutil.rmtree(cluster.get_data_directory(B))
        cluster.start_nodes(B)
    cluster.wait_until_ready(C)
    records = cluster.read_records(A, STREAMS, 30)
    if records is not None:
        lost_count = count_lost_records(acknowledged, records)
        return (
            lost_count,
            f"the partitions serve without an operator; {lost_count} of 400 acknowledged "
            f"records are lost",
        )
    summary = cluster.get_status(A)["summary"]
    cluster.show_command(A, "node", "trust-disk", "--all", "--accept-data-loss", "--timeout", "5")
    cluster.show_command(
        A,
        "partition",
        "recover",
        "--lost",
        str(cluster.node_ids[B]),
        "--accept-data-loss",
        "--timeout",
        "30",
    )
    records = cluster.read_records(A, STREAMS)
    log_step(
        "after recover:",
        "no leader"
        if records is None
        else f"{count_lost_records(acknowledged, records)} of 400 acknowledged records are lost",
    )
    return (
        True,
        f"no leader for 30 s with two of three nodes up on intact disks; status says: {summary}",
    )


run_scenario(stage_two_voters)
