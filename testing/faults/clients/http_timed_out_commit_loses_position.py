"""A keyed HTTP commit whose only error was TIMEOUT must keep its position in the sender's order.

Three nodes of 400 MB have one replica per partition, and one is killed. A caller sends 15 MB for
one of its streams to one node, and each request gets 504. Once the cluster is healthy, the caller
commits one more transaction, and then repeats every request. --control sends 5 MB.
"""

import http.client
import json
import time

import rig

REQUEST_COUNT = 25 if rig.IS_CONTROL else 75


def commit_record(stream, key, byte_count, timeout_millis):
    transaction = {
        "appends": [{"stream": stream, "data": "x" * byte_count}],
        "idempotency_key": key,
    }
    connection = http.client.HTTPConnection("127.0.0.1", rig.FIRST_PORT + 1000, timeout=60)
    connection.request(
        "POST",
        f"/v1/commit?timeout_ms={timeout_millis}",
        json.dumps(transaction),
        {"Content-Type": "application/json"},
    )
    return json.loads(connection.getresponse().read())


def commit_all(stream, timeout_millis):
    return [
        commit_record(stream, f"key-{index}", 200_000, timeout_millis)
        for index in range(REQUEST_COUNT)
    ]


def run_outage():
    cluster = rig.Cluster(3, server_options=["--http-threads", "1"])
    cluster.max_ram = "400m"
    cluster.initialize("--partitions", "6", "--replicas", "1").stop_node(2)
    time.sleep(2)
    streams = (f"inbox-{index}" for index in range(50))
    stream = next(name for name in streams if "error" in commit_record(name, "probe", 1, 1500))
    errors = {result.get("error") for result in commit_all(stream, 1)}
    assert errors == {"TIMEOUT"}, errors
    time.sleep(7)
    cluster.start_node(2)
    assert cluster.wait_until_healthy(), "the cluster is not healthy"
    last_offset = commit_record(stream, "last", 1, 30_000)["offsets"][0]
    late_count = sum(result["offsets"][0] > last_offset for result in commit_all(stream, 30_000))
    return late_count, (
        f"{late_count} of {REQUEST_COUNT} requests with no error but TIMEOUT were stored"
        " after a later one of their sender"
    )


rig.run_scenario(run_outage)
