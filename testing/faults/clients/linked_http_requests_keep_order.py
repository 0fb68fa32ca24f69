"""HTTP requests that a cursor links, and the lines of one request, keep their order in an outage.

Three nodes of 400 MB have one replica per partition, and one is killed. A caller sends 12 MB for
one of its streams to one node, and every transaction times out. Once the cluster is healthy, the
caller sends the next transaction, and then repeats them all. With --batch, it sends them
as the lines of one request, without a cursor. With --idle, the outage outlasts the timeout of
an idle client. --control sends 5 MB. --strict sends single requests without a cursor.
"""

import http.client
import json
import sys
import time

import rig

IS_BATCH = "--batch" in sys.argv
STEP_COUNT = 25 if rig.IS_CONTROL else 58


def post_transactions(transactions, timeout_millis):
    connection = http.client.HTTPConnection("127.0.0.1", rig.FIRST_PORT + 1000, timeout=60)
    connection.request(
        "POST",
        f"/v1/commit?timeout_ms={timeout_millis}",
        "\n".join(map(json.dumps, transactions)),
        {"Content-Type": "application/x-ndjson" if IS_BATCH else "application/json"},
    )
    return [json.loads(line) for line in connection.getresponse().read().splitlines()]


def commit_steps(stream, indexes, timeout_millis):
    steps = [
        {"appends": [{"stream": stream, "data": "x" * 200_000}], "idempotency_key": str(index)}
        for index in indexes
    ]
    if IS_BATCH:
        return post_transactions(steps, timeout_millis)
    for index, step in zip(indexes, steps, strict=True):
        cursor = {"stream": stream, "name": "step", "expect": index, "set": index + 1}
        step["cursors"] = [] if "--strict" in sys.argv else [cursor]
    return [post_transactions([step], timeout_millis)[0] for step in steps]


def can_commit(stream, key, timeout_millis):
    """Another caller of the same sender sets a cursor, which takes no offset."""
    probe = {"cursors": [{"stream": stream, "name": "probe", "set": 1}], "idempotency_key": key}
    return "error" not in post_transactions([probe], timeout_millis)[0]


def run_outage():
    cluster = rig.Cluster(3, server_options=["--http-threads", "1"])
    cluster.max_ram = "400m"
    cluster.initialize("--partitions", "6", "--replicas", "1").stop_node(2)
    time.sleep(2)
    streams = (f"inbox-{index}" for index in range(50))
    stream = next(name for name in streams if not can_commit(name, "before", 1500))
    results = commit_steps(stream, range(STEP_COUNT), 1)
    assert all(result["retryable"] for result in results), results
    time.sleep(25 if "--idle" in sys.argv else 7)
    cluster.start_node(2)
    assert cluster.wait_until_healthy(), "the cluster is not healthy"
    if not can_commit(stream, "after", 30_000):
        return True, "the timed-out requests stopped another caller of their sender"
    if not IS_BATCH:
        print("the next transaction:", commit_steps(stream, [STEP_COUNT], 30_000))
    results = commit_steps(stream, range(STEP_COUNT + 1), 30_000)
    wrong_count = sum(result.get("offsets") != [index] for index, result in enumerate(results))
    dropped_count = sum(result.get("duplicate") is False for result in results[:-1])
    assert wrong_count or dropped_count or rig.IS_CONTROL, "the node dropped no transaction"
    return wrong_count, (
        f"{wrong_count} of {len(results)} transactions are missing or out of order;"
        f" the node had dropped {dropped_count}"
    )


rig.run_scenario(run_outage)
