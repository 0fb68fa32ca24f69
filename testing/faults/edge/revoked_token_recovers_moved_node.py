"""Checks that a revoked token cannot make a moved node recover the cluster alone.

Node 3 of 3 is stopped, and an admin token is revoked. The node restarts at a new address while the
others are paused, and the token runs `partition recover --lost` there, without and with
--accept-data-loss. --control omits those commands.
"""

import json
import signal

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

MOVED_NODE = 3


def check_report():
    cluster = Cluster(3)
    cluster.enable_secret()
    cluster.form_cluster("--partitions", "4")
    token = cluster.create_token("operator", "--allow", "admin")
    cluster.send_signal(2, signal.SIGTERM)
    assert cluster.run_cli("token", "revoke", "operator", nodes=[0]).returncode == 0
    for node in (0, 1):
        cluster.send_signal(node, signal.SIGSTOP)
    (cluster.root / "data-2").rename(cluster.root / f"data-{MOVED_NODE}")
    cluster.start_nodes(MOVED_NODE)

    def knows_token():
        result = cluster.run_cli("status", "--timeout", "3s", nodes=[MOVED_NODE], token=token)
        return result.returncode == 0 or "whether the token is revoked" in result.stderr

    assert wait_until(knows_token, 30)
    for options in [] if IS_CONTROL else [(), ("--accept-data-loss",)]:
        result = cluster.run_cli(
            *("partition", "recover", "--lost", cluster.get_addresses([0, 1])),
            *("--timeout", "10s", *options),
            nodes=[MOVED_NODE],
            token=token,
            timeout_seconds=20,
        )
        print(result.returncode, result.stdout, result.stderr)
    result = cluster.run_cli("status", "--json", nodes=[MOVED_NODE])
    states = sorted(node["state"] for node in json.loads(result.stdout)["nodes"])
    return states != ["down", "down", "up"], f"the moved node reports the members as {states}"


run_scenario(check_report)
