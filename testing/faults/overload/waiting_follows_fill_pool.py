"""Follows that wait for an unavailable partition must not stop requests for healthy streams.

Three nodes of 400 MB have one replica per partition, and one is killed. A client opens 150,000
follows of that node's streams. Callers then commit to a healthy stream and read it.
--control follows the streams of a healthy partition.
"""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

FOLLOW_COUNT = 150_000
PARTITION_COUNT = 3
CALLER_COUNT = 8
REQUEST_COUNT = 80


def commit_batch(cluster: Cluster, stream: str, line_count: int, timeout_millis: int) -> bool:
    line = json.dumps({"appends": [{"stream": stream, "data": "x" * 1000}]}) + "\n"
    path, headers = (
        f"/v1/commit?timeout_ms={timeout_millis}",
        {"Content-Type": "application/x-ndjson"},
    )
    text = cluster.send_http(0, "POST", path, line * line_count, headers, 40)[1]
    return text.count('"committed"') == line_count


def commit_and_read(cluster: Cluster, stream: str) -> bool:
    path = f"/v1/read?stream={stream}&from=last:100"
    return (
        commit_batch(cluster, stream, 100, 30_000)
        and cluster.send_http(0, "GET", path, timeout_seconds=40)[1].count('"offset"') == 100
    )


def get_pool_bytes(cluster: Cluster) -> int:
    text = cluster.send_http(0, "GET", "/metrics")[1]
    return int(float(re.search(r"^tandem_memory_pool_used_bytes (\S+)", text, re.M)[1]))


def check_waiting_follows() -> tuple[int, str]:
    cluster = Cluster(java_options="-XX:MaxRAM=400m")
    cluster.form_cluster("--partitions", str(PARTITION_COUNT), "--replicas", "1")
    cluster.kill_nodes(2)
    time.sleep(2)
    streams = {commit_batch(cluster, f"s-{index}", 1, 1000): f"s-{index}" for index in range(20)}
    arguments = (FOLLOW_COUNT, PARTITION_COUNT, streams[IS_CONTROL])
    follower = cluster.start_java_client("WaitingFollows.java", *arguments)
    assert wait_until(lambda: get_pool_bytes(cluster) > 24 << 20, 90), "the follows have not come"
    time.sleep(10)
    pool_bytes = get_pool_bytes(cluster)
    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        results = executor.map(
            lambda _: commit_and_read(cluster, streams[True]), range(REQUEST_COUNT)
        )
        failure_count = list(results).count(False)
    assert follower.poll() is None, "the follower has exited"
    return failure_count, (
        f"{failure_count} of {REQUEST_COUNT} requests for a healthy stream failed; the pool had "
        f"{pool_bytes >> 20} MiB; {cluster.get_counters(0).get('follow.refused', 0)} refusals"
    )


run_scenario(check_waiting_follows)
