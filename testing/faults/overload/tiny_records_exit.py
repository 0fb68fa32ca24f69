"""One default Java client commits 400 transactions of 10,000 one-byte records (4 MB of data) to
three 1 GB nodes. No node may exit.

The streams' names have 255 bytes. With --control they have 2 or 3 bytes.
"""

import subprocess

from rig import IS_CONTROL, Cluster, run_scenario, wait_until


def check_tiny_records():
    cluster = Cluster(java_options="-XX:MaxRAM=1g -XX:ActiveProcessorCount=2").form_cluster()
    load = cluster.start_java_client(
        "Load.java",
        "pin=0",
        "streams=48",
        f"name_bytes={0 if IS_CONTROL else 255}",
        "records_per_stream=10000",
        "record_bytes=1",
        "transactions=400",
        "at_once=1",
        "drain_seconds=40",
        "verify=0",
        stdout=subprocess.PIPE,
    )
    wait_until(lambda: load.poll() is not None or len(cluster.get_exited_nodes()) > 1, 100)
    load.kill()
    output = load.stdout.read()
    print(output, end="")
    exited_nodes = cluster.get_exited_nodes()
    for node in exited_nodes:
        print(f"node {node}:", cluster.get_error_lines(node)[:2])
    assert exited_nodes or "finished committed=400" in output, "the load did not finish"
    return exited_nodes, f"exit codes by node: {exited_nodes}"


run_scenario(check_tiny_records)
