#!/usr/bin/env python3
"""machine_snapshot.py [away|restarted|present|partition] [--control] [--same-inode] [--strict].

A's data directory and continuity file are copied. A and B then acknowledge records while C is away,
and A is restored.
  away       B is down while A and C start.
  restarted  B is killed right after the commits, and starts 0.5 s after A and C.
  present    B stays up.
  partition  C is cut off, and the copy of A starts on C's side at a new address. The original runs
  on. Needs root.
--control restores the data directory only, as for a machine that boots from a disk snapshot.
--same-inode makes the continuity file look like the original, as after a hypervisor's revert.
In away and restarted, A and C then serve without the records, so the loss must be detected: each
position after a missing record gets HISTORY_CHANGED, and status reports the fork once B is back.
trust-disk on B must then restore every record. In restarted, one more record per stream precedes
the kill, so that B knows of the commits. Only those last ones may be lost, as their positions show.
--strict does not accept the detection, and fails if the first read lacks a record.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import (
    IS_CONTROL,
    Cluster,
    NamespacedCluster,
    count_lost_records,
    log_step,
    run_scenario,
    wait_until,
)

A, B, C, COPY = 0, 1, 2, 3
MODE = next((argument for argument in sys.argv[1:] if not argument.startswith("-")), "away")
STREAMS = [f"agent-{index}" for index in range(40)]
KEEPS_STALE_PROOF = "--same-inode" in sys.argv and MODE in ("away", "restarted") and not IS_CONTROL


def describe_nodes(cluster, nodes):
    for node in nodes:
        log_step(
            f"node index {node}: exit code {cluster.processes[node].poll()}, status "
            f"{cluster.get_status(node).get('summary')!r}",
            [
                line[:260]
                for line in cluster.list_log_lines(
                    node, "lost synced data", " ERROR ", "Exception"
                )[:3]
            ],
        )


def restart_failed_nodes(cluster):
    """Restarts the nodes that have exited, up to three times, as a service manager would."""
    for _ in range(3):
        cluster.wait_until_healthy(C, 8)
        time.sleep(2)
        failed_nodes = [node for node in (A, B, C) if cluster.processes[node].poll() is not None]
        if not failed_nodes:
            return
        for node in failed_nodes:
            log_step(
                f"restarting node index {node}, which exited with",
                [line[:90] for line in cluster.list_log_lines(node, "Exception")[-1:]],
            )
        cluster.start_nodes(*failed_nodes)
    cluster.wait_until_healthy(C, 10)


def collect_positions(follows):
    """Returns {(stream, offset): the position after it} of the records that `follows` delivered."""
    lines = [line for follow in follows for line in follow.result()]
    records = [json.loads(line[5:]) for line in lines if "acknowledged-" in line]
    return {(record["stream"], record["offset"]): record["next_position"] for record in records}


def find_accepted_positions(cluster, positions):
    """Returns the streams whose last position in `positions` does not get HISTORY_CHANGED."""
    last_positions = {stream: position for (stream, _), position in sorted(positions.items())}
    return [
        stream
        for stream, position in last_positions.items()
        if "HISTORY_CHANGED" not in str(cluster.read_event_stream(C, stream, position))
    ]


def check_fork_detection(cluster, acknowledged, last_records, positions, first_read):
    all_records = acknowledged | last_records
    if not wait_until(lambda: "log has forked" in cluster.get_status(C).get("summary", ""), 30):
        reads = [first_read, cluster.read_records(C, STREAMS) or {}]
        lost_count = max(
            count_lost_records(all_records, each) for each in reads if each is not None
        )
        return lost_count, f"status reports no fork, and {lost_count} records are missing"
    time.sleep(5)
    describe_nodes(cluster, (A, B, C))
    cluster.show_command(C, "node", "trust-disk", cluster.get_addresses(B), "--accept-data-loss")
    records = cluster.read_records(C, STREAMS)
    if records is None or not cluster.wait_until_healthy(C):
        return True, f"after trust-disk, status says: {cluster.get_status(C).get('summary')}"
    lost_keys = {key for key, data in all_records.items() if records.get(key) != data}
    lost_count = len(lost_keys & acknowledged.keys())
    lost_positions = {key: positions[key] for key in lost_keys & positions.keys()}
    undetected_streams = find_accepted_positions(cluster, lost_positions)
    is_reported = "tandem.forked" in str(cluster.get_status(C).get("warnings"))
    return (
        lost_count or undetected_streams or not is_reported,
        f"{lost_count} of {len(acknowledged)} records are lost, and {len(lost_keys) - lost_count} "
        f"of the {len(last_records)} last ones; {len(undetected_streams)} streams accept a later "
        f"position; status names the saved entries: {is_reported}",
    )


def stage_restore():
    cluster = Cluster().form_cluster(12)
    cluster.commit_records(B, "early", 400, STREAMS)
    cluster.stop_nodes(C)
    time.sleep(2)
    cluster.copy_machine(A, "snapshot", not IS_CONTROL)
    if MODE != "restarted":
        time.sleep(2)
    pool = ThreadPoolExecutor(len(STREAMS))
    followed_streams = STREAMS if KEEPS_STALE_PROOF else []
    follows = [pool.submit(cluster.read_event_stream, B, stream) for stream in followed_streams]
    time.sleep(0.5 if follows else 0)
    acknowledged = cluster.commit_records(B, "acknowledged", 400, STREAMS)
    assert len(acknowledged) == 400, "the commits failed"
    last_records = {}
    if MODE != "restarted":
        time.sleep(3)
    elif KEEPS_STALE_PROOF:
        # A follower that is killed right after a commit has not learned of it.
        last_records = cluster.commit_records(B, "acknowledged-last", len(STREAMS), STREAMS)
        assert len(last_records) == len(STREAMS), "the last commits failed"
    if MODE != "present":
        cluster.kill_nodes(A, B)
    cluster.power_off_nodes(A)
    positions = collect_positions(follows)
    assert not follows or positions.keys() >= acknowledged.keys(), "the follows lack records"
    cluster.copy_machine("snapshot", A, not IS_CONTROL)
    cluster.start_nodes(A, C)
    if MODE == "restarted":
        time.sleep(0.5)
        cluster.start_nodes(B)
    cluster.wait_until_ready(A, C)
    first_read = cluster.read_records(C, STREAMS, 10)
    log_step(
        "first read:",
        "the partitions wait"
        if first_read is None
        else f"{count_lost_records(acknowledged, first_read)} records missing",
    )
    if "--strict" in sys.argv:
        lost_count = 0 if first_read is None else count_lost_records(acknowledged, first_read)
        return lost_count, f"A and C serve without {lost_count} of 400 acknowledged records"
    later = cluster.commit_records(C, "later", 400, STREAMS, 5)
    log_step(len(later.keys() & acknowledged.keys()), "offsets were acknowledged a second time")
    if MODE == "away":
        if later and (streams := find_accepted_positions(cluster, positions)):
            return True, f"follows of {streams} resume after missing records"
        cluster.start_nodes(B)
    if KEEPS_STALE_PROOF:
        return check_fork_detection(cluster, acknowledged, last_records, positions, first_read)
    restart_failed_nodes(cluster)
    describe_nodes(cluster, (A, B, C))
    final_read = cluster.read_records(C, STREAMS)
    lost_counts = [
        count_lost_records(acknowledged, records)
        for records in (first_read, final_read)
        if records is not None
    ]
    assert lost_counts, "no read succeeded"
    return max(
        lost_counts
    ), f"{max(lost_counts)} of 400 acknowledged records are lost; the final read " + (
        "fails" if final_read is None else f"lacks {lost_counts[-1]}"
    )


def stage_copy_behind_partition():
    cluster = NamespacedCluster().form_cluster(12)
    cluster.commit_records(B, "early", 400, STREAMS)
    # C must not see a later log position of A, so the snapshot follows the last write before the
    # partition.
    time.sleep(5)
    cluster.partition_network({C, COPY})
    cluster.copy_machine(A, COPY, not IS_CONTROL)
    cluster.start_nodes(COPY)
    assert wait_until(lambda: cluster.get_status(COPY), 60), "the copy has no status"
    # A moved node that may start does so after 3 s.
    time.sleep(8)
    first_side = cluster.commit_records(B, "first-side", 400, STREAMS)
    assert len(first_side) == 400, "the commits on the majority side failed"
    second_side = cluster.commit_records(C, "second-side", 400, STREAMS)
    log_step(
        f"C's side acknowledged {len(second_side)} records, "
        f"{len(first_side.keys() & second_side.keys())} at offsets that B's side acknowledged too"
    )
    cluster.partition_network(set())
    time.sleep(10)
    describe_nodes(cluster, (A, B, C, COPY))
    cluster.kill_nodes(COPY)
    restart_failed_nodes(cluster)
    describe_nodes(cluster, (A, B, C))
    records = cluster.read_records(C, STREAMS)
    if records is None:
        return (
            True,
            f"C's side acknowledged {len(second_side)} records; no read succeeds after the "
            f"network has healed and the copy has stopped",
        )
    lost_count = count_lost_records(first_side, records) + count_lost_records(second_side, records)
    return (
        lost_count or second_side,
        f"C's side acknowledged {len(second_side)} records; {lost_count} of "
        f"{400 + len(second_side)} acknowledged records are lost",
    )


run_scenario(stage_copy_behind_partition if MODE == "partition" else stage_restore)
