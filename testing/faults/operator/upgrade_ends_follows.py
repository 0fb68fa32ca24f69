"""An upgrade that loses nothing must not end follows with HISTORY_CHANGED.

A cluster of 0.1.0 has once run `partition recover`, and is healthy again. Follows are opened after
that. All nodes are then killed under load, and start with this version.
--control omits the recovery.
"""

import asyncio
import collections
import random
import signal
import time

from old_release import select_current_release, select_old_release
from rig import IS_CONTROL, Servers, run_scenario

# isort: split
import tandemlog

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(200)]


def upgrade_nodes(servers):
    servers.signal_nodes([0], signal.SIGSTOP)  # Makes sure that transactions are in doubt.
    time.sleep(0.15)
    servers.kill_nodes(NODES)
    select_current_release()
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), "the upgraded cluster is not healthy"


async def run_load(servers):
    acknowledged, errors, stop_event = {}, collections.Counter(), asyncio.Event()

    async def follow_stream(stream):
        try:
            async for _ in client.follow(stream):
                pass
        except tandemlog.TandemError as error:
            errors[error.code.name] += 1

    async def commit_exchanges(sender):
        while not stop_event.is_set():
            streams, data = (sender, random.choice(STREAMS)), random.randbytes(8).hex()
            transaction = tandemlog.Transaction().append(streams[0], data).append(streams[1], data)
            offsets = (await client.commit(transaction)).offsets
            acknowledged.update(dict.fromkeys(zip(streams, offsets, strict=True), data))
            await asyncio.sleep(random.uniform(0, 0.03))

    async with tandemlog.connect(servers.get_address(2), pin_gateway=True) as client:
        follows = [asyncio.create_task(follow_stream(stream)) for stream in STREAMS]
        writers = asyncio.gather(*map(commit_exchanges, STREAMS))
        await asyncio.sleep(4)
        assert not errors, f"follows ended before the upgrade: {errors}"
        await asyncio.to_thread(upgrade_nodes, servers)
        await asyncio.sleep(3)
        stop_event.set()
        await writers
        for follow in follows:
            follow.cancel()
        return acknowledged, dict(errors)


def check_upgrade():
    servers = Servers()
    select_old_release(servers)
    servers.form_cluster(NODES if IS_CONTROL else range(5), "--partitions", "10")
    if not IS_CONTROL:
        servers.kill_nodes([3, 4])
        arguments = ["--lost", servers.get_addresses([3, 4]), "--accept-data-loss"]
        assert servers.run_command(NODES, "partition", "recover", *arguments).returncode == 0
        assert servers.wait_healthy(0), "the recovered cluster is not healthy"
    acknowledged, errors = asyncio.run(run_load(servers))
    records = servers.read_records(0, STREAMS, 30)
    lost_count = sum(records.get(key) != data for key, data in acknowledged.items())
    return (
        errors or lost_count,
        f"{sum(errors.values())} of {len(STREAMS)} follows ended {errors}; "
        f"{lost_count} of {len(acknowledged)} records lost",
    )


run_scenario(check_upgrade)
