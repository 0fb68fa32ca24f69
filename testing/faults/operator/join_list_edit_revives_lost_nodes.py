"""Nodes that were declared lost must not serve after an edit of the only survivor's join list.

Two of three nodes are lost, and the third is recovered. It restarts with the same disk and address,
and with its two replacements in --join, before those start. The lost nodes then return unchanged.
--control restarts the survivor with its earlier join list.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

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
    servers.stop_nodes([0])
    servers.start_nodes([0], join=[0, *LOST_NODES] if IS_CONTROL else CURRENT_NODES)
    assert wait_until(lambda: servers.get_status(0), 30), "the survivor did not start"
    time.sleep(2)
    servers.start_nodes([3, 4], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the recovered cluster is not healthy"

    servers.start_nodes(LOST_NODES)
    assert wait_until(lambda: all(map(servers.get_status, LOST_NODES)), 30), "no lost node started"
    acknowledged, deadline = {}, time.monotonic() + 8
    while time.monotonic() < deadline:
        acknowledged |= servers.commit_exchanges(1, f"returned-{len(acknowledged)}", 1, STREAMS, 2)
        time.sleep(0.05)
    log_step("the survivor created an incarnation:", "creating incarnation" in servers.read_log(0))
    log_step("status of a lost node:", servers.get_status(1).get("summary"))
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"the lost nodes acknowledged {lost_count} records that the cluster lacks"


run_scenario(check_return)
