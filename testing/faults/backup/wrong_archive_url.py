"""A node with a wrong archive-url must keep its records.

One of three nodes starts with a mistyped directory in archive-url, and leads a partition. Once
records have been archived, the operator corrects the setting, restarts that node and removes the
mistyped directory. Every record must then be readable. --control gives all nodes the right URL.

With --replace-disks, the other two nodes' disks are then replaced one after the other, each while
the cluster is healthy, and the records are read with the node that had the wrong URL stopped.
"""

import json
import os
import shutil
import sys
import time

from backup_rig import IS_CONTROL, ROOT, Cluster, list_objects, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(12)]
REPLACES_DISKS = "--replace-disks" in sys.argv
# A replaced disk gets a snapshot only if the leader has released the start of its log.
RECORDS_PER_STREAM, RECORD_BYTES = (60, 200_000) if REPLACES_DISKS else (20, 100)
ARCHIVE, MISTYPED_ARCHIVE = ROOT / "archive", ROOT / "archvie"


def count_unreadable_streams(cluster, node):
    bodies = [cluster.send_http(node, f"/v1/read?stream={stream}", timeout=4) for stream in STREAMS]
    log_step(
        "partitions:",
        [(each["id"], each["leader"]) for each in cluster.get_status(node)["partitions"]],
    )
    log_step(
        "unreadable:", [stream for stream, body in zip(STREAMS, bodies, strict=False) if not body]
    )
    return sum(len((body or "").splitlines()) != RECORDS_PER_STREAM for body in bodies)


def check_records():
    cluster = Cluster("cluster", 12000)
    cluster.node_options = {node: ["--archive-url", ARCHIVE] for node in range(3)}
    if not IS_CONTROL:
        cluster.node_options[0] = ["--archive-url", MISTYPED_ARCHIVE]
    cluster.form_cluster(partition_count=3)
    cluster.commit_transactions(
        {"appends": [{"stream": stream, "data": os.urandom(RECORD_BYTES).hex()}]}
        for _ in range(RECORDS_PER_STREAM)
        for stream in STREAMS
    )
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "5s")
    assert wait_until(lambda: len(list_objects(ARCHIVE)) >= 2, 100), "nothing was archived"
    time.sleep(40)  # Each replica has had a checkpoint since the uploads.
    log_step("objects under the mistyped URL:", len(list_objects(MISTYPED_ARCHIVE)))
    log_step("objects that node 0 has indexed:", cluster.get_counter("archive.object_indexed", [0]))
    log_step("warnings:", json.dumps(cluster.get_status()["warnings"]))

    cluster.stop_nodes(0)
    cluster.node_options[0] = ["--archive-url", ARCHIVE]
    shutil.rmtree(MISTYPED_ARCHIVE, ignore_errors=True)
    cluster.start_nodes(0)
    assert cluster.wait_healthy(), "the cluster is not healthy after the restart"
    time.sleep(5)
    if REPLACES_DISKS:
        for node in (1, 2):
            cluster.stop_nodes(node)
            shutil.rmtree(cluster.get_data_directory(node))
            cluster.start_nodes(node)
            time.sleep(10)
            assert cluster.wait_healthy(), f"node {node} was not rebuilt"
        cluster.stop_nodes(0)
        time.sleep(3)
    unreadable_count = count_unreadable_streams(cluster, 1)
    log_step("status:", cluster.get_status(1).get("summary"))
    return unreadable_count > 0, f"{unreadable_count} of {len(STREAMS)} streams cannot be read"


run_scenario(check_records)
