"""A drain must finish beside a member that has long been down, or `status` must say why it waits.

One of six nodes is killed, and its replicas are rebuilt. Another node is then drained. With
--four-nodes no node can take its replicas. With --five-nodes the killed node keeps its seat in the
controller. --control removes the killed node first.
"""

import sys

from rig import IS_CONTROL, Servers, run_scenario, wait_until

NODE_COUNT = 4 if "--four-nodes" in sys.argv else 5 if "--five-nodes" in sys.argv else 6
DOWN_NODE, DRAINED_NODE = 3, 2


def is_rebuilt(status):
    groups = status.get("partitions", [{}]) if NODE_COUNT == 5 else [status]
    return all(group.get("healthy") for group in groups)


def check_drain():
    servers = Servers(["--rebuild-delay", "20s"])
    servers.form_cluster(range(NODE_COUNT), "--partitions", "6")
    servers.kill_nodes([DOWN_NODE])
    assert wait_until(lambda: not servers.get_status(0).get("healthy", True), 20)
    assert wait_until(lambda: is_rebuilt(servers.get_status(0)), 90), "no complete rebuild"
    if IS_CONTROL:
        servers.show_command([0], "node", "remove", servers.get_address(DOWN_NODE))
    command = ["node", "drain", servers.get_address(DRAINED_NODE)]
    exit_code = servers.show_command([0], *command, timeout=40).returncode
    summary = servers.get_status(0)["summary"]
    if NODE_COUNT == 4 and "add a node" in summary:
        servers.start_nodes([NODE_COUNT])
        exit_code = servers.show_command([0], *command).returncode
    return exit_code == 124, f"the drain has the exit code {exit_code}; status said: {summary}"


run_scenario(check_drain)
