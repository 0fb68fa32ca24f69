"""Deleted records must leave the archive, also after a return to disks from before a split.

The disk is copied, the partition splits, and both children archive their records. The node returns
to the copy, as the manual describes, and every stream is deleted. The store has no fault. --control
leaves out the split. It takes up to 9 minutes. `erase-deadline` is 8 s instead of 24 h.
"""

import shutil
import time

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    list_objects,
    log_step,
    run_scenario,
    wait_until,
)

STREAMS = [f"agent-{index}" for index in range(20)]
DATA = "a-record-that-must-be-erased"
ARCHIVE = ROOT / "archive"
LOCK_PATTERN = "*/identity/deletion-lock"


def count_archived_records():
    try:
        return sum(path.read_bytes().count(DATA.encode()) for path in list_objects(ARCHIVE))
    except FileNotFoundError:
        return count_archived_records()


def check_records_leave():
    options = ["--archive-url", ARCHIVE, "--erase-deadline", "8s"]
    cluster = Cluster("cluster", 12000, size=1, options=options).form_cluster(1)
    cluster.commit_transactions(create_appends(STREAMS, DATA))
    directory = cluster.get_data_directory(0)
    cluster.stop_nodes(0)
    shutil.copytree(directory, ROOT / "copy")
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    if not IS_CONTROL:
        cluster.check_command("partition", "split", "0")
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    assert wait_until(lambda: count_archived_records() == len(STREAMS), 60), "nothing is archived"

    cluster.stop_nodes(0)
    shutil.rmtree(directory)
    shutil.move(ROOT / "copy", directory)
    cluster.check_command(
        "disk", "set-cluster", "--data-dir", directory, "--cluster-id", cluster.cluster_id
    )
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    assert wait_until(lambda: list(ARCHIVE.glob(LOCK_PATTERN)), 60), "the restore has left no lock"
    time.sleep(5)
    for lock in ARCHIVE.glob(LOCK_PATTERN):
        lock.unlink()
    cluster.check_command("delete", "--prefix", "agent-", "--yes")
    assert wait_until(lambda: count_archived_records() < len(STREAMS), 400), "no sweep has deleted"
    log_step("a sweep has left", count_archived_records(), "records")
    wait_until(lambda: count_archived_records() == 0, 130)
    time.sleep(1)
    log_step("objects:", [str(path.relative_to(ARCHIVE)) for path in list_objects(ARCHIVE)])
    return (
        count_archived_records() > 0,
        f"{count_archived_records()} of {len(STREAMS)} deleted records are still in the archive;"
        f" status: {cluster.get_status()['summary']}",
    )


run_scenario(check_records_leave)
