"""A reboot after a recovery of "disks from different times" must not stop partitions again.

Three of four nodes are restored from a backup that precedes two reboots of all machines. After
`partition recover` and more commits, all machines reboot. --control omits the first two reboots.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2, 3]
STREAMS = [f"agent-{index}" for index in range(60)]


def check_reboot() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "4")
    servers.stop_nodes(NODES)
    for node in NODES[1:]:
        servers.copy_data(node, node + 10)
    for _ in range(2):
        if not IS_CONTROL:
            servers.clear_continuity(NODES)
        servers.start_nodes(NODES)
        assert servers.wait_healthy(0)
        assert servers.commit_exchanges(0, "before", 60, STREAMS)
        servers.kill_nodes(NODES)
    for node in NODES[1:]:
        servers.copy_data(node + 10, node)
    servers.clear_continuity(NODES)
    # The partition without a replica on node 4 passes its verification, and is not recovered.
    servers.start_nodes(NODES[:3])
    assert wait_until(lambda: all(map(servers.get_status, NODES[:3])), 40)
    time.sleep(6)
    servers.start_nodes(NODES[3:])
    assert wait_until(lambda: "different times" in str(servers.get_status(0)), 25)
    servers.show_command(NODES, "partition", "recover", "--accept-data-loss")
    assert servers.wait_healthy(0, 20)
    assert servers.commit_exchanges(0, "after", 60, STREAMS)
    servers.kill_nodes(NODES)
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES)
    is_healthy = bool(servers.wait_healthy(0, 25))
    log_step(servers.get_status(0).get("summary"))
    return not is_healthy, f"healthy after the reboot: {is_healthy}"


run_scenario(check_reboot)
