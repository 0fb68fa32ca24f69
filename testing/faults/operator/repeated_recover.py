"""`partition recover --lost ADDRESS` must be repeatable after it has timed out.

Two of three nodes are lost. The command runs with growing timeouts until it has retired them, and
then with the default timeout. --control names the nodes by their ids.
"""

import time

from rig import IS_CONTROL, Servers, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(40)]


def has_retired_nodes(servers):
    return any(node["state"] == "replaced" for node in servers.get_status(2).get("nodes", []))


def check_repetition():
    servers = Servers()
    servers.form_cluster([0, 1, 2], "--partitions", "4")
    assert len(servers.commit_exchanges(0, "exchange", 40, STREAMS)) == 80
    servers.kill_nodes([0, 1])
    time.sleep(3)
    lost_nodes = "1,2" if IS_CONTROL else servers.get_addresses([0, 1])
    arguments = ["partition", "recover", "--lost", lost_nodes, "--accept-data-loss"]
    for timeout_ms in (50, 100, 200, 400, 800, 1600, 3200, 6400):
        servers.show_command([2], *arguments, "--timeout", f"{timeout_ms}ms")
        if wait_until(lambda: has_retired_nodes(servers), 1):
            break
    assert has_retired_nodes(servers), "the lost nodes were not retired"
    result = servers.show_command([2], *arguments)
    return (
        result.returncode != 0,
        f"the repeat exited with {result.returncode}: {result.stderr.strip().splitlines()[-1]}",
    )


run_scenario(check_repetition)
