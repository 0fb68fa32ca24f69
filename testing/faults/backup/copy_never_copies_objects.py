"""A copy of a cluster must copy the objects that still exist, even if the original has deleted one.

The streams agent-* and audit-* are archived in separate objects. The data directory is copied, and
the original goes on running and deletes the streams agent-*, whose object a sweep then removes. The
copy starts with its own id. As docs/operations/archive.md says, the original's subdirectory is kept
until the copy's archive.object_uploaded has stopped rising, here for 60 s. The copy must then still
have audit-*. --control deletes no stream.
"""

import shutil
import time

from backup_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    list_objects,
    log_step,
    run_scenario,
    run_tandem,
    wait_until,
)

ARCHIVE = ROOT / "archive"
RECORDS_PER_STREAM = 20
AUDIT_STREAMS = [f"audit-{index}" for index in range(5)]
AGENT_STREAMS = [f"agent-{index}" for index in range(5)]
QUIET_SECONDS = 60


def archive_streams(cluster, prefix, streams):
    indexed_count = cluster.get_counter("archive.object_indexed")
    cluster.commit_transactions(
        {"appends": [{"stream": stream, "data": f"record {index}"} for stream in streams]}
        for index in range(RECORDS_PER_STREAM)
    )
    time.sleep(6)
    cluster.check_command("retention", "set", "--prefix", prefix, "--archive-after", "1s")
    assert wait_until(lambda: cluster.get_counter("archive.object_indexed") > indexed_count, 40)


def check_copy():
    options = ["--archive-url", ARCHIVE, "--checkpoint-interval", "2s"]
    original = Cluster("original", 12000, size=1, options=options).form_cluster(partition_count=1)
    archive_streams(original, "agent-", AGENT_STREAMS)
    archive_streams(original, "audit-", AUDIT_STREAMS)
    original.stop_nodes(0)
    copy = Cluster("copy", 12010, size=1, options=options)
    shutil.copytree(original.get_data_directory(0), copy.get_data_directory(0))
    result = run_tandem(
        "disk", "set-cluster", "--data-dir", copy.get_data_directory(0), "--cluster-id", "new"
    )
    assert result.returncode == 0, result.stderr
    copy.cluster_id = result.stdout.strip()

    original.start_nodes(0)
    assert original.wait_healthy()
    if not IS_CONTROL:
        for stream in AGENT_STREAMS:
            original.check_command("delete", stream)
        assert wait_until(lambda: original.get_counter("archive.object_deleted"), 140), "no sweep"
    log_step("objects of the original:", len(list_objects(ARCHIVE / original.cluster_id)))

    copy.start_nodes(0)
    assert copy.wait_healthy(), "the copy is not healthy"
    assert all(copy.send_http(0, f"/v1/read?stream={stream}") for stream in AUDIT_STREAMS)
    warning_count = 0
    for _ in range(QUIET_SECONDS):
        time.sleep(1)
        warning_count += "archive" in str(copy.get_status().get("warnings"))
    log_step("archive.object_uploaded in the copy:", copy.get_counter("archive.object_uploaded"))
    log_step(f"the copy's status warned in {warning_count} of {QUIET_SECONDS} samples")
    original.close()
    shutil.rmtree(ARCHIVE / original.cluster_id)
    bodies = [copy.send_http(0, f"/v1/read?stream={stream}", timeout=3) for stream in AUDIT_STREAMS]
    lost_count = sum(len((body or "").splitlines()) != RECORDS_PER_STREAM for body in bodies)
    return (
        lost_count > 0,
        f"the copy cannot read {lost_count} of {len(AUDIT_STREAMS)} audit streams",
    )


run_scenario(check_copy)
