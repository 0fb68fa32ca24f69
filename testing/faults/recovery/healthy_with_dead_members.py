"""A cluster that `status` calls healthy without a warning must survive the crash of one node.

Two of three machines die one after the other. Each is replaced by a node at a new address, and the
script waits for `healthy` in between. It then kills one node, which leaves every partition and the
controller a majority, and commits. `rebuild-delay` is 5 s only to shorten the run.

With `--drained`, all settings are the defaults, and each old node is stopped after `node drain` has
finished. `--control` also runs `node remove` for each old node.
"""

import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, Servers, log_step, run_scenario, wait_until

IS_DRAINED = "--drained" in sys.argv
STREAMS = [f"agent-{index}" for index in range(20)]
GATEWAY = 0
COMMIT_TIMEOUT_SECONDS = 20


def get_settled_status(servers, running_nodes):
    """Returns the status once all replicas are voters on `running_nodes`, and otherwise None."""
    status = servers.get_status(GATEWAY)
    addresses = servers.get_addresses(running_nodes).split(",")
    running_ids = {node["id"] for node in status.get("nodes", []) if node["address"] in addresses}
    is_settled = len(running_ids) == len(running_nodes) and all(
        partition["healthy"] and set(partition["replicas"]) == running_ids
        for partition in status["partitions"]
    )
    return status if is_settled else None


def get_steady_status(servers):
    """A replica that lags for a moment must not pass as the report of the risk."""
    for _ in range(20):
        if (status := servers.get_status(GATEWAY))["healthy"]:
            break
        time.sleep(0.5)
    return status


def run_node_command(servers, command, node):
    """Repeats the command, because a drain is refused until the new node has joined."""
    arguments = ["node", command, servers.get_address(node)]
    assert wait_until(lambda: servers.run_command([GATEWAY], *arguments).returncode == 0, 60), (
        f"node {command} failed"
    )


def check_single_crash():
    servers = Servers([] if IS_DRAINED else ["--rebuild-delay", "5s"])
    running_nodes = [0, 1, 2]
    servers.form_cluster(running_nodes, "--partitions", "6")
    for old_node, new_node in ((2, 3), (1, 4)):
        servers.start_nodes([new_node])
        if IS_DRAINED:
            run_node_command(servers, "drain", old_node)
        servers.kill_nodes([old_node])
        running_nodes = [node for node in running_nodes if node != old_node] + [new_node]
        assert wait_until(
            lambda running_nodes=running_nodes: get_settled_status(servers, running_nodes), 90
        ), "no rebuild"
        if IS_CONTROL:
            run_node_command(servers, "remove", old_node)
        servers.wait_healthy(GATEWAY, 30)
        assert len(servers.commit_exchanges(GATEWAY, f"before-{new_node}", 20, STREAMS)) == 40
    status = get_steady_status(servers)
    probe_codes = [servers.call_http(node, "GET", "/rejoined")[0] for node in running_nodes]
    log_step(status["summary"], "warnings:", status["warnings"], "/rejoined:", probe_codes)
    if not status["healthy"] or status["warnings"]:
        assert not IS_CONTROL, f"the control is not healthy: {status['summary']}"
        return False, f"status reports the risk: {status['summary']}"
    servers.kill_nodes([running_nodes[-1]])
    time.sleep(3)
    records = servers.commit_exchanges(GATEWAY, "after", 20, STREAMS, COMMIT_TIMEOUT_SECONDS)
    status = servers.get_status(GATEWAY)
    leader_count = sum(bool(partition["leader"]) for partition in status["partitions"])
    log_step(status["summary"])
    return len(records) < 40, (
        f"the cluster was healthy; after one crash, {leader_count} of {len(status['partitions'])} "
        f"partitions have a leader, and {len(records) // 2} of 20 exchanges committed in "
        f"{COMMIT_TIMEOUT_SECONDS} s"
    )


run_scenario(check_single_crash)
