#!/usr/bin/env python3
"""A one-node cluster that has never trimmed anything is restarted, and later loses a table of its
store.

The restart has made the cleaner release the log's first segments, so no replica can be rebuilt.
--control omits that restart.
"""

import re

from rig import (
    IS_CONTROL,
    Cluster,
    LogFiles,
    asyncio,
    log_step,
    read_data,
    run_scenario,
    tandemlog,
    wait_until,
)

STREAMS = [f"agent-{index}" for index in range(100)]
RECORD_COUNT = 3000


async def run():
    cluster = Cluster(1, max_ram="400m").form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for index in range(RECORD_COUNT):
            await client.commit(
                tandemlog.Transaction().append(STREAMS[index % len(STREAMS)], bytes(200))
            )
    cluster.stop_nodes(0)
    if not IS_CONTROL:
        cluster.start_nodes(0)
        assert cluster.wait_healthy()
        wait_until(lambda: cluster.get_event_count(0, "cleaner.released_log"), 10)
        cluster.stop_nodes(0)
    log_step("the log starts at position", LogFiles(cluster.get_data_directory(0)).start_position)
    max(
        (cluster.get_data_directory(0) / "tandem/store").glob("*.sst"),
        key=lambda path: path.stat().st_size,
    ).unlink()
    # The tables of this small test are below the 64 KiB that parity restores.
    for parity_file in (cluster.get_data_directory(0) / "tandem/store").glob("parity-*"):
        parity_file.unlink()

    cluster.start_nodes(0)
    if not cluster.wait_healthy(0, 25):
        log_step(cluster.get_status()["summary"])
        log_step(re.findall("Group .* has lost its tables.*", cluster.read_output(0))[:2])
        log_step(
            "trust-disk exits with",
            cluster.run_command(
                "node", "trust-disk", "--all", "--accept-data-loss", timeout_seconds=20
            ).returncode,
        )
        cluster.wait_healthy(0, 15)
        log_step(cluster.get_status()["summary"])
    assert "has lost its tables" in cluster.read_output(0)
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=5) as client:
        results = await asyncio.gather(
            *(read_data(client, stream) for stream in STREAMS), return_exceptions=True
        )
    readable_count = sum(len(records) for records in results if isinstance(records, list))
    return (
        readable_count < RECORD_COUNT,
        f"{readable_count} of {RECORD_COUNT} acknowledged records are readable",
    )


run_scenario(run)
