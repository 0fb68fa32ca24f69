"""Nodes that were upgraded one at a time must form one healthy cluster once all are upgraded.

OLD_RELEASE names a built checkout of 8fe76806. Its five nodes move to new addresses, with two of
them in the join list. They are then upgraded in turn, so the two releases run together for a while.
Meanwhile `status` must name that cause. --control stops all nodes before the first is upgraded.
"""

import os
import time

import rig
from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = range(5)
JOIN_NODES = [0, 1]


def check_upgrade():
    current_launcher, rig.TANDEM = rig.TANDEM, os.environ["OLD_RELEASE"] + "/bin/tandem"
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "5")
    servers.cluster_ids = dict.fromkeys(NODES)  # The move changes the id, and no node needs it.
    servers.stop_nodes(NODES)
    servers.ports = {node: BASE_PORT + 20 + node for node in NODES}
    servers.start_nodes(NODES, join=JOIN_NODES)
    assert servers.wait_healthy(0, 90), "the moved cluster is not healthy"

    rig.TANDEM = current_launcher
    servers.stop_nodes(NODES if IS_CONTROL else ())
    summaries = []
    for node in NODES:
        servers.stop_nodes([node])
        servers.start_nodes([node], join=JOIN_NODES)
        assert wait_until(lambda node=node: servers.get_status(node), 60), "a node has no status"
        time.sleep(5)
        summaries.append(servers.get_status(node).get("summary"))
        log_step(f"node index {node}:", summaries[-1])
    is_healthy = bool(servers.wait_healthy(0))
    return not is_healthy or not (IS_CONTROL or "upgrade" in summaries[0]), (
        f"healthy after the upgrade: {is_healthy}; the first upgraded node said: {summaries[0]}"
    )


run_scenario(check_upgrade)
