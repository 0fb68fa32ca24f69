"""Follows that a full gateway refuses make the client give up its established follows.

Each of three nodes has `follow-memory` for about 8,000 follows, and one client with 7,500. No node
fails. The one client that is not pinned then opens 1,000 more. Its first 7,500 follows must go on
receiving records. --control opens 100 more, which fit.
"""

import asyncio
import time

import rig

import tandemlog

STREAMS = [f"agent-{index:05}" for index in range(7500)]
PROBE_STREAMS = STREAMS[::75]
EXTRA_STREAMS = [f"extra-{index:05}" for index in range(100 if rig.IS_CONTROL else 1000)]
MAX_DELAY_SECONDS = 5


async def collect_delays(follows, send_times, delays):
    async for record in follows:
        delays[record.stream, record.offset] = time.monotonic() - send_times[record.offset]


async def run_clients(cluster):
    client = tandemlog.Client(cluster.get_addresses())
    await client.wait_connected()
    follows = client.follow_many(STREAMS)
    await follows.wait_opened()
    for address in set(cluster.get_addresses().split(",")) - {client.gateway_address}:
        writer = tandemlog.Client(address, pin_gateway=True)
        await writer.follow_many(STREAMS).wait_opened()
    send_times, delays = [], {}
    collector = asyncio.create_task(collect_delays(follows, send_times, delays))
    for index in range(45):
        if index == 3:
            assert len(delays) == 3 * len(PROBE_STREAMS), "the follows do not receive records"
            client.follow_many(EXTRA_STREAMS)
        transaction = tandemlog.Transaction()
        for stream in PROBE_STREAMS:
            transaction.append(stream, "value")
        send_times.append(time.monotonic())
        await writer.commit(transaction)
        await asyncio.sleep(1)
    assert not collector.done(), f"a follow ended: {collector}"
    all_delays = [
        delays.get((stream, offset), time.monotonic() - send_time)
        for stream in PROBE_STREAMS
        for offset, send_time in enumerate(send_times)
    ]
    late_count = sum(delay > MAX_DELAY_SECONDS for delay in all_delays)
    return late_count > 0, (
        f"{late_count} of {len(all_delays)} records of established follows took over "
        f"{MAX_DELAY_SECONDS} s, up to {max(all_delays):.1f} s; "
        f"{client.statistics.reconnects} reconnects"
    )


def run_extra_follows():
    cluster = rig.Cluster(3, server_options=["--follow-memory", "2MiB"])
    return asyncio.run(run_clients(cluster.initialize("--partitions", "6")))


rig.run_scenario(run_extra_follows)
