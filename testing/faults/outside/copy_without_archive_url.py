"""The status of a copy must not approve the deletion of objects that the copy still needs.

A copy with its own id starts without `archive-url`. The manual lets the operator delete the
original's subdirectory once the copy is healthy, and its status no longer mentions the original.
--one omits the setting on one node only, and --control on none.
"""

import shutil
import sys

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    log_step,
    read_stream,
    run_scenario,
    wait_until,
    wait_until_indexed,
)

NODES = (0, 1, 2)
STREAMS = [f"agent-{index}" for index in range(16)]
ARCHIVE = ROOT / "archive"
ARCHIVE_OPTIONS = ["--archive-url", ARCHIVE]
PARTITION_COUNT = 3


def create_copy(original):
    copy = Cluster("copy", 12010)
    for node in NODES:
        directory = copy.get_data_directory(node)
        shutil.copytree(original.get_data_directory(node), directory)
        arguments = ["--data-dir", directory, "--cluster-id", copy.cluster_id or "new"]
        output = copy.check_command("disk", "set-cluster", *arguments)
        copy.cluster_id = copy.cluster_id or output.strip()
        has_setting = IS_CONTROL or ("--one" in sys.argv and node < 2)
        copy.node_options[node] = ARCHIVE_OPTIONS if has_setting else []
    return copy


def check_records_survive():
    original = Cluster("original", 12000, options=ARCHIVE_OPTIONS).form_cluster(PARTITION_COUNT)
    original.commit_transactions(create_appends(STREAMS))
    original.check_command("retention", "set", "--archive-after", "1s")
    wait_until_indexed(original, PARTITION_COUNT)
    original.stop_nodes(*NODES)
    copy = create_copy(original)
    copy.start_nodes(*NODES)
    assert copy.wait_healthy(), "the copy is not healthy"

    def is_approved():
        status = copy.get_status()
        return status.get("healthy") and "original" not in str(status.get("warnings"))

    if not wait_until(is_approved, 90):
        return IS_CONTROL, f"status still warns: {copy.get_status().get('warnings')}"
    log_step("warnings at the approval:", copy.get_status().get("warnings"))
    shutil.rmtree(ARCHIVE / original.cluster_id)
    copy.stop_nodes(*NODES)
    copy.node_options = dict.fromkeys(NODES, ARCHIVE_OPTIONS)
    copy.start_nodes(*NODES)
    assert copy.wait_healthy(), "the copy is not healthy after its restart"
    lost_count = sum(not read_stream(copy, stream, 5)[0] for stream in STREAMS)
    return lost_count, f"the copy cannot read {lost_count} of {len(STREAMS)} streams"


run_scenario(check_records_survive)
