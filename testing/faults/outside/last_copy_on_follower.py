"""A follower that has the last copy of archived records must restore them.

A follower is down while an object is uploaded, and the store then loses that object. The follower
returns, and keeps its records. The operator replaces its volume a while later, if `safe-to-stop`
approves. --damage changes a byte of the object instead, and --control keeps it intact.

--missed-split splits the partition before the follower returns, which then gets snapshots.
"""

import shutil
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
)

STREAMS = [f"agent-{index}" for index in range(8)]
ARCHIVE = ROOT / "archive"
FOLLOWER = 2
OTHER_NODES = (0, 1)
MISSES_SPLIT = "--missed-split" in sys.argv


def break_object(path):
    if "--damage" in sys.argv:
        path.write_bytes(path.read_bytes().replace(b"receipt", b"receipT"))
    else:
        path.unlink()


def check_records_survive():
    options = ["--archive-url", ARCHIVE, *(["--rebuild-delay", "5s"] if MISSES_SPLIT else [])]
    cluster = Cluster("cluster", 12000, options=options).form_cluster(1)
    follower_address = cluster.get_addresses([FOLLOWER])
    cluster.check_command("node", "drain", follower_address, "--leaders-only")
    cluster.commit_transactions(create_appends(STREAMS))
    time.sleep(2)
    cluster.stop_nodes(FOLLOWER)
    cluster.check_command("retention", "set", "--archive-after", "1s")
    assert wait_until(
        lambda: all(cluster.get_counter("archive.object_indexed", [node]) for node in OTHER_NODES),
        150,
    ), "the records were not archived"
    if not IS_CONTROL:
        break_object(list_objects(ARCHIVE)[0])
    if MISSES_SPLIT:
        cluster.check_command("partition", "split", "0")
    cluster.start_nodes(FOLLOWER)
    assert cluster.wait_healthy(), "the cluster is not healthy after the follower's return"
    time.sleep(70)
    log_step("warnings:", cluster.get_status().get("warnings"))
    if cluster.run_command("node", "safe-to-stop", follower_address).returncode:
        return IS_CONTROL, "safe-to-stop refuses"
    cluster.stop_nodes(FOLLOWER)
    shutil.rmtree(cluster.get_data_directory(FOLLOWER))

    def count_lost_streams():
        return sum(read_stream(cluster, stream, 3)[0] != ["receipt"] for stream in STREAMS)

    wait_until(lambda: count_lost_streams() == 0, 180)
    lost_count = count_lost_streams()
    return lost_count, f"{lost_count} of {len(STREAMS)} streams are unreadable"


run_scenario(check_records_survive)
