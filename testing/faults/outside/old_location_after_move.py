"""Nodes that miss a move of the archive must lose no record.

The archive is moved as docs/operations/archive.md says, but two of three nodes keep the old
`archive-url` until a later restart. --keep-identity omits the step that deletes the id in the old
location. The third node must then restore the records that the others have archived there.
"""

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
    run_scenario,
    wait_until,
)

NODES = (0, 1, 2)
STREAMS = [f"agent-{index}" for index in range(8)]
OLD_ARCHIVE, NEW_ARCHIVE = ROOT / "old", ROOT / "new"
ID_PATTERN = "*/identity/archive-*"


def check_records_survive():
    cluster = Cluster("cluster", 12000)
    cluster.node_options = dict.fromkeys(NODES, ("--archive-url", OLD_ARCHIVE))
    cluster.form_cluster(3)
    cluster.check_command("retention", "set", "--archive-after", "1s")
    assert wait_until(lambda: list(OLD_ARCHIVE.glob(ID_PATTERN)), 60), "the archive has no id"
    time.sleep(3)
    cluster.stop_nodes(*NODES)
    shutil.copytree(OLD_ARCHIVE, NEW_ARCHIVE)
    if "--keep-identity" not in sys.argv:
        for path in OLD_ARCHIVE.glob(ID_PATTERN):
            path.unlink()
    cluster.node_options[0] = ["--archive-url", NEW_ARCHIVE]
    cluster.start_nodes(*NODES)
    assert cluster.wait_healthy(), "the cluster is not healthy after the move"
    cluster.commit_transactions(create_appends(STREAMS))
    time.sleep(70)
    log_step("objects in the old location:", len(list_objects(OLD_ARCHIVE)))
    for node in NODES[1:]:
        cluster.stop_nodes(node)
        cluster.node_options[node] = cluster.node_options[0]
        cluster.start_nodes(node)
        assert cluster.wait_healthy(), f"the cluster is not healthy after node {node}'s restart"

    def count_lost_streams():
        return sum(read_stream(cluster, stream, 3)[0] != ["receipt"] for stream in STREAMS)

    wait_until(lambda: count_lost_streams() == 0, 180)
    lost_count = count_lost_streams()
    return lost_count, f"{lost_count} of {len(STREAMS)} streams are unreadable"


run_scenario(check_records_survive)
