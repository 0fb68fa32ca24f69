"""Nodes that were declared lost must stop serving if their join list leads to the survivors.

Two of three nodes are lost, the third is recovered, and two new nodes join. The survivor's disk is
then replaced, or with --move its address changes. The lost nodes return with the current join list.
--control leaves the survivor as it is.
"""

import sys
import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario

LOST_NODES = [1, 2]
CURRENT_NODES = [0, 3, 4]
STREAMS = [f"agent-{index}" for index in range(20)]


def check_return():
    servers = Servers()
    servers.form_cluster([0, *LOST_NODES], "--partitions", "6")
    assert servers.commit_exchanges(0, "before-loss", 20, STREAMS)
    servers.kill_nodes(LOST_NODES)
    arguments = ["--lost", servers.get_addresses(LOST_NODES), "--accept-data-loss"]
    assert servers.run_command([0], "partition", "recover", *arguments).returncode == 0
    servers.start_nodes([3, 4], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the recovered cluster is not healthy"

    servers.stop_nodes([0])
    if "--move" in sys.argv and not IS_CONTROL:
        servers.ports[0] = BASE_PORT + 20
    elif not IS_CONTROL:
        servers.delete_data([0])
    servers.start_nodes([0], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the cluster is not healthy after the survivor's restart"

    servers.start_nodes(LOST_NODES, join=CURRENT_NODES)
    acknowledged, deadline = {}, time.monotonic() + 15
    while time.monotonic() < deadline:
        acknowledged |= servers.commit_exchanges(1, f"returned-{len(acknowledged)}", 1, STREAMS, 2)
        time.sleep(0.05)
    for node in (0, 1):
        log_step(f"node {node}:", servers.get_status(node).get("summary"))
    log_step("/ready of a lost node:", servers.call_http(1, "GET", "/ready")[0])
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"the lost nodes acknowledged {lost_count} records that the cluster lacks"


run_scenario(check_return)
