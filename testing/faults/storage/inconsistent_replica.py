#!/usr/bin/env python3
"""A follower's store loses a stream's row, with valid checksums. No node may exit, and the cluster
must become healthy with every record.

--leader removes the row from the leader's store instead. --control removes nothing.
"""

import os
import subprocess
import sys
from pathlib import Path

from rig import IS_CONTROL, Cluster, asyncio, run_scenario, tandemlog, try_commit, wait_until

STREAM = "stream"


def find_leader(cluster):
    nodes = cluster.get_status().get("nodes", [])
    addresses = [entry["address"] for entry in nodes if entry.get("leader_count")]
    return next((node for node in range(3) if cluster.get_address(node) in addresses), None)


def delete_stream_row(cluster, node):
    library_directory = max(Path(".build").glob("*/lib"), key=lambda path: path.stat().st_mtime)
    source_path = Path(__file__).with_name("DeleteStreamRow.java")
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "-cp", f"{library_directory}/*", source_path]
    subprocess.run([*command, cluster.get_data_directory(node), STREAM], check=True)


async def append_text(cluster, text):
    async with tandemlog.connect(cluster.get_addresses()) as client:
        outcome = await try_commit(client, tandemlog.Transaction().append(STREAM, text), 30)
    assert outcome == "committed", outcome


async def run():
    cluster = Cluster(3, max_ram="400m").form_cluster("--partitions", "1")
    await append_text(cluster, "first")
    await asyncio.sleep(3)
    leader = find_leader(cluster)
    node = leader if "--leader" in sys.argv else (leader + 1) % 3
    cluster.stop_nodes(node)
    if not IS_CONTROL:
        delete_stream_row(cluster, node)
    cluster.start_nodes(node)
    assert cluster.wait_healthy(), "the cluster is not healthy after the restart"
    assert wait_until(lambda: find_leader(cluster) == leader, 90), "the leader has changed"
    await append_text(cluster, "second")
    await asyncio.sleep(3)

    is_healthy = bool(cluster.wait_healthy(leader, 30))
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    output = cluster.run_command("read", STREAM, timeout_seconds=20).stdout
    texts = [text for text in ("first", "second") if text in output]
    summary = cluster.get_status(leader).get("summary")
    return (
        exited_nodes or not is_healthy or len(texts) < 2,
        f"exited nodes {exited_nodes}, records {texts}: {summary}",
    )


run_scenario(run)
