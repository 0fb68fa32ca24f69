#!/usr/bin/env python3
"""One node of three returns after a short stop. Both other nodes exhaust their heap as they read
the entries that it has missed.

No snapshot is involved. The first argument selects one of CASES, by default "small-node". --control
stores the same bytes as records of 64 KiB, or if they are small already, in 12 partitions.
"""

import sys

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    asyncio,
    enter_network_namespace,
    limit_bandwidth,
    log_step,
    os,
    run_scenario,
    tandemlog,
    time,
    wait_until,
)

# Node memory, partitions, record bytes, records per transaction, transactions per partition, and
# the network's rate (needs root).
CASES = {
    "small-node": ("200m", 48, 4 * MIB, 1, 2, None),
    "large-transactions": ("300m", 48, 4 * MIB, 3, 2, None),
    "gigabit": ("1g", 96, 4 * MIB, 3, 1, "1gbit"),
    "small-records": ("200m", 128, 2048, 16, 64, "1gbit"),
}
CASE = next((argument for argument in sys.argv[1:] if argument in CASES), "small-node")
MAX_RAM, PARTITION_COUNT, RECORD_BYTES, RECORD_COUNT, TRANSACTION_COUNT, NETWORK_RATE = CASES[CASE]
if IS_CONTROL and RECORD_BYTES < MIB:
    PARTITION_COUNT, TRANSACTION_COUNT = 12, TRANSACTION_COUNT * PARTITION_COUNT // 12
elif IS_CONTROL:
    RECORD_BYTES, RECORD_COUNT, TRANSACTION_COUNT = (
        64 << 10,
        1,
        TRANSACTION_COUNT * RECORD_COUNT * RECORD_BYTES // (64 << 10),
    )


async def run():
    cluster = Cluster(3, max_ram=MAX_RAM).form_cluster("--partitions", str(PARTITION_COUNT))
    cluster.stop_nodes(2)
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        names = (f"agent-{index}" for index in range(8 * PARTITION_COUNT))
        streams = list({(await client.explain(name))["partition"]: name for name in names}.values())
        data = os.urandom(RECORD_BYTES)
        remaining_streams = iter(streams * TRANSACTION_COUNT)

        async def commit_remaining():
            for stream in remaining_streams:
                transaction = tandemlog.Transaction()
                for _ in range(RECORD_COUNT):
                    transaction.append(stream, data)
                await client.commit(transaction)

        await asyncio.gather(*(commit_remaining() for _ in range(1 if RECORD_BYTES >= MIB else 8)))
    assert all(map(cluster.is_running, range(2)))
    log_step(len(streams), "partitions; MiB used", cluster.list_used_mib())
    if NETWORK_RATE:
        limit_bandwidth(NETWORK_RATE)
    cluster.start_nodes(2)
    is_finished = wait_until(
        lambda: not all(map(cluster.is_running, range(3))) or cluster.get_status(2).get("healthy"),
        90,
    )
    time.sleep(5)
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    for node in exited_nodes:
        log_step(
            f"node {node} exited with {cluster.processes[node].returncode}:",
            cluster.read_output(node).splitlines()[-1],
        )
    assert is_finished, "the catch-up did not finish"
    return exited_nodes, f"nodes that exited while node 2 caught up: {exited_nodes}"


if NETWORK_RATE:
    enter_network_namespace()
run_scenario(run)
