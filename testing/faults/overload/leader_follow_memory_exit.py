"""A client at each of twelve 200 MB nodes opens 14,000 follows of one partition's
streams. No node may exit.

With --control the streams are spread over all 48 partitions.
"""

from rig import IS_CONTROL, Cluster, run_scenario, wait_until


def check_leader_follow_memory():
    cluster = Cluster(12, java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1").form_cluster()
    load = cluster.start_java_client("Follows.java", 12, 12, 14_000, 255, 48 if IS_CONTROL else 1)
    wait_until(lambda: load.poll() is not None or len(cluster.get_exited_nodes()) > 1, 100)
    exited_nodes = cluster.get_exited_nodes()
    print({node: cluster.get_error_lines(node)[:1] for node in exited_nodes})
    return exited_nodes, f"exit codes by node: {exited_nodes}"


run_scenario(check_leader_follow_memory)
