"""Six clients, two at each of three small nodes, commit three transactions of 16 MB each. No node
may exit.

Usage: large_transactions_exit.py [--control] [MAX_RAM] (default: 200m) With --control the same
transactions are committed one at a time.
"""

import subprocess
import sys

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

[MAX_RAM] = [argument for argument in sys.argv[1:] if argument != "--control"] or ["200m"]


def check_large_transactions():
    cluster = Cluster(
        java_options=f"-XX:MaxRAM={MAX_RAM} -XX:ActiveProcessorCount=1"
    ).form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        "clients=6",
        "streams=48",
        "transactions=18",
        "records_per_stream=4",
        "record_bytes=4000000",
        "seconds=60",
        "max_pending=1" if IS_CONTROL else "at_once=1",
        stdout=subprocess.PIPE,
    )
    wait_until(lambda: load.poll() is not None or len(cluster.get_exited_nodes()) > 1, 90)
    load.kill()
    output = load.stdout.read()
    print(output, end="")
    exited_nodes = cluster.get_exited_nodes()
    for node in exited_nodes:
        print(f"node {node}:", cluster.get_error_lines(node)[:2])
    assert exited_nodes or "wrong_streams=0" in output, "the load did not finish"
    return exited_nodes, f"exit codes by node: {exited_nodes}"


run_scenario(check_large_transactions)
