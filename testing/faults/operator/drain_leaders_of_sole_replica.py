"""`node drain --leaders-only` must end for a node that has a partition's only replica.

It must be refused without an effect, or move every leader. --control uses three replicas.
"""

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]


def check_drain() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6", "--replicas", "3" if IS_CONTROL else "1")
    result = servers.show_command(NODES, "node", "drain", "2", "--leaders-only", timeout=40)
    status = servers.get_status(0)
    log_step(status["summary"])
    state = next(node["state"] for node in status["nodes"] if node["id"] == 2)
    leader_count = sum(partition["leader"] == 2 for partition in status["partitions"])
    is_refused = "only replica" in result.stderr and state == "up"
    is_drained = result.returncode == 0 and leader_count == 0
    return not (is_drained or (is_refused and not IS_CONTROL)), (
        f"exit code {result.returncode}; the node is {state} and leads {leader_count} partitions"
    )


run_scenario(check_drain)
