#!/usr/bin/env python3
"""A split must not use up the disk reserve, and stop all replicas of its partition.

Three nodes with default settings have file systems of DISK_MIB. Partition 0 has KEY_COUNT
idempotency keys, and records fill the disks until commits get DISK_FULL. A fourth node then joins,
as docs/operations/runbooks.md, "A disk is full", advises, and the controller splits partition 0.
The old nodes must keep running and serve reads. Each one that exits is started again.

--control starts no fourth node. Needs root, for three tmpfs mounts in a private mount namespace.
"""

import time

from tmpfs_rig import IS_CONTROL, OLD_NODES, TmpfsServers, encode_random, log_step, run_scenario

from loopback import get_partition  # isort: skip

DISK_MIB = 1024
KEY_COUNT = 500_000
OBSERVATION_SECONDS = 45
STREAMS = [f"agent-{index}" for index in range(50)]


def commit_records(servers):
    """Returns whether any of the incompressible records was committed."""
    transactions = [
        {"appends": [{"stream": stream, "data_base64": encode_random(40_000)}]}
        for stream in STREAMS
    ]
    results = servers.commit_transactions(0, transactions, seconds=3)
    return any(result.get("status") == "committed" for result in results)


def fill_disks(servers):
    """Writes until no commit has succeeded for 10 s."""
    deadline = time.monotonic() + 90
    last_commit_time = time.monotonic()
    while time.monotonic() - last_commit_time < 10:
        assert time.monotonic() < deadline, "the disks did not fill"
        if commit_records(servers):
            last_commit_time = time.monotonic()


def check_split():
    servers = TmpfsServers(DISK_MIB)
    partition_count = servers.form_default_cluster()
    names = (f"sender-{index}" for index in range(10_000))
    senders = [name for name in names if get_partition(name, partition_count) == 0][:64]
    servers.write_keys(senders, KEY_COUNT)
    log_step("the keys are written; free MiB:", servers.list_free_mib())
    fill_disks(servers)
    log_step("free MiB:", servers.list_free_mib(), servers.get_status(0)["summary"])
    assert all(map(servers.is_running, OLD_NODES)), "a node exited before the split"

    if not IS_CONTROL:
        servers.start_nodes([3])
    exit_counts = [0] * len(OLD_NODES)
    stat_count = failed_stat_count = 0
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        for node in servers.restart_exited_nodes():
            exit_counts[node] += 1
        stat_count += 1
        code, _ = servers.call_http(
            stat_count % 3, "POST", "/v1/stat", {"streams": STREAMS}, timeout=2
        )
        failed_stat_count += code != 200
        time.sleep(0.5)
    status = servers.get_status(0)
    log_step("free MiB:", servers.list_free_mib(), status.get("summary"), status.get("warnings"))
    return sum(exit_counts) > 0, (
        f"exits per node in {OBSERVATION_SECONDS} s: {exit_counts};"
        f" {failed_stat_count} of {stat_count} stat requests failed"
    )


run_scenario(check_split)
