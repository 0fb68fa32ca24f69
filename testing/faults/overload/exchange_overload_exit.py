"""Default Java clients commit small exchanges to three 200 MB nodes, with 100,000 pending together.
No node may exit.

Usage: exchange_overload_exit.py [--control] [CLIENT_COUNT] (default: 2000) With --control 500 are
pending together.
"""

import sys

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

[CLIENT_COUNT] = [argument for argument in sys.argv[1:] if argument != "--control"] or ["2000"]


def check_exchange_overload():
    cluster = Cluster(java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1").form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        f"clients={CLIENT_COUNT}",
        "loops=4",
        "pin=0",
        "streams=20000",
        "streams_per_transaction=2",
        "seconds=15",
        "drain_seconds=15",
        "verify=0",
        f"max_pending={500 if IS_CONTROL else 100000}",
    )
    wait_until(lambda: load.poll() is not None or len(cluster.get_exited_nodes()) > 1, 90)
    assert not load.poll(), "the load failed"
    load.kill()
    has_recovered = wait_until(
        lambda: cluster.get_exited_nodes() or cluster.count_probe_commits(3) == 100, 45
    )
    exited_nodes = cluster.get_exited_nodes()
    for node in exited_nodes:
        print(f"node {node}:", cluster.get_error_lines(node)[:2])
    if not has_recovered:
        return True, "no node exited, but commits still fail 45 s after the clients ended"
    return exited_nodes, f"exit codes by node: {exited_nodes}"


run_scenario(check_exchange_overload)
