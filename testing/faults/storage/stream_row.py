"""Makes a replica of partition 0 inconsistent behind valid checksums."""

import os
import subprocess
from pathlib import Path

from rig import tandemlog, try_commit

STREAM = "stream"


def find_leader(cluster):
    nodes = cluster.get_status().get("nodes", [])
    addresses = [entry["address"] for entry in nodes if entry.get("leader_count")]
    return next((node for node in range(3) if cluster.get_address(node) in addresses), None)


def delete_stream_row(cluster, node, stream=STREAM):
    library_directory = max(Path(".build").glob("*/lib"), key=lambda path: path.stat().st_mtime)
    source_path = Path(__file__).with_name("DeleteStreamRow.java")
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "-cp", f"{library_directory}/*", source_path]
    subprocess.run([*command, cluster.get_data_directory(node), stream], check=True)


async def append_text(cluster, text, stream=STREAM):
    async with tandemlog.connect(cluster.get_addresses()) as client:
        outcome = await try_commit(client, tandemlog.Transaction().append(stream, text), 30)
    assert outcome == "committed", outcome
