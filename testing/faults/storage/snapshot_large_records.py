#!/usr/bin/env python3
"""A snapshot of partitions with 4 MiB records exhausts the heap of the leaders that send it.

One node of three returns after a stop, or with --replace-disk on an empty disk. --control stores
the same bytes as records of 64 KiB. TEST_MAX_RAM (default 400m) is each node's memory, and
TEST_RECORD_KIB (default 4096) the record size.
"""

import sys

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    append_records,
    asyncio,
    count_outcomes,
    log_step,
    os,
    run_scenario,
    shutil,
    tandemlog,
    time,
    wait_until,
)

RECORD_BYTES = (64 if IS_CONTROL else int(os.environ.get("TEST_RECORD_KIB", 4096))) << 10
REPLACES_DISK = "--replace-disk" in sys.argv
PARTITION_COUNT = int(os.environ.get("TEST_PARTITION_COUNT", 8))
BYTES_PER_PARTITION = 128 * MIB


async def run():
    cluster = Cluster(
        3, ["--checkpoint-interval", "5s"], max_ram=os.environ.get("TEST_MAX_RAM", "400m")
    )
    cluster.form_cluster("--partitions", str(PARTITION_COUNT))
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        if not REPLACES_DISK:
            cluster.stop_nodes(2)
        # Once a log segment with entries that it lacks has been released, a replica needs a
        # snapshot.
        await count_outcomes(client, [f"agent-{index}" for index in range(100)])
        await append_records(client, ["temporary"], 80)
        await client.delete("temporary")
        assert await asyncio.to_thread(
            wait_until,
            lambda: all(cluster.get_event_count(node, "cleaner.released_log") for node in range(2)),
            40,
        )
        streams = {
            (await client.explain(name))["partition"]: name
            for name in (f"agent-{index}" for index in range(100))
        }.values()
        data = os.urandom(RECORD_BYTES)
        for stream in streams:
            for _ in range(BYTES_PER_PARTITION // (4 * MIB)):
                await asyncio.gather(
                    *(
                        client.commit(tandemlog.Transaction().append(stream, data))
                        for _ in range(4 * MIB // RECORD_BYTES)
                    )
                )
    assert all(map(cluster.is_running, range(2)))
    log_step("MiB used", cluster.list_used_mib())
    if REPLACES_DISK:
        cluster.stop_nodes(2)
        shutil.rmtree(cluster.get_data_directory(2))
    cluster.start_nodes(2)
    cluster.wait_ready(2)
    time.sleep(3)
    is_finished = wait_until(
        lambda: not all(map(cluster.is_running, range(3))) or cluster.get_status(2).get("healthy"),
        80,
    )
    time.sleep(5)
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    for node in exited_nodes:
        log_step(
            f"node {node} exited with {cluster.processes[node].returncode}:",
            cluster.read_output(node).splitlines()[-1],
        )
    log_step("snapshots installed:", cluster.get_event_count(2, "replication.snapshot_installed"))
    assert is_finished, "the rebuild did not finish"
    return exited_nodes, f"nodes that exited during the rebuild of node 2: {exited_nodes}"


run_scenario(run)
