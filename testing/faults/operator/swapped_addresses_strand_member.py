"""All four nodes restart with their join list, and the three in that list have swapped addresses.

The cluster must form again. With --control, the fourth node takes part in the swap.
"""

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2, 3]
STREAMS = [f"stream-{index}" for index in range(40)]


def check_swap() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "8")
    expected = servers.commit_exchanges(0, "before", 100, STREAMS)
    servers.stop_nodes(NODES)
    moved_count = 4 if IS_CONTROL else 3
    servers.ports = {node: BASE_PORT + (node + 1) % moved_count for node in range(moved_count)}
    join_nodes = [moved_count - 1, 0, 1]
    servers.start_nodes(NODES, join=join_nodes)
    if servers.wait_healthy(0):
        is_readable = servers.read_records(3, STREAMS) == expected
        return not is_readable, f"the cluster is healthy; readable: {is_readable}"
    for node in (0, 3):
        log_step(servers.get_status(node).get("summary"))
    state = servers.get_status(0).get("state")
    servers.stop_nodes([0])
    servers.start_nodes([0], join=[*join_nodes, 3])
    is_repaired = servers.wait_healthy(0) and servers.read_records(3, STREAMS) == expected
    return True, f"the cluster is {state} after 60 s; a longer join list repairs it: {is_repaired}"


run_scenario(check_swap)
