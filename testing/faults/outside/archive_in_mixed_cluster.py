"""A wrong `archive-url` during a rolling upgrade must take no record from this build's nodes.

Release 0.3.0 archives some records. Node 0, still on that release, gets a wrong URL and uploads
further records there, while the other two run this build. It is upgraded with that URL, and then
corrected. The wrong directory is removed, and the format level is raised. Every record must be
readable and archived, and the archive must have an identity.
"""

import shutil
import time

from outside_rig import (
    ROOT,
    Cluster,
    backup_rig,
    create_appends,
    list_objects,
    log_step,
    run_scenario,
    wait_until,
    wait_until_indexed,
)

from previous_release import find_previous_release  # isort: skip

STREAMS = [f"agent-{index}" for index in range(24)]
ARCHIVE, WRONG_ARCHIVE = ROOT / "archive", ROOT / "wrong"
NEW_LAUNCHER = backup_rig.TANDEM


def restart_node(cluster, node, launcher, archive):
    cluster.stop_nodes(node)
    backup_rig.TANDEM, cluster.node_options[node] = launcher, ["--archive-url", archive]
    cluster.start_nodes(node)
    assert cluster.wait_healthy(node), f"the cluster is not healthy after node {node}'s restart"


def append_round(cluster, number):
    cluster.commit_transactions(create_appends(STREAMS, f"round-{number}"))


def count_archived_records():
    """Counts each round's records once, even if a leader has uploaded them again."""
    contents = [path.read_bytes() for path in list_objects(ARCHIVE)]
    return sum(
        min(len(STREAMS), sum(content.count(b"round-%d" % number) for content in contents))
        for number in range(3)
    )


def check_records_survive():
    backup_rig.run_tandem("--help", timeout=280)
    old_launcher = backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    cluster = Cluster("cluster", 12000, options=["--checkpoint-interval", "2s"])
    cluster.node_options = {node: ["--archive-url", ARCHIVE] for node in range(3)}
    cluster.form_cluster(6)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    append_round(cluster, 0)
    wait_until_indexed(cluster, 1)

    restart_node(cluster, 1, NEW_LAUNCHER, ARCHIVE)
    restart_node(cluster, 2, NEW_LAUNCHER, ARCHIVE)
    restart_node(cluster, 0, old_launcher, WRONG_ARCHIVE)
    append_round(cluster, 1)
    assert wait_until(lambda: list_objects(WRONG_ARCHIVE), 60), "node 0 has uploaded nothing"
    time.sleep(10)
    log_step("status:", cluster.get_status(1)["summary"][:400])

    restart_node(cluster, 0, NEW_LAUNCHER, WRONG_ARCHIVE)
    wrong_objects = list_objects(WRONG_ARCHIVE)
    append_round(cluster, 2)
    time.sleep(15)
    has_wrong_upload = list_objects(WRONG_ARCHIVE) != wrong_objects
    restart_node(cluster, 0, NEW_LAUNCHER, ARCHIVE)
    shutil.rmtree(WRONG_ARCHIVE)
    cluster.check_command("cluster", "upgrade")

    expected_count = 3 * len(STREAMS)
    has_id = wait_until(lambda: list(ARCHIVE.glob("*/identity/archive-*")), 30)
    wait_until(lambda: count_archived_records() == expected_count, 60)
    record_count = len(cluster.run_command("read", "--prefix", "agent-").stdout.splitlines())
    archived_count = count_archived_records()
    return (
        has_wrong_upload or not has_id or min(record_count, archived_count) < expected_count,
        f"of {expected_count} records, {record_count} are readable and {archived_count} archived; "
        f"has an id: {bool(has_id)}; this build has used the wrong URL: {has_wrong_upload}",
    )


run_scenario(check_records_survive)
