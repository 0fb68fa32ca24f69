"""A trim must not disturb the start of a follow from `last`, unless leadership moves.

The cluster has one node. Writers append 5 records and trim all earlier ones. Readers take the first
3 records of a follow from `last(3)`, or read from `last(3)`, through a proxy that resets its
connections. --control leaves out the resets.
"""

import asyncio
import collections
import contextlib
import random
import time

import rig

import tandemlog
from tandemlog import Position, Transaction

PROXY_PORT = rig.FIRST_PORT + rig.PROXY_PORT_OFFSET
DURATION_SECONDS = 20
STREAMS = ["agent-1", "agent-2", "agent-3"]


async def copy_bytes(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(65536):
            await asyncio.sleep(0.005)
            writer.write(data)


async def serve_connection(reader, writer):
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", rig.FIRST_PORT)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None if rig.IS_CONTROL else random.uniform(0.05, 0.4)):
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))
    writer.transport.abort()
    node_writer.transport.abort()


async def append_and_trim(client, stream):
    transaction = Transaction()
    for _ in range(5):
        transaction.append(stream, "x" * 30_000)
    result = await client.commit(transaction)
    await client.trim(stream, result.offsets[0])
    await asyncio.sleep(0.03)


async def read_last(client, stream):
    assert len([record async for record in client.read(stream, Position.last(3))]) in (0, 3)


async def follow_last(client, stream):
    with client.follow(stream, Position.last(3)) as follow:
        for _ in range(3):
            await anext(follow)


async def repeat_operation(operation, port, stream, outcomes):
    deadline = time.monotonic() + DURATION_SECONDS + (3 if operation is append_and_trim else 0)
    async with tandemlog.connect(f"127.0.0.1:{port}", pin_gateway=True) as client:
        while time.monotonic() < deadline:
            try:
                await operation(client, stream)
                outcomes[operation.__name__, "ok"] += 1
            except tandemlog.TandemError as error:
                outcomes[operation.__name__, error.code.name] += 1


async def run_clients():
    await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)
    outcomes = collections.Counter()
    roles = [(append_and_trim, rig.FIRST_PORT)]
    roles += 4 * [(read_last, PROXY_PORT), (follow_last, PROXY_PORT)]
    await asyncio.gather(
        *(repeat_operation(*role, stream, outcomes) for role in roles for stream in STREAMS)
    )
    return any(outcome != "ok" for _, outcome in outcomes), f"outcomes: {dict(outcomes)}"


def run_cluster():
    rig.Cluster(1).initialize("--partitions", "6")
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)
    return loop.run_until_complete(run_clients())


rig.run_scenario(run_cluster)
