"""A returning replica with a forked log must be reported or saved, also after a split.

A and B acknowledge records while C is stopped. A is reverted with its memory, and goes on with C. B
stays away for the rebuild delay, which is 5 s here, and the partition splits. B then returns with
the only copy of those records. `--control` leaves out the split.
"""

import sys
import time

sys.path.insert(0, "testing/faults/seeds")
from rig import IS_CONTROL, Cluster, count_lost_records, log_step, run_scenario, wait_until

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]
# The rig then preserves the continuity file's inode number, as a hypervisor does.
sys.argv.append("--same-inode")


def check_fork_report():
    cluster = Cluster(["--rebuild-delay", "5s"]).form_cluster(1)
    cluster.commit_records(B, "early", 100, STREAMS)
    cluster.stop_nodes(C)
    cluster.copy_machine(A, "snapshot")
    acknowledged = cluster.commit_records(B, "acknowledged", 100, STREAMS)
    assert len(acknowledged) == 100, "the commits failed"
    time.sleep(1)
    cluster.commit_records(B, "last", 1, STREAMS)
    cluster.kill_nodes(A, B)
    cluster.copy_machine("snapshot", A)
    cluster.start_nodes(A, C)
    cluster.wait_until_ready(A, C)
    assert len(cluster.commit_records(C, "other-side", 100, STREAMS)) == 100, "the commits failed"
    assert wait_until(lambda: len(cluster.get_status(C)["partitions"][0]["replicas"]) == 2, 60), (
        "B is still a voter"
    )
    if not IS_CONTROL:
        assert cluster.run_command(C, "partition", "split", "0").returncode == 0, "the split failed"
    cluster.start_nodes(B)
    cluster.wait_until_ready(B)
    cluster.wait_until_healthy(C, 30)
    time.sleep(5)
    status = cluster.get_status(C)
    log_step(status["summary"])
    if "forked" in str(status["problems"]):
        return False, "status reports the fork"
    lost_count = count_lost_records(acknowledged, cluster.read_records(C, STREAMS))
    assert lost_count > 0, "the revert has lost no record"
    saved_paths = list(cluster.get_data_directory(B).glob("tandem.forked/*"))
    has_warning = "tandem.forked" in str(status["warnings"])
    return not (saved_paths and has_warning), (
        f"{lost_count} of 100 acknowledged records are lost; B has saved {len(saved_paths)} files, "
        f"and status has {'a' if has_warning else 'no'} warning"
    )


run_scenario(check_fork_report)
