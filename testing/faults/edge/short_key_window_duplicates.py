"""A node with a shorter key-window than the others must not admit a repeated key.

Node 2 restarts with a key window of 2 s, and leads a third of the partitions. Each key is repeated
after 8 s. The windows are then changed by command. --control leaves the setting out.
"""

import json
import signal
import time

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

KEY_COUNT = 30


def count_duplicates(cluster):
    duplicate_count = 0
    for index in range(KEY_COUNT):
        body = {"idempotency_key": "key", "appends": [{"stream": f"agent-{index}", "data": "x"}]}
        status, results = cluster.request_json(0, "POST", "/v1/commit", body)
        assert status == 200, results
        duplicate_count += bool(results[0].get("duplicate"))
    return duplicate_count


def get_status(cluster):
    return cluster.request_json(0, "GET", "/v1/status")[1][0]


def run():
    cluster = Cluster().form_cluster("--partitions", "6")
    cluster.send_signal(2, signal.SIGTERM)
    cluster.node_options[2] = [] if IS_CONTROL else ["--key-window", "2s"]
    cluster.start_nodes(2)
    assert wait_until(
        lambda: all(node["leader_count"] for node in get_status(cluster)["nodes"]), 60
    ), "the restarted node leads nothing"
    assert count_duplicates(cluster) == 0
    time.sleep(8)
    if (duplicate_count := count_duplicates(cluster)) < KEY_COUNT:
        return True, f"{KEY_COUNT - duplicate_count} of {KEY_COUNT} keys committed twice"
    warnings = get_status(cluster)["warnings"]
    if any("tandem cluster windows" in warning for warning in warnings) == IS_CONTROL:
        return True, f"status has the warnings {warnings}"
    result = cluster.run_cli("cluster", "windows", "--key-window", "2s", "--json")
    assert json.loads(result.stdout)["key_window_ms"] == 2000, result
    duplicate_count = count_duplicates(cluster)
    return duplicate_count > 0, f"no key committed twice; {duplicate_count} outlived a change to 2s"


run_scenario(run)
