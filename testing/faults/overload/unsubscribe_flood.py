"""A client with 1,000,000 follows of one remote partition's streams disconnects. No
session may reach its hard limit.

With --control it has 100,000 follows.
"""

import subprocess

from rig import IS_CONTROL, Cluster, run_scenario


def check_unsubscribe_flood():
    cluster = Cluster(java_options="-XX:MaxRAM=6g -XX:ActiveProcessorCount=3").form_cluster()
    status = cluster.get_status()
    leader_id = status["partitions"][0]["leader"]
    gateway_address = next(node["address"] for node in status["nodes"] if node["id"] != leader_id)
    load = cluster.start_java_client(
        "Follows.java",
        1,
        1,
        100_000 if IS_CONTROL else 1_000_000,
        255,
        1,
        stdout=subprocess.PIPE,
        environment={"TANDEM_SERVERS": gateway_address},
    )
    for line in load.stdout:
        print(line, end="", flush=True)
    assert load.wait() == 0, "the client failed"
    reset_count = sum(cluster.get_counters(node).get("session.hard_limit", 0) for node in range(3))
    return reset_count > 0, f"sessions reached their hard limit {reset_count} times"


run_scenario(check_unsubscribe_flood)
