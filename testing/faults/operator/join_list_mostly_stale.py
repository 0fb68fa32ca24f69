"""A new node must not join another cluster while a join address of its own cluster answers.

Nodes 1 and 2 of 5 are removed, and stay in the join list beside node 3. The machine of node 1 then
runs an unrelated cluster, which with --both also has that of node 2. --control starts none.

With --edited-lists only the new node has the old list.
"""

import sys

from rig import BASE_PORT, IS_CONTROL, Servers, run_scenario, wait_until

REMOVED_NODES, MEMBERS, NEW_NODE = [0, 1], [2, 3, 4], 5
OTHER_NODES = [8, 9] if "--both" in sys.argv else [8]
EDITS_LISTS = "--edited-lists" in sys.argv
STREAMS = ["inbox", "outbox"]


def check_join():
    servers = Servers()
    servers.form_cluster(range(5), "--partitions", "4")
    for node in REMOVED_NODES:
        result = servers.run_command(MEMBERS, "node", "remove", servers.get_address(node))
        assert result.returncode == 0, "node remove failed"
    servers.stop_nodes(REMOVED_NODES)
    if EDITS_LISTS:
        servers.stop_nodes(MEMBERS)
        servers.start_nodes(MEMBERS, join=MEMBERS)
    servers.ports = {node: BASE_PORT + index for index, node in enumerate(OTHER_NODES)}
    if not IS_CONTROL:
        servers.form_cluster(OTHER_NODES, "--partitions", "4")
    assert servers.wait_healthy(MEMBERS[0]), "the cluster is not healthy after the removals"

    servers.start_nodes([NEW_NODE])
    assert wait_until(lambda: servers.get_status(NEW_NODE), 60), "the new node did not start"
    is_ready = wait_until(lambda: servers.call_http(NEW_NODE, "GET", "/ready")[0] == 200, 60)
    assert is_ready, "the new node did not join"
    acknowledged = servers.commit_exchanges(NEW_NODE, "exchange", 10, STREAMS)
    assert acknowledged, "the new node acknowledged no record"
    missing_count = len(acknowledged.items() - servers.read_records(MEMBERS[0], STREAMS).items())
    return missing_count, (
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the new node "
        "acknowledged"
    )


run_scenario(check_join)
