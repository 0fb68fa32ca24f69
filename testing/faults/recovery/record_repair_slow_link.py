#!/usr/bin/env python3
"""Damage to a 4 MiB record on its leader is never repaired over a link of 40 Mbit/s, so the
record is unreadable.

Needs root, for a network namespace. --control reads over the same link without the damage.
"""

from rig import (
    IS_CONTROL,
    MIB,
    Cluster,
    LogFiles,
    enter_network_namespace,
    limit_bandwidth,
    os,
    read_data,
    run_scenario,
    select_led_streams,
    tandemlog,
    wait_for_leader,
)


async def run():
    cluster = Cluster(3).form_cluster()
    data = os.urandom(4 * MIB)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        node_id = cluster.get_node_status(0)["id"]
        stream = (
            await select_led_streams(client, node_id, [f"agent-{index}" for index in range(20)])
        )[0]
        await client.commit(tandemlog.Transaction().append(stream, data))
        cluster.stop_nodes(0)
        log = LogFiles(cluster.get_data_directory(0))
        if not IS_CONTROL:
            log.write_block(
                log.start_position + log.read_bytes().index(data[:64]), bytes([data[0] ^ 0b11])
            )
        limit_bandwidth("40mbit", burst="128kb")
        cluster.start_nodes(0)
        await wait_for_leader(client, node_id, [stream])
        try:
            assert await read_data(client, stream) == [data]
        except tandemlog.TandemError as error:
            events = {
                event: cluster.get_event_count(0, event)
                for event in ("record.damaged", "record.repaired")
            }
            return True, f"the read fails with {error.code.name}; {events}"
        return False, "the record is readable"


enter_network_namespace()
run_scenario(run)
