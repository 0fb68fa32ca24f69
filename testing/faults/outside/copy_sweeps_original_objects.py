"""A drill that restores a copy of a data directory must not delete the running cluster's records.

The copy keeps the cluster's id and `archive-url`, and runs at another address after
`disk set-cluster`. The original has archived a stream since the copy was made. With --control, the
copy gets an id of its own.
"""

import shutil

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    list_objects,
    read_stream,
    run_scenario,
    wait_until,
    wait_until_indexed,
)


def check_records_survive():
    options = ["--archive-url", ROOT / "archive"]
    original = Cluster("original", 12000, size=1, options=options).form_cluster(1)
    copy = Cluster("copy", 12100, size=1, options=options)
    original.stop_nodes(0)
    shutil.copytree(original.get_data_directory(0), copy.get_data_directory(0))
    original.start_nodes(0)
    assert original.wait_healthy()
    original.commit_transactions(create_appends(["agent-1"] * 10))
    original.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(original, 1)
    cluster_id = "new" if IS_CONTROL else original.cluster_id
    copy.check_command(
        "disk", "set-cluster", "--data-dir", copy.get_data_directory(0), "--cluster-id", cluster_id
    )
    copy.start_nodes(0)
    assert copy.wait_healthy()
    wait_until(lambda: not list_objects(ROOT / "archive"), 135, interval=1)
    records, error = read_stream(original, "agent-1", 5)
    return len(records) < 10, f"the original serves {len(records)} of 10 records; error: {error}"


run_scenario(check_records_survive)
