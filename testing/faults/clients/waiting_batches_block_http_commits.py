"""HTTP batches that wait for an unavailable partition must not stop commits of healthy streams.

Three nodes of 400 MB have one replica per partition, and one is killed. A caller sends batches of
200 KB with the default timeout and one of 100 lines for that node's streams, and closes each
connection after 0.1 s. It then commits to a healthy stream. --control uses only healthy streams.
With --small-lines, a batch has 1,000 lines with records of 20 bytes.
"""

import contextlib
import http.client
import json
import sys
import time
import uuid

import rig

LINE_COUNT, RECORD_BYTES = (1000, 20) if "--small-lines" in sys.argv else (100, 2000)


def commit_batch(streams, query="", socket_timeout=30):
    """Returns whether each stream's line is committed."""
    lines = [
        {
            "appends": [{"stream": stream, "data": "x" * RECORD_BYTES}],
            "idempotency_key": uuid.uuid4().hex,
        }
        for stream in streams
    ]
    body = "\n".join(map(json.dumps, lines))
    connection = http.client.HTTPConnection("127.0.0.1", rig.FIRST_PORT + 1000, socket_timeout)
    with contextlib.closing(connection):
        headers = {"Content-Type": "application/x-ndjson"}
        connection.request("POST", f"/v1/commit{query}", body, headers)
        results = connection.getresponse().read().splitlines()
    return [json.loads(result)["status"] == "committed" for result in results]


def run_outage():
    cluster = rig.Cluster(3)
    cluster.max_ram = "400m"
    cluster.initialize("--partitions", "6", "--replicas", "1").stop_node(2)
    time.sleep(2)
    streams = [f"inbox-{index}" for index in range(50)]
    is_healthy = commit_batch(streams, "?timeout_ms=3000")
    healthy = streams[is_healthy.index(True)]
    other = streams[is_healthy.index(rig.IS_CONTROL)]
    for _ in range(150):
        with contextlib.suppress(TimeoutError):
            commit_batch([healthy] * (LINE_COUNT - 1) + [other], socket_timeout=0.1)
    failure_count = 0
    for _ in range(10):
        time.sleep(0.5)
        failure_count += not all(commit_batch([healthy] * 2 * LINE_COUNT))
    return failure_count, f"{failure_count} of 10 requests for a healthy stream failed"


rig.run_scenario(run_outage)
