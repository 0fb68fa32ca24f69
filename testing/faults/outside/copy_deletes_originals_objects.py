"""A copy with the cluster's id must delete no archived object of its stopped original.

A node archives some records and stops. A copy of its directory is confirmed with the same id,
deletes the streams, and runs until its sweeps could have deleted their object. The original then
starts again, and must have every record. It takes 7 minutes. `erase-deadline` is 8 s instead of
24 h.

--snapshot makes the copy as a snapshot of the volume on another machine with the same address, and
runs no command on it. That is expected to fail, because it has the inputs of a reboot. With
--continued, the original runs on for a sweep after the snapshot, and the copy must notice that.
"""

import os
import shutil
import sys
import time

from outside_rig import (
    ROOT,
    Cluster,
    create_appends,
    list_objects,
    log_step,
    read_stream,
    restore_directory,
    run_scenario,
    wait_until,
    wait_until_indexed,
)

STREAMS = [f"agent-{index}" for index in range(20)]
ARCHIVE = ROOT / "archive"
SWEEP_SECONDS = 60


def continue_original(cluster):
    """Leaves the later state in ROOT/original, and the snapshot in the data directory."""
    directory = cluster.get_data_directory(0)
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    cluster.commit_transactions(create_appends(["later"]))
    time.sleep(SWEEP_SECONDS + 15)
    cluster.stop_nodes(0)
    shutil.copytree(directory, ROOT / "continued")
    restore_directory(ROOT / "original", directory, is_snapshot=True)
    shutil.rmtree(ROOT / "original")
    shutil.move(ROOT / "continued", ROOT / "original")


def check_records_survive():
    options = ["--archive-url", ARCHIVE, "--erase-deadline", "8s"]
    cluster = Cluster("cluster", 12000, size=1, options=options).form_cluster(1)
    cluster.commit_transactions(create_appends(STREAMS))
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    cluster.stop_nodes(0)
    directory = cluster.get_data_directory(0)
    confirmation = ["disk", "set-cluster", "--data-dir", directory, "--cluster-id"]
    shutil.copytree(directory, ROOT / "original")

    if "--continued" in sys.argv:
        continue_original(cluster)
    if "--snapshot" in sys.argv:
        shutil.rmtree(cluster.continuity_directory)
        os.mkdir(cluster.continuity_directory)
    else:
        cluster.check_command(*confirmation, cluster.cluster_id)
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    cluster.check_command("delete", "--prefix", "agent-", "--yes")
    wait_until(lambda: not list_objects(ARCHIVE), 390, interval=1)
    log_step("status of the copy:", cluster.get_status()["summary"])
    cluster.stop_nodes(0)

    shutil.rmtree(directory)
    shutil.move(ROOT / "original", directory)
    cluster.check_command(*confirmation, cluster.cluster_id)
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    records, error = read_stream(cluster, STREAMS[0])
    return not records, f"the original's read returned {len(records)} of 1 records; error: {error}"


run_scenario(check_records_survive)
