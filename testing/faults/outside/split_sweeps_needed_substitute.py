"""A sweep must keep a substitute that the other half of a split still needs.

A follower is down while an object is uploaded, its replica is rebuilt on a fourth node, and a byte
of each record in the object changes. The follower returns, stores a substitute and discards its
replica. The partition splits before its leader's next sweep. --control omits the split.
--missing deletes the object instead.
"""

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


def list_substitutes():
    return [
        path.name for path in list_objects(ARCHIVE) if path.name.split("-")[-1].startswith("ffff")
    ]


def check_records_survive():
    cluster = Cluster("cluster", 12000, options=["--archive-url", ARCHIVE, "--rebuild-delay", "5s"])
    cluster.form_cluster(1)
    cluster.check_command("node", "drain", cluster.get_addresses([FOLLOWER]), "--leaders-only")
    cluster.commit_transactions(create_appends(STREAMS))
    time.sleep(5)
    cluster.stop_nodes(FOLLOWER)
    cluster.check_command("retention", "set", "--archive-after", "1s")
    assert wait_until(
        lambda: all(cluster.get_counter("archive.object_indexed", [node]) for node in (0, 1)),
        150,
        1,
    ), "the records were not archived"
    cluster.size = 4
    cluster.start_nodes(3)
    assert wait_until(lambda: len(cluster.get_status().get("nodes", [])) == 4, 90, 1), "no join"
    cluster.check_command("node", "drain", cluster.get_addresses([FOLLOWER]))
    assert wait_until(
        lambda: (
            cluster.get_counter("archive.object_indexed", [3])
            or cluster.get_counter("replication.snapshot_installed", [3])
        ),
        90,
        1,
    ), "the new replica still has the records"
    log_step("moved")
    path = list_objects(ARCHIVE)[0]
    if "--missing" in sys.argv:
        path.unlink()
    else:
        path.write_bytes(path.read_bytes().replace(b"receipt", b"receipT"))
    cluster.start_nodes(FOLLOWER)
    assert wait_until(list_substitutes, 90), "the follower has stored no substitute"
    log_step("substitutes:", list_substitutes())
    assert wait_until(lambda: cluster.get_counter("cluster.replica_removed", [FOLLOWER]), 30), (
        "no removal"
    )
    if not IS_CONTROL:
        cluster.check_command("partition", "split", "0")
        log_step("split")
    wait_until(lambda: not list_substitutes(), 330, 2)
    log_step("objects:", [str(path.relative_to(ARCHIVE))[-60:] for path in list_objects(ARCHIVE)])
    log_step("warnings:", cluster.get_status().get("warnings"))

    def list_errors():
        return [
            result[1]
            for stream in STREAMS
            if (result := read_stream(cluster, stream, 3))[0] != ["receipt"]
        ]

    wait_until(lambda: not list_errors(), 75, 5)
    errors = list_errors()
    log_step(errors[:1], "substitutes:", list_substitutes())
    return errors, f"{len(errors)} of {len(STREAMS)} streams are unreadable"


run_scenario(check_records_survive)
