"""Nodes of 200 MB crash in an overload with wide transactions, and then start with the current
build. No node may exit.

OLD_RELEASE names a built checkout of 8fe76806. --control runs the load on the current build.
"""

import os

import rig
from rig import IS_CONTROL, Cluster, run_scenario, wait_until


def restart_and_probe(cluster):
    """Returns whether all nodes run and commit after a restart."""
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, 1, 2)
    has_ended = wait_until(
        lambda: cluster.get_exited_nodes() or cluster.count_probe_commits(2) == 100, 90
    )
    return bool(has_ended) and not wait_until(cluster.get_exited_nodes, 5)


def check_old_overload_log():
    current_launcher = rig.TANDEM
    if not IS_CONTROL:
        rig.TANDEM = os.environ["OLD_RELEASE"] + "/bin/tandem"
    cluster = Cluster(java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=2").form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        "clients=48",
        "pin=0",
        "streams=300000",
        "streams_per_transaction=100",
        "record_bytes=16",
        "seconds=15",
        "drain_seconds=0",
        "verify=0",
        "max_pending=200000",
        heap="3g",
    )
    assert wait_until(lambda: load.poll() == 0, 60), "the load did not run"
    assert IS_CONTROL or wait_until(lambda: len(cluster.get_exited_nodes()) > 1, 30), (
        "the old nodes did not crash"
    )
    rig.TANDEM = current_launcher
    if restart_and_probe(cluster):
        return False, "no node exited, and commits succeed"
    exited_nodes = cluster.get_exited_nodes()
    cluster.java_options = "-XX:MaxRAM=2g -XX:ActiveProcessorCount=2"
    return True, f"exit codes {exited_nodes}; recovered with 2 GB: {restart_and_probe(cluster)}"


run_scenario(check_old_overload_log)
