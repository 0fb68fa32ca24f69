"""A new node must not join another cluster while the join addresses of its own are silent.

Node 1 of 4 is removed, and stays in the join list. Its machine then runs an unrelated cluster. A
new node starts while the other two nodes of that list are stopped. --control keeps them running.
"""

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

REMOVED_NODE, MEMBER, NEW_NODE, OTHER_NODE = 0, 3, 4, 9
STOPPED_NODES = [] if IS_CONTROL else [1, 2]
STREAMS = ["inbox", "outbox"]


def check_join():
    servers = Servers()
    servers.form_cluster(range(4), "--partitions", "4")
    result = servers.run_command([MEMBER], "node", "remove", servers.get_address(REMOVED_NODE))
    assert result.returncode == 0, "node remove failed"
    servers.stop_nodes([REMOVED_NODE])
    servers.ports[OTHER_NODE] = BASE_PORT + REMOVED_NODE
    servers.form_cluster([OTHER_NODE], "--partitions", "4")
    assert servers.wait_healthy(MEMBER), "the cluster is not healthy after the removal"

    def is_ready():
        return servers.call_http(NEW_NODE, "GET", "/ready")[0] == 200

    servers.stop_nodes(STOPPED_NODES)
    servers.start_nodes([NEW_NODE])
    assert wait_until(lambda: servers.get_status(NEW_NODE), 60), "the new node did not start"
    wait_until(is_ready, 20)
    servers.start_nodes(STOPPED_NODES)
    assert wait_until(is_ready, 60), "the new node did not join"
    assert servers.wait_healthy(MEMBER), "the cluster is not healthy after the restart"
    acknowledged = servers.commit_exchanges(NEW_NODE, "exchange", 10, STREAMS)
    assert acknowledged, "the new node acknowledged no record"
    for node in (MEMBER, NEW_NODE, OTHER_NODE):
        log_step(servers.get_address(node), "is in", servers.get_status(node).get("cluster_id"))
    missing_count = len(acknowledged.items() - servers.read_records(MEMBER, STREAMS).items())
    return missing_count, (
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the new node "
        "acknowledged"
    )


run_scenario(check_join)
