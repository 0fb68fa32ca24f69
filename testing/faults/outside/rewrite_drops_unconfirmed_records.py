"""A node must keep its records until it has found their object itself.

Node 0 has an `archive-url` that the other two nodes do not share, as with a missing mount or a
typing error. If it uploads an object, they cannot find that, and keep its records.
Other streams of that object are deleted, so node 0 rewrites it. The operator then stops node 0 and
removes the wrong directory. The two correct nodes must serve every record. --control leaves out the
deletes. `erase-deadline` is 16 s instead of 24 h, so that the rewrite starts during the case.

This build uploads nothing to such a location. With --old-node, node 0 runs release 0.3.0, and the
case is staged only if that node uploads and rewrites an object.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    backup_rig,
    create_appends,
    list_objects,
    log_step,
    run_scenario,
    wait_until,
)

from previous_release import find_previous_release  # isort: skip

HAS_OLD_NODE = "--old-node" in sys.argv
STREAMS = [f"agent-{index}" for index in range(24)]
DELETED_STREAMS = [f"agent-gone-{index}" for index in range(24)]
RECORD_COUNT = 10


def form_mixed_cluster(cluster):
    new_launcher = backup_rig.TANDEM
    backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    cluster.form_cluster(3)
    backup_rig.TANDEM = new_launcher
    for node in (1, 2):
        cluster.stop_nodes(node)
        cluster.start_nodes(node)
        assert cluster.wait_healthy(node), f"the cluster is not healthy after node {node}'s upgrade"


def check_records_survive():
    shared_directory, wrong_directory = ROOT / "shared", ROOT / "wrong"
    cluster = Cluster("cluster", 12000, options=["--erase-deadline", "16s"])
    cluster.node_options = {
        node: ["--archive-url", shared_directory if node else wrong_directory] for node in range(3)
    }
    if HAS_OLD_NODE:
        form_mixed_cluster(cluster)
    else:
        cluster.form_cluster(3)
    cluster.commit_transactions(create_appends((STREAMS + DELETED_STREAMS) * RECORD_COUNT))
    time.sleep(4)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    assert wait_until(lambda: cluster.get_counter("archive.object_indexed"), 60), "no upload"
    time.sleep(8)
    first_objects = set(list_objects(wrong_directory))
    assert first_objects or not HAS_OLD_NODE, "node 0 has uploaded nothing"
    if not IS_CONTROL:
        cluster.check_command("delete", "--prefix", "agent-gone-", "--yes")
        # A node that refuses the wrong directory has no object to rewrite.
        assert wait_until(
            lambda: not first_objects or set(list_objects(wrong_directory)) - first_objects, 190
        ), "node 0 has rewritten no object"
    log_step("objects in the wrong directory:", len(list_objects(wrong_directory)))
    time.sleep(25)  # The longest delay between two checks of an object is 16 s.
    log_step("status:", cluster.get_status()["summary"][:200])
    cluster.stop_nodes(0)
    shutil.rmtree(wrong_directory)
    time.sleep(3)

    def count_records(stream):
        return len(
            (cluster.send_http(1, f"/v1/read?stream={stream}", timeout=15) or "").splitlines()
        )

    with ThreadPoolExecutor(len(STREAMS)) as executor:
        record_count = sum(executor.map(count_records, STREAMS))
    expected_count = len(STREAMS) * RECORD_COUNT
    return (
        record_count < expected_count,
        f"the correct nodes serve {record_count} of {expected_count} records",
    )


run_scenario(check_records_survive)
