#!/usr/bin/env python3
"""A placeholder for the damaged record of a transaction in doubt must never be served.

The record is damaged on two replicas, and the third gets a snapshot after `trust-disk`. It becomes
the leader, and the transaction then commits. --control damages nothing.
"""

import contextlib
import itertools
import signal

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    LogFiles,
    append_records,
    asyncio,
    log_step,
    run_scenario,
    tandemlog,
    wait_until,
)

DATA = b"<the damaged record>"


def select_partitions(cluster):
    """Returns two (id, nodes with the leader first) that share only the second one's leader."""
    status = cluster.get_status()
    addresses = cluster.get_addresses().split(",")
    nodes = {each["id"]: addresses.index(each["address"]) for each in status["nodes"]}
    partitions = [(each["id"], [nodes[n] for n in each["target"]]) for each in status["partitions"]]
    return next(
        (first, second)
        for first, second in itertools.permutations(partitions, 2)
        if set(first[1]) & set(second[1]) == {second[1][0]} and first[1][0] != second[1][0]
    )


async def find_stream(client, prefix, partition_id):
    for index in itertools.count():
        if (await client.explain(f"{prefix}-{index}"))["partition"] == partition_id:
            return f"{prefix}-{index}"


async def run():
    options = ["--checkpoint-interval", "2s", "--segment-size", "8MiB"]
    cluster = Cluster(5, options, "400m").form_cluster("--partitions", "10")
    (partition_id, (behind_node, *holders)), (peer_id, (gateway, *peers)) = select_partitions(
        cluster
    )
    leader_id = cluster.get_node_status(behind_node)["id"]
    async with tandemlog.connect(cluster.get_address(gateway), pin_gateway=True) as client:
        sender = await find_stream(client, "sender", partition_id)
        receiver = await find_stream(client, "receiver", peer_id)
        temporary = await find_stream(client, "temporary", partition_id)
        cluster.kill_nodes(behind_node)
        await append_records(client, [temporary], 40)
        await client.delete(temporary)
        directories = [cluster.get_data_directory(node) for node in holders]
        assert await asyncio.to_thread(
            wait_until, lambda: all(LogFiles(d).start_position > 8 * MIB for d in directories), 60
        ), "the log has not been released"
        await client.commit(tandemlog.Transaction().append(sender, "first").append(receiver, "x"))
        cluster.signal_nodes(signal.SIGSTOP, *peers)
        with contextlib.suppress(tandemlog.TandemError):
            exchange = tandemlog.Transaction().append(sender, DATA).append(receiver, "receipt")
            await client.commit(exchange, timeout=1)
    await asyncio.sleep(5)
    cluster.kill_nodes(*peers)
    cluster.stop_nodes(*holders)
    for log in [] if IS_CONTROL else map(LogFiles, directories):
        log.write_block(log.start_position + log.read_bytes().index(DATA), b"?")
    cluster.server_options = []
    cluster.start_nodes(behind_node, *holders)
    if not IS_CONTROL:
        assert wait_until(lambda: "keep another replica" in str(cluster.get_status(gateway)), 60), (
            "the snapshot is not blocked"
        )
        result = cluster.run_command(
            "node", "trust-disk", "--all", "--accept-data-loss", nodes=holders, timeout_seconds=20
        )
        log_step("trust-disk:", result.returncode, result.stdout, result.stderr)

    def is_leader():
        partitions = cluster.get_status(gateway).get("partitions")
        return partitions and partitions[partition_id]["leader"] == leader_id

    assert wait_until(is_leader, 60), f"no leader change: {cluster.get_status(gateway)['summary']}"
    records = []
    async with tandemlog.connect(cluster.get_address(behind_node), pin_gateway=True) as client:
        follow = client.follow(sender, 1)
        cluster.start_nodes(peers[0])
        try:
            async with asyncio.timeout(15):
                records.append(await anext(aiter(follow)))
        except tandemlog.TandemError as error:
            if error.code.name != "RECORD_DAMAGED" and not cluster.processes[behind_node].poll():
                raise
        except TimeoutError:
            pass
    async with tandemlog.connect(cluster.get_address(gateway)) as client:
        assert (await client.stat(sender)).next_offset == 2, "the transaction has not committed"
    exit_code = cluster.processes[behind_node].poll()
    malformed_count = cluster.read_output(behind_node).count("bytes has fields of")
    return (
        (IS_CONTROL and not records)
        or any(record.data != DATA for record in records)
        or exit_code is not None
        or malformed_count,
        f"the follow has delivered {records}; the leader has sent {malformed_count} malformed "
        f"records, and its exit code is {exit_code}",
    )


run_scenario(run)
