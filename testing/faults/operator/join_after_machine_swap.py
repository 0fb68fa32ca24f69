"""A node with a new disk must not join a cluster that has swapped a machine with its own.

Each of two clusters has removed a node of its join list, whose machine now runs in the other. One
cluster's lists are being corrected when a node that still has the old list gets a new disk.
--control corrects no list.
"""

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

REPLACED_NODE, CORRECTED_NODE, REMOVED_NODE, MEMBER = range(4)
CORRECTED_LIST = [REPLACED_NODE, CORRECTED_NODE, MEMBER]
OTHER_MEMBER, OTHER_REMOVED_NODE, OTHER_ADDED_NODE = 7, 8, 9
OTHER_LIST = [OTHER_MEMBER, OTHER_REMOVED_NODE]
STREAMS = ["inbox", "outbox"]


def remove_node(servers, member, node):
    result = servers.run_command([member], "node", "remove", servers.get_address(node))
    assert result.returncode == 0, f"node remove failed: {result.stderr}"
    servers.stop_nodes([node])


def check_join():
    servers = Servers()
    servers.ports[OTHER_REMOVED_NODE] = BASE_PORT + CORRECTED_NODE
    servers.ports[OTHER_ADDED_NODE] = BASE_PORT + REMOVED_NODE

    def is_ready(node):
        return servers.call_http(node, "GET", "/ready")[0] == 200

    servers.start_nodes(OTHER_LIST, join=OTHER_LIST)
    servers.initialize(OTHER_LIST, "--partitions", "4", "--replicas", "3")
    remove_node(servers, OTHER_MEMBER, OTHER_REMOVED_NODE)
    servers.form_cluster(range(4), "--partitions", "4")
    remove_node(servers, MEMBER, REMOVED_NODE)
    servers.cluster_ids[OTHER_ADDED_NODE] = servers.cluster_ids[OTHER_MEMBER]
    servers.start_nodes([OTHER_ADDED_NODE], join=OTHER_LIST)
    assert wait_until(lambda: is_ready(OTHER_ADDED_NODE), 60), "the other cluster did not grow"

    servers.stop_nodes([CORRECTED_NODE])
    servers.start_nodes([CORRECTED_NODE], join=range(3) if IS_CONTROL else CORRECTED_LIST)
    assert servers.wait_healthy(CORRECTED_NODE), "the cluster is not healthy after the restart"
    servers.kill_nodes([REPLACED_NODE])
    servers.delete_data([REPLACED_NODE])
    servers.clear_continuity([REPLACED_NODE])
    servers.start_nodes([REPLACED_NODE])
    assert wait_until(lambda: is_ready(REPLACED_NODE), 60), "the new disk did not join"
    acknowledged = servers.commit_exchanges(REPLACED_NODE, "exchange", 10, STREAMS)
    assert acknowledged, "the node with the new disk acknowledged no record"
    for node in (MEMBER, REPLACED_NODE, OTHER_MEMBER, OTHER_ADDED_NODE):
        log_step(servers.get_address(node), "is in", servers.get_status(node).get("cluster_id"))
    missing_count = len(acknowledged.items() - servers.read_records(MEMBER, STREAMS).items())
    return missing_count, (
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the node with "
        "the new disk acknowledged"
    )


run_scenario(check_join)
