#!/usr/bin/env python3
"""While one partition has no majority, one transaction in doubt stops retention and the cleaner for
unrelated streams.

Two of six nodes are killed. The load goes only to partitions that keep their majority, under
`--max-age 2s`. --control has the same outage, but the exchanges end before the second kill.
"""

from rig import (
    FIRST_PORT,
    IS_CONTROL,
    Cluster,
    append_records,
    asyncio,
    collections,
    count_outcomes,
    log_step,
    run_scenario,
    signal,
    tandemlog,
    try_commit,
)


async def run():
    cluster = Cluster(
        6, ["--checkpoint-interval", "2s", "--max-log-size", "400MiB"], max_ram="400m"
    ).form_cluster("--partitions", "6")
    status = cluster.get_status()
    node_indexes = {
        node["id"]: int(node["address"].split(":")[1]) - FIRST_PORT for node in status["nodes"]
    }
    replicas = {partition["id"]: set(partition["replicas"]) for partition in status["partitions"]}
    controller_ids = set(status["controller"]["members"])
    killed_ids = next(
        {first, second}
        for members in replicas.values()
        for first in members
        for second in members
        if first < second and len({first, second} & controller_ids) * 2 < len(controller_ids)
    )
    unavailable = [partition for partition, members in replicas.items() if killed_ids <= members]
    live_nodes = [index for node_id, index in node_indexes.items() if node_id not in killed_ids]
    log_step("replicas", replicas, "killed", killed_ids, "unavailable partitions", unavailable)

    async with (
        tandemlog.connect(cluster.get_addresses(live_nodes), commit_timeout=5) as client,
        tandemlog.connect(cluster.get_addresses(live_nodes)) as other_client,
    ):
        await client.run_admin_command("retention", {"prefix": "load-", "max_age_s": 2})
        partitions = {
            name: (await client.explain(name))["partition"]
            for prefix in ("load", "agent")
            for name in (f"{prefix}-{index}" for index in range(80))
        }
        # The partition that shares the fewest nodes with the unavailable ones.
        healthy = min(
            set(replicas) - set(unavailable),
            key=lambda partition: sum(
                len(replicas[partition] & replicas[other]) for other in unavailable
            ),
        )
        streams = [
            name
            for name, partition in partitions.items()
            if partition == healthy and name.startswith("load")
        ]
        sender, receiver = (
            next(
                name
                for name, found in partitions.items()
                if found == partition and name.startswith("agent")
            )
            for partition in (healthy, unavailable[0])
        )
        first_node, second_node = (node_indexes[node_id] for node_id in killed_ids)
        cluster.kill_nodes(first_node)
        await asyncio.sleep(3)
        exchanges = []
        for index in range(200):
            is_last_before_kill = index == 100 and not IS_CONTROL
            if is_last_before_kill:
                # Without a predecessor, the sender's partition votes first and cannot abort alone.
                await asyncio.gather(*exchanges)
                cluster.signal_nodes(signal.SIGSTOP, second_node)
            transaction = (
                tandemlog.Transaction().append(sender, "receipt").append(receiver, "result")
            )
            exchanges.append(asyncio.create_task(try_commit(other_client, transaction)))
            await asyncio.sleep(0.1 if is_last_before_kill else 0.002)
            if is_last_before_kill:
                cluster.signal_nodes(signal.SIGKILL, second_node)
        log_step("exchanges:", dict(collections.Counter(await asyncio.gather(*exchanges))))
        await other_client.close()
        await asyncio.sleep(3)
        cluster.kill_nodes(second_node)
        assert IS_CONTROL or (await client.explain(sender))["blocked_by"], (
            "no transaction is in doubt"
        )

        written_mib, refusal = 0, None
        while written_mib < 500 and refusal is None:
            try:
                await asyncio.gather(append_records(client, streams, 4), asyncio.sleep(0.4))
                written_mib += 4
            except tandemlog.TandemError as error:
                refusal = error.code.name
        await asyncio.sleep(20)
        retained_count = sum(
            [
                (state := await client.stat(stream)).next_offset - state.first_offset
                for stream in streams
            ]
        )
        outcomes = await count_outcomes(client, streams)
        log_step(
            f"20 s after {written_mib} MiB in partition {healthy}: {retained_count} records "
            f"are not expired;",
            outcomes,
            "MiB used",
            cluster.list_used_mib(live_nodes),
        )
        for stream in streams:
            await client.trim(stream, (await client.stat(stream)).next_offset)
        await asyncio.sleep(20)
        final_outcomes = await count_outcomes(client, streams)
        log_step(
            "20 s after trimming every record:",
            final_outcomes,
            "MiB used",
            cluster.list_used_mib(live_nodes),
        )
    return (
        refusal or retained_count,
        f"{retained_count} records outlived max-age; commits {outcomes}; after trimming "
        f"everything {final_outcomes}",
    )


run_scenario(run)
