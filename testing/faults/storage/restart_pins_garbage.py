#!/usr/bin/env python3
"""One partition of a node has lost its tables and an entry. The node restarts with a nearly full
log. A trim in the other partition must then free space.

--control does not restart the node.
"""

from rig import IS_CONTROL, Cluster, append_records, asyncio, run_scenario, tandemlog, wait_until

OPTIONS = ["--checkpoint-interval", "1s", "--segment-size", "1MiB"]
OPTIONS += ["--disk-reserve", "16MiB", "--max-log-size", "120MiB"]


def damage_store_and_log(directory):
    table = max(directory.glob("store/*.sst"), key=lambda path: path.stat().st_size)
    table.write_bytes(bytes(table.stat().st_size))
    (directory / f"store/parity-{table.stem}").unlink(missing_ok=True)
    for segment in directory.glob("log/*.segment"):
        segment.write_bytes(segment.read_bytes().replace(b"record 250", b"record ???"))


async def run():
    cluster = Cluster(1, OPTIONS, max_ram="400m").form_cluster("--partitions", "2")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        streams = {(await client.explain(name))["partition"]: name for name in "abcdefgh"}
        for index in range(500):
            await client.commit(tandemlog.Transaction().append(streams[0], f"record {index}"))
        await asyncio.sleep(3)
        cluster.stop_nodes(0)
        damage_store_and_log(cluster.get_data_directory(0) / "tandem")
        cluster.start_nodes(0)
        assert wait_until(lambda: "Group 0 has lost its tables" in cluster.read_output(0), 30)

        await append_records(client, [streams[1]], 88)
        if not IS_CONTROL:
            cluster.stop_nodes(0)
            cluster.start_nodes(0)
        await client.trim(streams[1], (await client.stat(streams[1])).next_offset)
    is_freed = wait_until(lambda: 0 < cluster.list_used_mib()[0] < 30, 60)
    assert not cluster.get_status()["healthy"], "the damaged partition has a leader"
    return not is_freed, f"the log holds {cluster.list_used_mib()[0]} MiB after the trim"


run_scenario(run)
