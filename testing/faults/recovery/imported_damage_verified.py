#!/usr/bin/env python3
"""A record is damaged on two nodes, and the third is rebuilt from them after `trust-disk`.

The new replica gets a placeholder. All nodes stop, and the damaged files are restored. The third
node then reports `verified`, and never fetches the record. --control damages the record on the
third node too, instead of replacing its disk.
"""

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    LogFiles,
    append_records,
    asyncio,
    run_scenario,
    shutil,
    tandemlog,
    wait_until,
)

DATA = b"<the damaged record>"


async def run():
    options = ["--checkpoint-interval", "2s", "--segment-size", "8MiB"]
    cluster = Cluster(3, options, "400m").form_cluster("--partitions", "1")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await append_records(client, ["temporary"], 24)
        await client.commit(tandemlog.Transaction().append("account", DATA))
        await append_records(client, ["retained"], 4)
        await client.delete("temporary")
    directories = [cluster.get_data_directory(node) for node in range(3)]
    assert wait_until(
        lambda: all(LogFiles(path).start_position > 8 * MIB for path in directories), 60
    ), "the log has not been released"
    await asyncio.sleep(1)
    cluster.stop_nodes(0, 1, 2)
    logs = [LogFiles(path) for path in directories[: 3 if IS_CONTROL else 2]]
    positions = [log.start_position + log.read_bytes().rindex(DATA) for log in logs]
    for log, position in zip(logs, positions, strict=True):
        log.write_block(position, b"?")
    if not IS_CONTROL:
        shutil.rmtree(directories[2])
    cluster.start_nodes(0, 1, 2)
    if not IS_CONTROL:

        def accept_damage():
            cluster.run_command("node", "trust-disk", "--all", "--accept-data-loss")
            return b"account" in LogFiles(directories[2]).read_bytes()

        assert wait_until(lambda: "keep another replica" in str(cluster.get_status()), 60), (
            "the rebuild is not blocked"
        )
        assert wait_until(accept_damage, 60), "the replica has not been rebuilt"
    await asyncio.sleep(5)
    cluster.stop_nodes(0, 1, 2)
    for log, position in zip(logs[:2], positions[:2], strict=True):
        log.write_block(position, DATA)
    cluster.start_nodes(0, 1, 2)
    assert wait_until(
        lambda: cluster.get_node_status(2).get("scrub", {}).get("state") == "verified", 40
    ), "the node is not verified"
    assert cluster.wait_healthy(), "the cluster is not healthy"
    has_record = wait_until(lambda: DATA in LogFiles(directories[2]).read_bytes(), 10)
    return not has_record, f"the verified node of a healthy cluster has the record: {has_record}"


run_scenario(run)
