"""`status` must warn if the loss of one zone stops all writes, and say `unavailable` once it has.

Five nodes are in the zones a, b, c, a and a, and zone a is killed. --control has the zones a, b, c,
a and b.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

ZONES = "abcab" if IS_CONTROL else "abcaa"
STREAMS = [f"agent-{index}" for index in range(100)]


def check_warnings():
    servers = Servers()
    for node, zone in enumerate(ZONES):
        servers.start_nodes([node], options=["--zone", zone])
    servers.form_cluster(range(len(ZONES)))
    time.sleep(3)
    assert servers.wait_healthy(1)
    warnings = servers.get_status(1)["warnings"]
    servers.kill_nodes([node for node, zone in enumerate(ZONES) if zone == "a"])
    time.sleep(5)
    committed_count = len(servers.commit_exchanges(1, "exchange", 100, STREAMS, seconds=10)) // 2
    status = servers.get_status(1)
    log_step("status:", status["summary"])
    return (
        committed_count < 100 and (not warnings or status["state"] != "unavailable"),
        f"warnings were {warnings}; without zone a, {committed_count} of 100 exchanges "
        f"committed, and state is {status['state']}",
    )


run_scenario(check_warnings)
