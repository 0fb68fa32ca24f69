"""After a return to an older state, a cluster must keep the old records that nobody has deleted.

Five streams and a sixth share one object. The sixth is deleted, so the five move to a new object,
and a sweep deletes the old one. The cluster then goes back to a state from before that delete:

  (default)    one node was down meanwhile, the two others are lost, and `partition recover` runs
  --old-disks  all nodes return to copies of their data directories, as the manual describes

The records of the five streams are then in the new object alone, and must be readable.
--wait-for-sweeps also shows what becomes of that object, which takes 2 more minutes. --control
leaves out the delete. `erase-deadline` is 8 s instead of 24 h.
"""

import os
import shutil
import signal
import sys
import time

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    list_objects,
    log_step,
    read_stream,
    run_scenario,
    wait_until,
    wait_until_indexed,
)

STREAMS = [f"agent-{index}" for index in range(5)]
RECORD_COUNT = 10
DATA = "an-old-acknowledged-record"
ARCHIVE = ROOT / "archive"


def count_archived_records():
    return sum(path.read_bytes().count(DATA.encode()) for path in list_objects(ARCHIVE))


def rewrite_object(cluster):
    if not IS_CONTROL:
        (old_object,) = list_objects(ARCHIVE)
        cluster.check_command("delete", "agent-gone")
        assert wait_until(lambda: not old_object.exists(), 255), "the old object has not been swept"
        log_step("the object has been rewritten")


def recover_from_outdated_replica(cluster):
    cluster.stop_nodes(2, signal_number=signal.SIGKILL)
    rewrite_object(cluster)
    cluster.stop_nodes(0, 1, signal_number=signal.SIGKILL)
    cluster.start_nodes(2)
    arguments = [
        "partition",
        "recover",
        "--lost",
        cluster.get_addresses([0, 1]),
        "--accept-data-loss",
    ]
    results = []
    assert wait_until(
        lambda: results.append(cluster.run_command(*arguments)) or results[-1].returncode == 0, 60
    ), results[-1]
    log_step(results[-1].stdout)
    # The runbook's step 3. The empty nodes have other addresses than the lost ones.
    cluster.size = 5
    cluster.start_nodes(3, 4)
    assert cluster.wait_healthy(2), cluster.get_status(2).get("summary")


def return_to_old_disks(cluster):
    nodes = range(3)
    cluster.stop_nodes(*nodes)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), ROOT / f"copy-{node}")
    cluster.start_nodes(*nodes)
    assert cluster.wait_healthy()
    rewrite_object(cluster)
    cluster.stop_nodes(*nodes)
    for node in nodes:
        directory = cluster.get_data_directory(node)
        shutil.rmtree(directory)
        shutil.move(ROOT / f"copy-{node}", directory)
        cluster.check_command(
            "disk", "set-cluster", "--data-dir", directory, "--cluster-id", cluster.cluster_id
        )
    cluster.start_nodes(*nodes)
    assert cluster.wait_healthy()


def check_records_survive():
    cluster = Cluster(
        "cluster", 12000, options=["--archive-url", ARCHIVE, "--erase-deadline", "8s"]
    )
    cluster.form_cluster(1)
    cluster.commit_transactions(
        create_appends(STREAMS * RECORD_COUNT, DATA) + create_appends(["agent-gone"], "other")
    )
    time.sleep(2)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    time.sleep(2)
    # As in any older cluster, the start of the log is released, so a new replica gets a snapshot.
    cluster.commit_transactions(create_appends(["filler"], os.urandom(500_000).hex()) * 100)
    cluster.check_command("delete", "filler")
    time.sleep(3)
    (return_to_old_disks if "--old-disks" in sys.argv else recover_from_outdated_replica)(cluster)
    expected_count = len(STREAMS) * RECORD_COUNT
    log_step(
        f"the archive has {count_archived_records()} of {expected_count} records after the return"
    )
    log_step("status:", cluster.get_status(2)["summary"][:200])
    records, error = read_stream(cluster, STREAMS[0], 5)
    if "--wait-for-sweeps" in sys.argv:
        wait_until(lambda: count_archived_records() < expected_count, 135, interval=1)
        log_step(
            f"the archive has {count_archived_records()} of {expected_count} records after"
            f" the sweeps"
        )
    return len(
        records
    ) < RECORD_COUNT, f"a read returned {len(records)} of {RECORD_COUNT} records; error: {error}"


run_scenario(check_records_survive)
