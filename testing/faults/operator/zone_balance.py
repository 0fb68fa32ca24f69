"""A joining node must get replicas until the counts differ by at most one, as far as zones allow.

A fourth node joins zone c of three nodes in zones a, b and c. --control sets no zones.
"""

import time

from rig import IS_CONTROL, Servers, run_scenario, wait_until


def check_counts():
    servers = Servers()

    def start_node(node):
        servers.start_nodes([node], options=[] if IS_CONTROL else ["--zone", "abcc"[node]])

    def get_counts():
        return [node["replica_count"] for node in servers.get_status(0).get("nodes", [])]

    for node in range(3):
        start_node(node)
    servers.form_cluster(range(3))
    start_node(3)
    assert wait_until(lambda: sum(get_counts()[3:]) > 0, 40)
    counts = None
    while counts != get_counts():
        assert servers.wait_healthy(0)
        counts = get_counts()
        time.sleep(12)
    return abs(counts[2] - counts[3]) > 1, f"the replica counts of nodes 1 to 4 stay at {counts}"


run_scenario(check_counts)
