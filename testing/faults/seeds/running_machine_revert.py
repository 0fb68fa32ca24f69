#!/usr/bin/env python3
"""Node A runs in a virtual machine, which is reverted to a live snapshot of its memory and disk. B
and C stay up and reachable.

Six HTTP clients commit through all nodes for the whole run. See virtual_machine.py for the
requirements. --idle has no such load. As A resumes, a client sends it one commit per partition,
and A's packets reach its peers only 1 s later. --control suspends the machine for the
same time, and resumes it from that state, so that nothing is rolled back.

The emulated guest is a slow node, which leads only if the others are drained of their leaderships.
So it leads every partition, or with --follower none.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import (
    IS_CONTROL,
    NODES,
    NamespacedCluster,
    log_step,
    run_scenario,
    wait_until,
)
from virtual_machine import VirtualMachine

A, B, C = NODES
HAS_LOAD = "--idle" not in sys.argv
IS_FOLLOWER = "--follower" in sys.argv
PARTITION_COUNT = 6
STREAMS = [f"agent-{index}" for index in range(24)]


def list_leaders_and_terms(cluster):
    return [
        (partition["leader"], partition["term"])
        for partition in cluster.get_status(B).get("partitions", [])
    ]


def has_expected_leaders(cluster):
    """Returns whether the cluster is healthy, and A has its role in every partition."""
    status = cluster.get_status(B)
    return status.get("healthy") and all(
        (partition["leader"] != cluster.node_ids[A]) == IS_FOLLOWER
        for partition in status["partitions"]
    )


def count_failures(cluster, node):
    return len(cluster.list_log_lines(node, "stopped after a failure"))


def stage_revert():
    # The emulated guest is too slow for the default timeout.
    cluster = NamespacedCluster(["--peer-timeout", "3s"])
    machine = VirtualMachine(cluster)
    machine.start()
    assert wait_until(lambda: cluster.list_log_lines(A, "waiting for init"), 240), "no guest server"
    cluster.form_cluster(PARTITION_COUNT)
    for node in [A] if IS_FOLLOWER else [B, C]:
        result = cluster.run_command(
            B, "node", "drain", str(cluster.node_ids[node]), "--leaders-only"
        )
        assert result.returncode == 0, result.stderr
    acknowledged, stop_event, executor = [], threading.Event(), ThreadPoolExecutor(8)

    def commit_record(node, tag, stream):
        acknowledged.extend(cluster.commit_records(node, tag, 1, [stream], 10).items())

    def run_writer(node, name, sequences):
        for sequence in itertools.takewhile(lambda _: not stop_event.wait(0.05), sequences):
            commit_record(node, f"{name}-{sequence}", STREAMS[sequence % len(STREAMS)])

    streams_by_partition = {cluster.get_partition(stream): stream for stream in STREAMS}
    for index, node in enumerate([A, A, A, A, B, C] if HAS_LOAD else []):
        executor.submit(run_writer, node, f"writer{index}", itertools.count())
    run_writer(A, "before-snapshot", range(48))
    assert wait_until(lambda: has_expected_leaders(cluster), 40), "the guest has another role"
    time.sleep(4)
    leaders_and_terms = list_leaders_and_terms(cluster)
    log_step(
        "the snapshot paused the guest for",
        machine.take_live_snapshot(),
        "ms; (leader, term):",
        leaders_and_terms,
    )
    time.sleep(3)
    run_writer(B, "after-snapshot", range(96))
    assert list_leaders_and_terms(cluster) == leaders_and_terms, "the snapshot caused a failover"
    if IS_CONTROL:
        machine.take_live_snapshot(resumes=False)
    machine.revert_to_snapshot()
    if HAS_LOAD:
        machine.resume_guest()
    else:
        cluster.partition_network({A})
        machine.resume_guest()
        for partition_id in range(PARTITION_COUNT):
            executor.submit(
                commit_record, A, f"at-resume-{partition_id}", streams_by_partition[partition_id]
            )
        time.sleep(1)
        cluster.partition_network(set())
    time.sleep(5)
    wait_until(
        lambda: (
            count_failures(cluster, A) >= 2
            or count_failures(cluster, B)
            or has_expected_leaders(cluster)
        ),
        50,
    )
    time.sleep(3)
    stop_event.set()
    executor.shutdown()
    # The guest restarts its own server. This restarts the other two, as a service manager would.
    for _ in range(3):
        if failed_nodes := [node for node in (B, C) if cluster.processes[node].poll() is not None]:
            cluster.start_nodes(*failed_nodes)
            wait_until(
                lambda: all(cluster.processes[node].poll() is not None for node in failed_nodes), 10
            )
    log_step(
        "(leader, term):", list_leaders_and_terms(cluster), cluster.get_status(B).get("summary")
    )
    for node in NODES:
        log_step(
            f"log of node index {node}:",
            [
                line[:200]
                for line in cluster.list_log_lines(
                    node, "lost synced data", "Exception", "exited with"
                )[:7]
            ],
        )
    log_step(
        "events of A:",
        {
            event: cluster.get_event_count(A, event)
            for event in ("raft.log_truncated", "replication.snapshot_installed")
        },
    )
    failure_counts = [count_failures(cluster, node) for node in NODES]
    first_read = cluster.read_records(B, STREAMS, 5)
    cluster.kill_nodes(A)
    cluster.start_nodes(*(node for node in (B, C) if cluster.processes[node].poll() is not None))
    second_read = cluster.read_records(B, STREAMS)
    if first_read is None or second_read is None:
        assert any(failure_counts), "a read failed, but no node did"
        return (
            True,
            f"the servers of A, B and C failed {failure_counts} times; with A stopped, B and "
            f"C {'serve no read' if second_read is None else 'serve again'}",
        )
    wrong_counts = []
    for name, records in (("with A", first_read), ("without A", second_read)):
        wrong_records = [
            (key, data, records.get(key)) for key, data in acknowledged if records.get(key) != data
        ]
        log_step(
            f"read {name}: absent "
            f"{sorted({data for _, data in acknowledged} - set(records.values()))}; "
            f"(position, acknowledged, read):",
            wrong_records[:4],
        )
        wrong_counts.append(len(wrong_records))
    return any(wrong_counts + failure_counts), (
        f"of {len(acknowledged)} acknowledged records, {wrong_counts[0]} are not at their "
        f"offset while A runs, "
        f"and {wrong_counts[1]} after it has stopped; the servers of A, B and C failed "
        f"{failure_counts} times"
    )


run_scenario(stage_revert)
