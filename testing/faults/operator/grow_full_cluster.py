"""Adding a node must free the nearly full disks of a cluster.

Writes fill the log quotas of three nodes. A fourth node then takes a quarter of their replicas.
--control sets no quota.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(100)]


def check_growth():
    servers = Servers(
        [] if IS_CONTROL else ["--max-log-size", "700MiB", "--disk-reserve", "256MiB"]
    )
    servers.form_cluster(range(3))

    def describe_nodes():
        return [
            (node["replica_count"], node["disk"], node["log_bytes"] >> 20)
            for node in servers.get_status(0).get("nodes", [])
        ]

    for batch in range(130):
        if (
            len(
                servers.commit_exchanges(0, f"fill{batch}", 100, STREAMS, seconds=8, padding=20_000)
            )
            < 200
        ):
            break
    log_step("(replicas, disk, MiB):", describe_nodes())
    assert IS_CONTROL or "nearly_full" in str(describe_nodes()), "no disk is nearly full"
    servers.start_nodes([3])
    assert wait_until(lambda: [node[0] for node in describe_nodes()] == [36] * 4, 60), (
        "the moves did not finish"
    )
    deadline, committed_count = time.monotonic() + 90, 0
    while committed_count < 100 and time.monotonic() < deadline:
        committed_count = len(servers.commit_exchanges(0, "after", 100, STREAMS, seconds=5)) // 2
    log_step("(replicas, disk, MiB):", describe_nodes())
    return committed_count < 100, f"after the moves, {committed_count} of 100 exchanges committed"


run_scenario(check_growth)
