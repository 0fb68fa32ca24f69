#!/usr/bin/env python3
"""One byte of a transaction in data format 4 is damaged on its leader, after an upgrade.

OLD_RELEASE names a built checkout of 8fe76806. All 10,000 records of the transaction then count as
damaged, and their repair takes minutes. --all-replicas damages a different record on each node,
which makes the whole transaction unreadable. --control writes the data with the current build.
"""

import sys

import rig
from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    os,
    read_data,
    run_scenario,
    tandemlog,
    time,
    wait_for_leader,
)

sys.path.append("testing/faults")
from old_client import import_old_client

DAMAGES_ALL_REPLICAS = "--all-replicas" in sys.argv
RECORDS = [f"<offset {offset:06d}>".encode().ljust(1000) for offset in range(10_000)]


async def run():
    current_launcher = rig.TANDEM
    if not IS_CONTROL:
        rig.TANDEM = os.environ["OLD_RELEASE"] + "/bin/tandem"
    cluster = Cluster(3).form_cluster()
    library = tandemlog if IS_CONTROL else import_old_client()
    async with library.connect(cluster.get_addresses()) as client:
        transaction = library.Transaction()
        for data in RECORDS:
            transaction.append("account", data)
        await client.commit(transaction)
        leader_id = (await client.explain("account"))["leader"]
    damaged_nodes = [
        node
        for node in range(3)
        if DAMAGES_ALL_REPLICAS or cluster.get_node_status(node)["id"] == leader_id
    ]
    await asyncio.sleep(1)
    cluster.stop_nodes(0, 1, 2)
    for node in damaged_nodes:
        log = LogFiles(cluster.get_data_directory(node))
        index = log.read_bytes().index(RECORDS[5000 + 20 * node])
        log.write_block(log.start_position + index, b"?")

    rig.TANDEM = current_launcher
    cluster.start_nodes(0, 1, 2)
    assert cluster.wait_ready(0), "the cluster has not started"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await wait_for_leader(client, leader_id, ["account"])
        start_time = time.monotonic()
        try:
            records = await asyncio.wait_for(read_data(client, "account"), 90)
        except (TimeoutError, tandemlog.TandemError) as error:
            records = repr(error)
    repair_count = sum(cluster.get_event_count(node, "record.repaired") for node in range(3))
    outcome = records if isinstance(records, str) else f"{len(records)} records"
    return (
        records != RECORDS,
        f"the read gave {outcome} after {time.monotonic() - start_time:.0f} s "
        f"and {repair_count} repairs",
    )


run_scenario(run)
