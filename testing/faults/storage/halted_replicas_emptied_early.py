#!/usr/bin/env python3
"""Both followers halt at an inconsistent leader's entry. `node trust-disk` must refuse to replace
them, so `partition recover --keep` selects the leader. Its disk is lost while it sends the
snapshots. An earlier record of another stream, which all three replicas had applied, must remain,
if necessary after another `partition recover`.

--keep-follower selects a follower instead, and loses that disk.
Needs root, for a network namespace. --control loses the disk after the snapshots have arrived.
"""

import shutil
import sys

from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    asyncio,
    enter_network_namespace,
    limit_bandwidth,
    log_step,
    run_scenario,
    tandemlog,
    wait_until,
)
from stream_row import append_text, delete_stream_row, find_leader


async def run():
    cluster = Cluster(3, ["--checkpoint-interval", "1s"], max_ram="400m")
    cluster.form_cluster("--partitions", "1")
    await append_text(cluster, "first")
    await append_text(cluster, "acknowledged", "other")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await append_records(client, ["filler"], 20)
    await asyncio.sleep(3)
    leader = find_leader(cluster)
    followers = [(leader + 1) % 3, (leader + 2) % 3]
    cluster.stop_nodes(leader)
    delete_stream_row(cluster, leader)
    cluster.start_nodes(leader)
    assert cluster.wait_healthy(), "the cluster is not healthy after the restart"
    assert wait_until(lambda: find_leader(cluster) == leader, 200), "the leader has changed"
    await append_text(cluster, "second")

    def wait_for_output(text):
        assert wait_until(lambda: all(text in cluster.read_output(node) for node in followers), 30)

    wait_for_output("is halted")
    limit_bandwidth("40mbit")
    result = cluster.run_command("node", "trust-disk", "--all", "--accept-data-loss")
    if result.returncode == 0 or "partition recover" not in result.stderr:
        return True, f"trust-disk does not refuse: {result.stdout + result.stderr}"
    kept_node = followers[0] if "--keep-follower" in sys.argv else leader
    kept_address = cluster.get_address(kept_node)
    other_nodes = [node for node in range(3) if node != kept_node]
    cluster.run_command("partition", "recover", "--keep", kept_address, "--accept-data-loss")
    wait_for_output("entries are saved as")
    if IS_CONTROL:
        assert cluster.wait_healthy(), "the other replicas were not rebuilt"
    cluster.kill_nodes(kept_node)
    shutil.rmtree(cluster.get_data_directory(kept_node))
    await asyncio.sleep(8)
    event = "replication.snapshot_installed"
    snapshot_count = sum(cluster.get_event_count(node, event) for node in other_nodes)
    assert IS_CONTROL or not snapshot_count, "a snapshot has arrived before the loss"
    log_step("status:", cluster.get_status(other_nodes[0]).get("summary"))
    for command in (
        ["partition", "recover", "--lost", kept_address, "--accept-data-loss"],
        ["read", "other"],
    ):
        result = cluster.run_command(*command, "--timeout", "15", nodes=other_nodes)
        output = (result.stdout + result.stderr).strip()
        log_step(*command, "->", output)
    return "acknowledged" not in result.stdout, f"the read gives: {output.splitlines()}"


enter_network_namespace()
run_scenario(run)
