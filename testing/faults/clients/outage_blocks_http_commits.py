"""HTTP commits that wait for an unavailable partition must not stop those of healthy streams.

Three nodes of 400 MB have one replica per partition, and one is killed. A caller alternates between
keyed batches with one of 100 lines for that node's streams, and batches for a healthy stream.
--threads sends single transactions of 100 KB instead, to a node with four HTTP threads.
--control uses only healthy streams.
"""

import http.client
import itertools
import json
import sys
import time
import uuid

import rig

HAS_THREADS = "--threads" in sys.argv
LINE_COUNT, RECORD_BYTES = (1, 100_000) if HAS_THREADS else (100, 2000)


def commit_batch(streams, timeout_millis):
    """Returns whether each stream's line is committed."""
    lines = [
        {
            "appends": [{"stream": stream, "data": "x" * RECORD_BYTES}],
            "idempotency_key": uuid.uuid4().hex,
        }
        for stream in streams
    ]
    connection = http.client.HTTPConnection("127.0.0.1", rig.FIRST_PORT + 1000, timeout=30)
    connection.request(
        "POST",
        f"/v1/commit?timeout_ms={timeout_millis}",
        "\n".join(map(json.dumps, lines)),
        {"Content-Type": "application/x-ndjson"},
    )
    results = connection.getresponse().read().splitlines()
    return [json.loads(result)["status"] == "committed" for result in results]


def run_outage():
    cluster = rig.Cluster(3, server_options=["--http-threads", "4" if HAS_THREADS else "1"])
    cluster.max_ram = "400m"
    cluster.initialize("--partitions", "6", "--replicas", "1").stop_node(2)
    time.sleep(2)
    streams = [f"inbox-{index}" for index in range(50)]
    healthy = list(itertools.compress(streams, commit_batch(streams, 3000)))
    assert 0 < len(healthy) < len(streams), f"{len(healthy)} streams are healthy"
    others = healthy if rig.IS_CONTROL else sorted(set(streams) - set(healthy))
    outcomes = []
    for stream in itertools.islice(itertools.cycle(others), 300):
        commit_batch([healthy[0]] * (LINE_COUNT - 1) + [stream], 50)
        outcomes.append(all(commit_batch([healthy[0]] * LINE_COUNT, 10_000)))
        time.sleep(0.05)
    failure_count = outcomes[-100:].count(False)
    return failure_count, f"{failure_count} of the last 100 requests for a healthy stream failed"


rig.run_scenario(run_outage)
