#!/usr/bin/env python3
"""An intact follower halts at an inconsistent leader's entry. The third node returns and gets that
leader's snapshot. The follower, which has the last copy of a record, must not be discarded.

--control leaves the leader consistent.
"""

from rig import IS_CONTROL, Cluster, append_records, asyncio, run_scenario, tandemlog, wait_until
from stream_row import STREAM, append_text, delete_stream_row, find_leader


async def run():
    options = ["--segment-size", "1MiB", "--checkpoint-interval", "1s"]
    cluster = Cluster(3, options, max_ram="400m").form_cluster("--partitions", "1")
    await append_text(cluster, "first")
    await asyncio.sleep(3)
    leader = find_leader(cluster)
    follower, absent_node = (leader + 1) % 3, (leader + 2) % 3
    cluster.stop_nodes(leader)
    if not IS_CONTROL:
        delete_stream_row(cluster, leader)
    cluster.start_nodes(leader)
    assert wait_until(lambda: find_leader(cluster) == leader, 200), "the leader has changed"

    cluster.kill_nodes(absent_node)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await append_records(client, ["garbage"], 48)  # More than the log caches.
        await asyncio.sleep(3)
        assert wait_until(lambda: min(cluster.list_used_mib([leader, follower])) >= 48, 30)
        await client.delete("garbage")
    assert wait_until(lambda: max(cluster.list_used_mib([leader, follower])) < 10, 60)
    await append_text(cluster, "second")
    assert IS_CONTROL or wait_until(lambda: "is halted" in cluster.read_output(follower), 30)
    cluster.start_nodes(absent_node)
    await append_text(cluster, "third")
    event = "replication.snapshot_installed"
    assert wait_until(lambda: cluster.get_event_count(absent_node, event), 30), "no snapshot"

    is_healthy = cluster.wait_healthy(leader, 15)
    is_discarded = "The replica is discarded" in cluster.read_output(follower)
    output = cluster.run_command("read", STREAM, timeout_seconds=20).stdout
    texts = [text for text in ("first", "second") if text in output]
    summary = cluster.get_status(leader).get("summary")
    return (
        is_discarded or (is_healthy and len(texts) < 2),
        f"follower discarded: {is_discarded}, records {texts}: {summary}",
    )


run_scenario(run)
