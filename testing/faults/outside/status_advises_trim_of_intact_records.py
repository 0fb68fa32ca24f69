"""After a return to old disks, `status` must not advise a trim of records that the archive has.

Five streams and a sixth share one object, and the data directories are copied. The sixth stream is
deleted, so the five move to a new object, and a sweep deletes the old one. All nodes then return to
the copies, as docs/operations/backup.md describes. docs/operations/archive.md goes on: "Archived
records that were deleted since then are missing, and `status` names their streams. Trim or delete
those again." The script does that for each stream that `tandem status` names.

--recover uses `partition recover` from an outdated replica instead. --control does not trim, and
shows that the named stream is intact. `erase-deadline` is 8 s instead of 24 h.
"""

import re
import shutil
import signal
import subprocess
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
DELETED_STREAM = "agent-gone"
RECORD_COUNT = 10
ARCHIVE = ROOT / "archive"
NODES = range(3)


def rewrite_object(cluster):
    (old_object,) = list_objects(ARCHIVE)
    cluster.check_command("delete", DELETED_STREAM)
    assert wait_until(lambda: not old_object.exists(), 300), "the old object has not been swept"
    log_step("the object has been rewritten")


def return_to_old_disks(cluster):
    cluster.stop_nodes(*NODES)
    for node in NODES:
        subprocess.run(
            ["cp", "-aT", cluster.get_data_directory(node), ROOT / f"copy-{node}"], check=True
        )
    cluster.start_nodes(*NODES)
    assert cluster.wait_healthy()
    rewrite_object(cluster)
    cluster.stop_nodes(*NODES)
    for node in NODES:
        directory = cluster.get_data_directory(node)
        shutil.rmtree(directory)
        subprocess.run(["cp", "-aT", ROOT / f"copy-{node}", directory], check=True)
        cluster.check_command(
            "disk", "set-cluster", "--data-dir", directory, "--cluster-id", cluster.cluster_id
        )
    cluster.start_nodes(*NODES)


def recover_from_outdated_replica(cluster):
    cluster.stop_nodes(2)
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
    assert wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 60)
    cluster.size = 5
    cluster.start_nodes(3, 4)


def check_advice():
    cluster = Cluster(
        "cluster", 12000, options=["--archive-url", ARCHIVE, "--erase-deadline", "8s"]
    )
    cluster.form_cluster(1)
    cluster.commit_transactions(
        create_appends(STREAMS * RECORD_COUNT, "kept") + create_appends([DELETED_STREAM])
    )
    time.sleep(2)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    time.sleep(2)
    (recover_from_outdated_replica if "--recover" in sys.argv else return_to_old_disks)(cluster)
    assert cluster.wait_healthy(2)
    log_step("healthy")
    named_streams, last_output = [], None
    deadline = time.monotonic() + 60
    while DELETED_STREAM not in named_streams and time.monotonic() < deadline:
        output = re.search(
            r'needs \d+ objects.*?stream "([^"]+)".*?records',
            cluster.run_command("status").stdout,
            re.DOTALL,
        )
        if output and output[0] != last_output:
            last_output = output[0]
            log_step("status:", last_output)
            named_streams.append(output[1])
            if not IS_CONTROL:
                log_step("readable before the trim:", len(read_stream(cluster, output[1], 3)[0]))
                next_offset = RECORD_COUNT if output[1] in STREAMS else 1
                cluster.check_command("trim", output[1], next_offset)
    if not named_streams:
        log_step(cluster.run_command("status").stdout, cluster.get_status(2).get("warnings"))
        log_step([read_stream(cluster, stream, 5) for stream in (STREAMS[0], DELETED_STREAM)])
        log_step(cluster.get_status(2).get("warnings"))
    assert named_streams, "status has named no stream"
    count = sum(len(read_stream(cluster, stream)[0]) for stream in STREAMS)
    expected_count = len(STREAMS) * RECORD_COUNT
    return count < expected_count, (
        f"status named {named_streams}, and only {DELETED_STREAM} had been deleted; "
        f"{count} of {expected_count} other records remain"
    )


run_scenario(check_advice)
