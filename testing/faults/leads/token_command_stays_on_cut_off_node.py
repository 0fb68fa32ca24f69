"""A token's command must leave a node that is cut off, if it was given other servers too.

One node of three is cut off from its peers, but not from clients. `status` and `token list` then
run with an admin token and all three addresses. --control cuts no node off.
"""

import time

import rig

CUT_OFF_NODE = 0
COMMANDS = [("status",), ("token", "list")] * 10


def run_commands():
    cluster = rig.Cluster(3, has_proxies=True).enable_secret()
    cluster.initialize("--partitions", "6")
    token = cluster.create_token("operator", "admin")
    if not rig.IS_CONTROL:
        cluster.proxies.isolated_nodes.add(CUT_OFF_NODE)
    time.sleep(5)
    results = [
        cluster.run_command(*command, "--timeout", "8s", token=token) for command in COMMANDS
    ]
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    return errors, f"{len(errors)} of {len(results)} commands failed: {errors[:1]}"


rig.run_scenario(run_commands)
