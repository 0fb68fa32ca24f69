"""Checks that a revoked token cannot make a moved node recover the cluster alone.

Node 3 of 3 is stopped, and an admin token is revoked. The node restarts at a new address while the
others are paused, and the token runs `partition recover --lost` there, without and with
--accept-data-loss. A node at a new address waits for its members, so the node then returns to its
old address, where the token tries again. --control omits those commands.
"""

import json
import signal

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

MOVED_NODE = 3
REFUSALS = ("whether the token is revoked", "knows no token yet")


def is_recovery_refused(cluster, node, token):
    """Returns whether the commands fail, and `node` keeps all its members for 8 s."""

    def get_states():
        result = cluster.run_cli("status", "--json", "--timeout", "3s", nodes=[node])
        nodes = json.loads(result.stdout)["nodes"] if result.returncode == 0 else []
        return sorted(each["state"] for each in nodes)

    expected_states = ["joining"] if node == MOVED_NODE else ["down", "down", "up"]
    assert wait_until(lambda: get_states() == expected_states, 30), "the node has not started"
    for options in [] if IS_CONTROL else [(), ("--accept-data-loss",)]:
        result = cluster.run_cli(
            *("partition", "recover", "--lost", cluster.get_addresses([0, 1])),
            *("--timeout", "10s", *options),
            nodes=[node],
            token=token,
            timeout_seconds=20,
        )
        print(result.returncode, result.stdout, result.stderr)
        if result.returncode == 0 or not any(text in result.stderr for text in REFUSALS):
            return False
    if wait_until(lambda: get_states() not in ([], expected_states), 8):
        return False
    return wait_until(lambda: get_states() == expected_states, 30)


def check_report():
    cluster = Cluster(3)
    cluster.enable_secret()
    cluster.form_cluster("--partitions", "4")
    token = cluster.create_token("operator", "--allow", "admin")
    cluster.send_signal(2, signal.SIGTERM)
    assert cluster.run_cli("token", "revoke", "operator", nodes=[0]).returncode == 0
    for node in (0, 1):
        cluster.send_signal(node, signal.SIGSTOP)
    for source, target in ((2, MOVED_NODE), (MOVED_NODE, 2)):
        (cluster.root / f"data-{source}").rename(cluster.root / f"data-{target}")
        cluster.start_nodes(target)
        if not is_recovery_refused(cluster, target, token):
            return True, f"node index {target} has not refused the recovery"
        cluster.send_signal(target, signal.SIGTERM)
    return False, "the node has refused the recovery at both addresses"


run_scenario(check_report)
