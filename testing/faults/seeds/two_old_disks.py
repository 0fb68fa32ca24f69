#!/usr/bin/env python3
"""two_old_disks.py [--damage] [--control].

The disks of A and B are rolled back by one record of one partition. C stays up, and has every
record. A and B could have committed without C, so the partition must wait and say why. After
trust-disk it must have every record. --control leaves B's disk intact, and expects no wait. With
--damage, B is not rolled back: it reboots, and two bits flip in a record that A and C also have.
"""

import sys
import time

from rig import IS_CONTROL, Cluster, count_lost_records, run_scenario, wait_until

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]


def wait_for_age_marks(cluster):
    """Idle partitions log a mark every 10 s. One after the damage would show B its log's end."""

    def get_write_time():
        segments = cluster.get_data_directory(B).glob("tandem/log/*.segment")
        return max(segment.stat().st_mtime_ns for segment in segments)

    earlier_time = get_write_time()
    assert wait_until(lambda: get_write_time() > earlier_time, 30), "B has logged no age mark"


def stage_rollback():
    cluster = Cluster().form_cluster(4)
    acknowledged = cluster.commit_records(C, "early", 100, STREAMS)
    time.sleep(4)
    if "--damage" in sys.argv:
        wait_for_age_marks(cluster)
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
    if not IS_CONTROL:
        if cluster.read_records(C, STREAMS) is not None:
            return True, "the partitions serve, although their old disks could have committed alone"
        summary = cluster.get_status(C).get("summary", "")
        if "older disks" not in summary or "trust-disk --all --accept-data-loss" not in summary:
            return True, f"status does not explain the wait: {summary}"
        cluster.show_command(C, "node", "trust-disk", "--all", "--accept-data-loss")
    records = cluster.read_records(C, STREAMS)
    if records is None:
        return (
            True,
            f"they wait after trust-disk; status says: {cluster.get_status(C).get('summary')}",
        )
    lost_count = count_lost_records(acknowledged, records)
    return lost_count, f"{lost_count} of 101 acknowledged records are lost"


run_scenario(stage_rollback)
