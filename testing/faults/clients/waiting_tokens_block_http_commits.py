"""HTTP commits of many tokens that wait for an unavailable partition must not stop other tokens.

Three nodes of 400 MB have one replica per partition, and one is killed. Each of 32 tokens sends
commits for that node's stream on 8 connections, with the default timeout. Another token then
commits to a healthy stream. --control sends all commits to the healthy stream.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

TOKEN_COUNT = 32
CONNECTIONS_PER_TOKEN = 8


def commit_record(cluster: rig.Cluster, stream: str, token: str | None, query: str = "") -> int:
    """Returns the HTTP status."""
    transaction = {"appends": [{"stream": stream, "data": "x"}]}
    return cluster.call_http(0, f"/v1/commit{query}", transaction, token, timeout=40)[0]


def run_outage() -> tuple[int, str]:
    cluster = rig.Cluster(3).enable_secret()
    cluster.max_ram = "400m"
    cluster.initialize("--partitions", "6", "--replicas", "1")
    with ThreadPoolExecutor(3) as executor:
        names = [f"agent-{index}" for index in range(TOKEN_COUNT + 1)]
        *tokens, other_token = executor.map(
            lambda name: cluster.create_token(name, "append,sender:"), names
        )
    cluster.stop_node(2)
    time.sleep(2)
    streams = {
        commit_record(cluster, f"inbox-{index}", None, "?timeout_ms=1000") == 200: f"inbox-{index}"
        for index in range(20)
    }
    with ThreadPoolExecutor(TOKEN_COUNT * CONNECTIONS_PER_TOKEN) as executor:
        for token in tokens * CONNECTIONS_PER_TOKEN:
            executor.submit(commit_record, cluster, streams[rig.IS_CONTROL], token)
        time.sleep(5)
        waiting_statuses = [commit_record(cluster, streams[True], other_token) for _ in range(10)]
    # Every waiting request has timed out now.
    later_statuses = [commit_record(cluster, streams[True], other_token) for _ in range(10)]
    return (waiting_statuses + later_statuses).count(200) < 20, (
        f"statuses for a healthy stream: {waiting_statuses} beside the waiting commits, and "
        f"{later_statuses} after their timeout"
    )


rig.run_scenario(run_outage)
