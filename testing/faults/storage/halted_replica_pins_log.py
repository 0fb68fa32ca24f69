#!/usr/bin/env python3
"""An inconsistent replica returns, needs a snapshot, and stays halted because a peer is down. The
other partition must go on taking writes within the log's quota.

--control leaves the replica consistent.
"""

from rig import IS_CONTROL, Cluster, append_records, asyncio, run_scenario, tandemlog, wait_until
from stream_row import append_text, delete_stream_row

OPTIONS = ["--segment-size", "1MiB", "--disk-reserve", "24MiB", "--max-log-size", "100MiB"]


async def write_garbage(cluster, stream, total_mib):
    """Returns how many MiB the cluster took."""
    async with tandemlog.connect(cluster.get_addresses([1])) as client:
        for written_mib in range(0, total_mib, 4):
            try:
                await asyncio.wait_for(append_records(client, [stream], 4), 40)
            except (TimeoutError, tandemlog.TandemError):
                return written_mib
            await client.trim(stream, (await client.stat(stream)).next_offset)
    return total_mib


async def run():
    cluster = Cluster(3, OPTIONS, max_ram="400m").form_cluster("--partitions", "2")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        streams = {(await client.explain(name))["partition"]: name for name in "abcdefgh"}
    await append_text(cluster, "first", streams[0])
    await asyncio.sleep(1)
    cluster.stop_nodes(0)
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    await append_text(cluster, "second", streams[0])
    await asyncio.sleep(1)
    cluster.kill_nodes(0)
    if not IS_CONTROL:
        delete_stream_row(cluster, 0, streams[0])
    await append_text(cluster, "third", streams[0])
    assert await write_garbage(cluster, streams[1], 120) == 120
    cluster.kill_nodes(2)
    cluster.start_nodes(0)
    assert IS_CONTROL or wait_until(lambda: "is halted" in cluster.read_output(0), 30), "no halt"
    written_mib = await write_garbage(cluster, streams[1], 200)
    used_mib = cluster.list_used_mib([0, 1])
    return written_mib < 200, f"wrote {written_mib} of 200 MiB; the logs hold {used_mib} MiB"


run_scenario(run)
