"""Nodes that were declared lost must stop serving if their join list leads to the survivors.

Two of three nodes are lost, the third is recovered, and two new nodes join. The survivor's disk is
then replaced, or with --move its address changes. The lost nodes return with the current join list.
--control leaves the survivor as it is.

--members-stopped keeps the survivor's disk, and stops all members while the lost nodes run.
--move-before-recovery keeps that disk too, and changes the survivor's address before `recover`.
--old-join-list starts the lost nodes with the join list that they had before the loss.
"""

import sys
import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

LOST_NODES = [1, 2]
CURRENT_NODES = [0, 3, 4]
STREAMS = [f"agent-{index}" for index in range(20)]
STOPPED_MEMBERS = CURRENT_NODES if "--members-stopped" in sys.argv and not IS_CONTROL else []
MOVES_BEFORE_RECOVERY = "--move-before-recovery" in sys.argv and not IS_CONTROL


def check_return():
    servers = Servers()
    servers.form_cluster([0, *LOST_NODES], "--partitions", "6")
    assert servers.commit_exchanges(0, "before-loss", 20, STREAMS)
    old_join_list = servers.get_addresses([0, *LOST_NODES])
    servers.kill_nodes(LOST_NODES)
    if MOVES_BEFORE_RECOVERY:
        servers.stop_nodes([0])
        servers.ports[0] = BASE_PORT + 20
        servers.start_nodes([0], join=[0])
        assert wait_until(lambda: servers.get_status(0), 40), "the moved survivor has no status"
    arguments = ["--lost", servers.get_addresses(LOST_NODES), "--accept-data-loss"]
    assert wait_until(
        lambda: servers.show_command([0], "partition", "recover", *arguments).returncode == 0,
        30 if MOVES_BEFORE_RECOVERY else 0,
    )
    servers.start_nodes([3, 4], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the recovered cluster is not healthy"

    servers.stop_nodes([0])
    if "--move" in sys.argv and not IS_CONTROL:
        servers.ports[0] = BASE_PORT + 20
    elif not (IS_CONTROL or STOPPED_MEMBERS or MOVES_BEFORE_RECOVERY):
        servers.delete_data([0])
    servers.start_nodes([0], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the cluster is not healthy after the survivor's restart"

    servers.stop_nodes(STOPPED_MEMBERS)
    if "--old-join-list" in sys.argv:
        servers.start_nodes(LOST_NODES, join=(), options=["--join", old_join_list])
    else:
        servers.start_nodes(LOST_NODES, join=CURRENT_NODES)
    acknowledged, deadline = {}, time.monotonic() + 15
    while time.monotonic() < deadline:
        acknowledged |= servers.commit_exchanges(1, f"returned-{len(acknowledged)}", 1, STREAMS, 2)
        time.sleep(0.05)
    for node in (0, 1):
        log_step(f"node {node}:", servers.get_status(node).get("summary"))
    log_step("/ready of a lost node:", servers.call_http(1, "GET", "/ready")[0])
    if STOPPED_MEMBERS:
        servers.start_nodes(STOPPED_MEMBERS, join=CURRENT_NODES)
        assert servers.wait_healthy(0), "the cluster is not healthy after the members' restart"
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"the lost nodes acknowledged {lost_count} records that the cluster lacks"


run_scenario(check_return)
