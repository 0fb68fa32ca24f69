"""`status` must say `unavailable` while every node refuses every write.

Four of seven nodes are drained and stopped, but not removed. --control stops only three.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

STREAMS = [f"agent-{index}" for index in range(20)]


def check_status():
    servers = Servers()
    servers.form_cluster(range(7), "--partitions", "7")
    stopped_nodes = range(4 if IS_CONTROL else 3, 7)
    for node in stopped_nodes:
        assert servers.run_command([0], "node", "drain", servers.get_address(node)).returncode == 0
    servers.stop_nodes(stopped_nodes)
    time.sleep(5)
    committed_count = sum(
        len(servers.commit_exchanges(node, "exchange", 10, STREAMS, seconds=3)) // 2
        for node in range(3)
    )
    read_count = sum(
        servers.read_records(node, STREAMS, timeout=3) is not None for node in range(3)
    )
    status = servers.get_status(0)
    log_step("status:", status["summary"])
    return (
        committed_count == 0 and status["state"] != "unavailable",
        f"{committed_count} of 30 exchanges and {read_count} of 3 reads succeeded; state is "
        f"{status['state']}",
    )


run_scenario(check_status)
