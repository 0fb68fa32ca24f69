"""`node drain --cancel` must not stop a healthy cluster.

Four of seven nodes are drained and stopped. Their drains are then cancelled before they are started
again. Either a command must be refused, or commits must go on. --control cancels no drain.
"""

import time

from signals_rig import IS_CONTROL, Servers, log_step, run_scenario

DRAINED_NODES = [3, 4, 5, 6]


def check_cancellation():
    servers = Servers()
    servers.form_cluster(range(7))
    for node in DRAINED_NODES:
        assert servers.run_command([0], "node", "drain", servers.get_address(node)).returncode == 0
    servers.stop_nodes(DRAINED_NODES)
    assert servers.wait_healthy(0)
    time.sleep(3)
    for node in [] if IS_CONTROL else DRAINED_NODES:
        servers.show_command(
            [0], "node", "drain", "--cancel", servers.get_address(node), timeout=10
        )
    time.sleep(3)
    count = servers.count_writable_streams(0)
    log_step("status:", servers.get_status(0).get("summary"))
    return count < 100, f"{count} of 100 streams accept writes"


run_scenario(check_cancellation)
