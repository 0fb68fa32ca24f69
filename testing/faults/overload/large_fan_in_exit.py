"""Each node's client commits one large transaction to the same stream. No node may exit.

Usage: large_fan_in_exit.py [--control] [NODE_COUNT MAX_RAM RECORD_COUNT] (default: 8 300m 4; each
record has 4 MB) With --control all clients use the same gateway.
"""

import subprocess
import sys

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

NODE_COUNT, MAX_RAM, RECORD_COUNT = [
    argument for argument in sys.argv[1:] if argument != "--control"
] or ("8", "300m", "4")


def check_large_fan_in():
    cluster = Cluster(
        int(NODE_COUNT), java_options=f"-XX:MaxRAM={MAX_RAM} -XX:ActiveProcessorCount=1"
    ).form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        f"clients={NODE_COUNT}",
        f"gateways={1 if IS_CONTROL else NODE_COUNT}",
        "streams=1",
        f"transactions={NODE_COUNT}",
        f"records_per_stream={RECORD_COUNT}",
        "record_bytes=4000000",
        "at_once=1",
        "drain_seconds=30",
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


run_scenario(check_large_fan_in)
