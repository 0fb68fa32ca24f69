#!/usr/bin/env python3
"""A one-node cluster of 200 MB loses a table of its store. Its log is intact and has the whole
history.

The rebuild stops at a limit of entries, and the only command that ends the wait drops the rest.
--control restarts the node with 2 GB, which raises the limit above the number of entries.
"""

import re

from rig import IS_CONTROL, Cluster, asyncio, log_step, run_scenario, tandemlog

STREAMS = [f"agent-{index}" for index in range(100)]
RECORDS_PER_STREAM = 2500


async def run():
    cluster = Cluster(1, max_ram="200m").form_cluster("--partitions", "128")
    async with tandemlog.connect(cluster.get_addresses()) as client:

        async def write_stream(stream):
            for _ in range(RECORDS_PER_STREAM):
                await client.commit(tandemlog.Transaction().append(stream, "acknowledged"))

        await asyncio.gather(*map(write_stream, STREAMS))
        acknowledged_count = sum(
            state.next_offset for state in await asyncio.gather(*map(client.stat, STREAMS))
        )
        log_step(acknowledged_count, "records are acknowledged")
        cluster.stop_nodes(0)
        max(
            (cluster.get_data_directory(0) / "tandem/store").glob("*.sst"),
            key=lambda path: path.stat().st_size,
        ).unlink()

        if not IS_CONTROL:
            cluster.start_nodes(0)
            await asyncio.to_thread(cluster.wait_ready, 0)
            cluster.stop_nodes(0)
        cluster.max_ram = "2g"
        cluster.start_nodes(0)
        if not await asyncio.to_thread(cluster.wait_healthy, 0, 25):
            log_step(cluster.get_status()["summary"])
            log_step(re.findall("Group .* has lost its tables.*", cluster.read_output(0))[:3])
            log_step(
                "trust-disk exits with",
                cluster.run_command("node", "trust-disk", "--all", "--accept-data-loss").returncode,
            )
            assert await asyncio.to_thread(cluster.wait_healthy, 0, 30)
        stored_count = sum(
            state.next_offset for state in await asyncio.gather(*map(client.stat, STREAMS))
        )
        return (
            stored_count < acknowledged_count,
            f"{acknowledged_count - stored_count} of {acknowledged_count} acknowledged "
            f"records are lost",
        )


run_scenario(run)
