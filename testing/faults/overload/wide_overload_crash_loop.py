"""48 default Java clients commit 100-stream transactions as fast as they can, and exit. No node may
exit, then or after a restart.

Usage: wide_overload_crash_loop.py [--control] [MAX_RAM LOAD_SECONDS] (default: 200m 15) With
--control the clients keep at most 20 transactions in flight together.
"""

import sys
import time

from rig import IS_CONTROL, Cluster, log_step, run_scenario, wait_until

MAX_RAM, LOAD_SECONDS = [argument for argument in sys.argv[1:] if argument != "--control"] or (
    "200m",
    "15",
)


def wait_for_commits(cluster):
    """Returns whether commits to all partitions succeed within 30 s."""
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and len(cluster.get_exited_nodes()) < 2:
        if cluster.count_probe_commits(2) == 100:
            return True
    return False


def check_wide_overload():
    cluster = Cluster(
        java_options=f"-XX:MaxRAM={MAX_RAM} -XX:ActiveProcessorCount=2"
    ).form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        "clients=48",
        "pin=0",
        "streams=300000",
        "streams_per_transaction=100",
        "record_bytes=16",
        f"seconds={LOAD_SECONDS}",
        "drain_seconds=0",
        "verify=0",
        f"max_pending={20 if IS_CONTROL else 200000}",
        heap="3g",
    )
    assert wait_until(lambda: load.poll() == 0, int(LOAD_SECONDS) + 45), "the load did not run"
    has_recovered = wait_for_commits(cluster)
    if has_recovered and not cluster.get_exited_nodes():
        return False, "no node exited, and commits succeed after the load"
    outcomes = [
        f"after the load: exit codes {cluster.get_exited_nodes()}, commits succeed: {has_recovered}"
    ]
    for step in ("restart 1", "restart 2", "restart with 2 GB"):
        if has_recovered:
            break
        log_step(
            f"{outcomes[-1]}; "
            f"{[cluster.get_error_lines(node)[-1:] for node in cluster.get_exited_nodes()]}"
        )
        if step == "restart with 2 GB":
            cluster.java_options = "-XX:MaxRAM=2g -XX:ActiveProcessorCount=2"
        cluster.kill_nodes(0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        has_recovered = wait_for_commits(cluster)
        outcomes.append(
            f"{step}: exit codes {cluster.get_exited_nodes()}, commits succeed: {has_recovered}"
        )
    return True, "; ".join(outcomes)


run_scenario(check_wide_overload)
