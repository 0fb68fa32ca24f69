#!/usr/bin/env python3
"""two_old_disks.py [--damage] [--trust] [--control].

The disks of A and B are rolled back by one record of one partition. C stays up, and has every
record. --trust runs trust-disk before the read. --control leaves B's disk intact. With --damage,
B is not rolled back: it reboots, and two bits flip in a record that A and C also have.
"""

import sys
import time

from rig import IS_CONTROL, Cluster, count_lost_records, run_scenario

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]


def stage_rollback():
    cluster = Cluster().form_cluster(4)
    acknowledged = cluster.commit_records(C, "early", 100, STREAMS)
    time.sleep(4)
    if "--damage" in sys.argv:
        assert cluster.commit_records(C, "shared", 1, ["other"]), "the commit failed"
        time.sleep(0.3)
    old_nodes = (A,) if IS_CONTROL or "--damage" in sys.argv else (A, B)
    for node in old_nodes:
        cluster.copy_machine(node, f"backup-{node}", includes_memory=False)
    time.sleep(2)
    acknowledged |= cluster.commit_records(C, "last", 1, STREAMS)
    assert len(acknowledged) == 101, "the commits failed"
    time.sleep(0.3)
    cluster.kill_nodes(A, B)
    if "--damage" in sys.argv:
        cluster.power_off_nodes(B)
        if not IS_CONTROL:
            cluster.flip_log_bit(B, "shared-0.")
    for node in old_nodes:
        cluster.copy_machine(f"backup-{node}", node, includes_memory=False)
    cluster.start_nodes(A, B)
    cluster.wait_until_ready(A, B)
    if "--trust" in sys.argv:
        time.sleep(3)
        cluster.show_command(C, "node", "trust-disk", "--all", "--accept-data-loss")
    records = cluster.read_records(C, STREAMS)
    if records is None:
        return True, f"the partitions wait; status says: {cluster.get_status(C).get('summary')}"
    lost_count = count_lost_records(acknowledged, records)
    return lost_count, f"{lost_count} of 101 acknowledged records are lost"


run_scenario(stage_rollback)
