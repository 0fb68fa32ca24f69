"""A new node whose join list leads to two clusters must not join the one at an old entry.

Node 1 of 4 is removed, and stays in the join list, as its lowest address. Its machine then runs an
unrelated cluster. The other two join addresses answer throughout. --control removes node 3 instead.

--replace-disk gives node 3 an empty disk instead of adding a node. Each cluster then has one of
its two other join addresses. --control then starts no unrelated cluster.
"""

import sys

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

REPLACES_DISK = "--replace-disk" in sys.argv
REMOVED_NODE = 2 if IS_CONTROL and not REPLACES_DISK else 0
MEMBER, NEW_NODE, OTHER_NODE = 1, 2 if REPLACES_DISK else 4, 9
STREAMS = ["inbox", "outbox"]


def check_join():
    servers = Servers()
    servers.form_cluster(range(4), "--partitions", "4")
    result = servers.run_command([MEMBER], "node", "remove", servers.get_address(REMOVED_NODE))
    assert result.returncode == 0, "node remove failed"
    servers.stop_nodes([REMOVED_NODE])
    servers.ports[OTHER_NODE] = BASE_PORT + REMOVED_NODE
    if not (IS_CONTROL and REPLACES_DISK):
        servers.form_cluster([OTHER_NODE], "--partitions", "4")
    assert servers.wait_healthy(MEMBER), "the cluster is not healthy after the removal"

    if REPLACES_DISK:
        servers.stop_nodes([NEW_NODE])
        servers.delete_data([NEW_NODE])
    servers.start_nodes([NEW_NODE])
    assert wait_until(lambda: servers.get_status(NEW_NODE), 60), "the new node did not start"
    wait_until(lambda: servers.call_http(NEW_NODE, "GET", "/ready")[0] == 200, 20)
    acknowledged = servers.commit_exchanges(NEW_NODE, "exchange", 10, STREAMS, seconds=10)
    for node in (MEMBER, NEW_NODE, OTHER_NODE):
        log_step(servers.get_address(node), "is in", servers.get_status(node).get("cluster_id"))
    missing_count = len(acknowledged.items() - servers.read_records(MEMBER, STREAMS).items())
    return missing_count, (
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the new node "
        "acknowledged"
    )


run_scenario(check_join)
