#!/usr/bin/env python3
"""Snapshots for a node without disk space keep their leaders' export slots for good, so a healthy
node never catches up.

Five nodes, five replicas. Nodes 3 and 4 are stopped while a delete frees log space. Node 4 returns
with a full disk, then node 3 returns. --control lets node 4 return with free space.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    count_outcomes,
    run_scenario,
    tandemlog,
    time,
    wait_until,
)

STREAMS = [f"agent-{index}" for index in range(400)]


async def run():
    cluster = Cluster(5, ["--checkpoint-interval", "2s"], max_ram="400m").form_cluster(
        "--partitions", "20", "--replicas", "5"
    )
    cluster.stop_nodes(3)
    cluster.stop_nodes(4)
    async with tandemlog.connect(cluster.get_addresses([0, 1, 2])) as client:
        await count_outcomes(client, STREAMS)
        await append_records(client, ["temporary"], 40)
        await client.delete("temporary")
    assert wait_until(
        lambda: all(cluster.get_event_count(node, "cleaner.released_log") for node in range(3)), 30
    )
    if not IS_CONTROL:
        cluster.node_options[4] = ["--max-log-size", "64MiB"]
    cluster.start_nodes(4)
    cluster.wait_ready(4)
    time.sleep(25)
    cluster.start_nodes(3)
    cluster.wait_ready(3)
    wait_until(lambda: cluster.get_event_count(3, "replication.snapshot_installed") >= 20, 50)
    installed_count = cluster.get_event_count(3, "replication.snapshot_installed")
    return (
        installed_count < 20,
        f"node 3, which has free space, got {installed_count} snapshots for 20 partitions",
    )


run_scenario(run)
