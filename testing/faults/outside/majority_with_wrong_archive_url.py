"""A wrong `archive-url` on all nodes must get no record before `tandem cluster upgrade`, or by it.

Release 0.3.0 archives some records. Every node is upgraded with a wrong URL, and further records
become due, before and after the format level is raised. The URL is corrected, and the wrong
directory is removed. Every record must be readable.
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
    wait_until_indexed,
)

from previous_release import find_previous_release  # isort: skip

STREAMS = [f"agent-{index}" for index in range(24)]
ARCHIVE, WRONG_ARCHIVE = ROOT / "archive", ROOT / "wrong"
NEW_LAUNCHER = backup_rig.TANDEM


def restart_nodes(cluster, archive):
    for node in range(3):
        cluster.stop_nodes(node)
        cluster.node_options[node] = ["--archive-url", archive]
        cluster.start_nodes(node)
        assert cluster.wait_healthy(node), f"the cluster is not healthy after node {node}'s restart"


def check_records_survive():
    backup_rig.run_tandem("--help", timeout=280)
    backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    cluster = Cluster("cluster", 12000, options=["--checkpoint-interval", "2s"])
    cluster.node_options = {node: ["--archive-url", ARCHIVE] for node in range(3)}
    cluster.form_cluster(6)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    cluster.commit_transactions(create_appends(STREAMS))
    wait_until_indexed(cluster, 1)

    backup_rig.TANDEM = NEW_LAUNCHER
    restart_nodes(cluster, WRONG_ARCHIVE)
    cluster.commit_transactions(create_appends(STREAMS))
    time.sleep(15)
    log_step("status:", cluster.get_status()["summary"][:500])
    cluster.check_command("cluster", "upgrade")
    time.sleep(15)
    wrong_object_count = len(list_objects(WRONG_ARCHIVE))
    restart_nodes(cluster, ARCHIVE)
    shutil.rmtree(WRONG_ARCHIVE)

    record_count = len(cluster.run_command("read", "--prefix", "agent-").stdout.splitlines())
    return (
        wrong_object_count > 0 or record_count < 2 * len(STREAMS),
        f"{record_count} of {2 * len(STREAMS)} records are readable, and the wrong location has got"
        f" {wrong_object_count} objects",
    )


run_scenario(check_records_survive)
