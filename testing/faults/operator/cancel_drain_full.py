"""Writes must resume when a drain that has filled the other nodes' disks is cancelled.

Four nodes use about 80% of the space above their reserves. One is drained, and the drain is
cancelled. --control sets no quota.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = range(4)
STREAMS = [f"agent-{index}" for index in range(1000)]


def check_cancel():
    servers = Servers(
        [] if IS_CONTROL else ["--max-log-size", "700MiB", "--disk-reserve", "256MiB"]
    )
    servers.form_cluster(NODES)

    def log_nodes():
        log_step(
            "(replicas, disk, MiB):",
            [
                (node["replica_count"], node["disk"], node["log_bytes"] >> 20)
                for node in servers.get_status(0)["nodes"]
            ],
        )

    for batch in range(110):
        assert (
            len(
                servers.commit_exchanges(
                    0, f"fill{batch}", 100, STREAMS[batch % 10 :: 10], padding=20_000
                )
            )
            == 200
        ), "a disk is already full"
    log_nodes()
    log_step(
        "drain exit code:", servers.run_command(NODES, "node", "drain", "4", timeout=30).returncode
    )
    log_nodes()
    assert servers.run_command(NODES, "node", "drain", "4", "--cancel").returncode == 0
    deadline, committed_count = time.monotonic() + 80, 0
    while committed_count < 100 and time.monotonic() < deadline:
        committed_count = len(servers.commit_exchanges(0, "after", 100, STREAMS, seconds=5)) // 2
    log_nodes()
    return (
        committed_count < 100,
        f"after the cancellation, {committed_count} of 100 exchanges committed; state is "
        f"{servers.get_status(0)['state']}",
    )


run_scenario(check_cancel)
