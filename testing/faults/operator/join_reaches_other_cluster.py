"""A new node that has reached its cluster must not join an unrelated one instead.

Node 3 of 4 is removed, and stays last in the join list. Its machine then runs an unrelated cluster.
A new node starts while node 1 runs and the controller has no leader, because nodes 2 and 4 are
stopped for 15 s. --control keeps them running.
"""

import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

REMOVED_NODE, NEW_NODE, OTHER_NODE = 2, 4, 9
STOPPED_NODES = [] if IS_CONTROL else [1, 3]


def check_join():
    servers = Servers()
    servers.form_cluster(range(4), "--partitions", "4")
    result = servers.run_command([0], "node", "remove", servers.get_address(REMOVED_NODE))
    assert result.returncode == 0, "node remove failed"
    servers.stop_nodes([REMOVED_NODE])
    servers.ports[OTHER_NODE] = BASE_PORT + REMOVED_NODE
    servers.form_cluster([OTHER_NODE], "--partitions", "4")
    assert servers.wait_healthy(0), "the cluster is not healthy after the removal"

    servers.stop_nodes(STOPPED_NODES)
    servers.start_nodes([NEW_NODE])
    assert wait_until(lambda: servers.get_status(NEW_NODE), 60), "the new node did not start"
    time.sleep(15)
    servers.start_nodes(STOPPED_NODES)
    assert wait_until(lambda: "is serving" in servers.read_log(NEW_NODE), 60), "it did not join"
    assert servers.wait_healthy(0), "the cluster is not healthy after the restart"
    acknowledged = servers.commit_exchanges(NEW_NODE, "exchange", 10, ["inbox", "outbox"])
    assert acknowledged, "the new node acknowledged no record"
    for node in (0, NEW_NODE, OTHER_NODE):
        log_step(servers.get_address(node), "is in", servers.get_status(node).get("cluster_id"))
    records = servers.read_records(0, ["inbox", "outbox"])
    missing_count = sum(records.get(key) != data for key, data in acknowledged.items())
    return (
        missing_count > 0,
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the new node "
        "acknowledged",
    )


run_scenario(check_join)
