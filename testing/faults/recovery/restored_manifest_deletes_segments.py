#!/usr/bin/env python3
"""A one-node cluster loses its manifest, and the operator restores it from a backup, as the node's
message advises.

The start deletes every segment that is newer than the backup, and only then refuses to open the
data. --control restores a manifest that was saved after the last write.
"""

import re

from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    log_step,
    read_data,
    run_scenario,
    tandemlog,
    wait_until,
)


async def run():
    cluster = Cluster(1, max_ram="400m").form_cluster()
    log_directory = cluster.get_data_directory(0) / "tandem/log"
    manifest = log_directory / "manifest"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await append_records(client, ["agent-1"], 20)
        backup = manifest.read_bytes()
        await append_records(client, ["agent-1"], 80)
        expected_records = await read_data(client, "agent-1")
    cluster.stop_nodes(0)
    backup = manifest.read_bytes() if IS_CONTROL else backup
    segments = set(log_directory.glob("*.segment"))
    # The log allocates several segments ahead of the writer. They contain only zeros.
    written_segments = {path for path in segments if path.read_bytes().strip(b"\0")}
    manifest.unlink()

    cluster.start_nodes(0)
    assert wait_until(lambda: "Restore the file and restart the node" in cluster.read_output(0), 30)
    cluster.stop_nodes(0)
    assert segments == set(log_directory.glob("*.segment"))
    manifest.write_bytes(backup)
    cluster.start_nodes(0)
    is_healthy = cluster.wait_healthy(0, 15)
    log_step(
        "healthy" if is_healthy else re.findall("cannot be opened: .*", cluster.read_output(0))[-1]
    )
    deleted_segments = written_segments - set(log_directory.glob("*.segment"))
    is_complete = False
    if is_healthy:
        async with tandemlog.connect(cluster.get_addresses()) as client:
            is_complete = await read_data(client, "agent-1") == expected_records
    return (
        deleted_segments or not is_complete,
        f"the start has deleted {len(deleted_segments)} of {len(written_segments)} written "
        f"segments, of {len(segments)} in all; a read returns all records: {is_complete}",
    )


run_scenario(run)
