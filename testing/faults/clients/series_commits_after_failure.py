"""A series' second transaction commits although its first has definitely failed.

One sender pipelines step 1 of a series, a transaction outside the series, and step 2. Step 1 gets
an ordinary CONFLICT from another client's contention. The link then delays the other two frames by
1.5 s, so step 1 times out and the client moves to another node.
--control leaves out the transaction in between.
"""

import asyncio
import contextlib

import rig

import tandemlog
from tandemlog import Transaction

DELAY_SECONDS = 1.5
PROXY_PORTS = [rig.FIRST_PORT + rig.PROXY_PORT_OFFSET + node for node in range(3)]


class DelayingProxy:
    """Forwards frames unchanged, and pauses one connection after the frame that has `marker`."""

    def __init__(self):
        self.marker = None
        self.tasks = set()

    async def copy_frames(self, reader, writer):
        with contextlib.suppress(OSError, EOFError):
            while True:
                length = await reader.readexactly(4)
                body = await reader.readexactly(int.from_bytes(length, "big"))
                writer.write(length + body)
                if self.marker and self.marker in body:
                    self.marker = None
                    await asyncio.sleep(DELAY_SECONDS)
        writer.close()

    async def serve_connection(self, reader, writer):
        node_port = writer.get_extra_info("sockname")[1] - rig.PROXY_PORT_OFFSET
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
        self.tasks.add(asyncio.create_task(self.copy_frames(reader, node_writer)))
        self.tasks.add(asyncio.create_task(self.copy_frames(node_reader, writer)))


def add_compare_and_set(transaction, stream, value):
    return transaction.expect_cursor(stream, "turn", value).set_cursor(stream, "turn", value + 1)


async def run_attempt(proxy, stream):
    """Returns the outcomes of both steps, and the stream's records."""
    async with (
        tandemlog.connect(
            [f"127.0.0.1:{port}" for port in PROXY_PORTS], pin_gateway=True
        ) as client,
        tandemlog.connect(f"127.0.0.1:{rig.FIRST_PORT}") as competitor,
    ):
        # After a competitor has lost, a winner's next attempt gets CONFLICT for 100 ms.
        with contextlib.suppress(tandemlog.TandemError):
            await competitor.commit(add_compare_and_set(Transaction(), stream, 99))
        await client.commit(add_compare_and_set(Transaction(), stream, 0))
        proxy.marker = b"step 1"
        series = tandemlog.TransactionSeries(stream)
        first = add_compare_and_set(series.create_transaction(), stream, 1).append(stream, "step 1")
        futures = [client.commit(first, timeout=0.5)]
        if not rig.IS_CONTROL:
            futures.append(client.commit(Transaction().append(stream, "log line")))
        futures.append(client.commit(series.create_transaction().append(stream, "step 2")))
        outcomes = await asyncio.gather(*futures, return_exceptions=True)
        await asyncio.sleep(DELAY_SECONDS + 1)
        return outcomes[0], outcomes[-1], [record.text async for record in competitor.read(stream)]


async def run_attempts():
    proxy = DelayingProxy()
    for port in PROXY_PORTS:
        await asyncio.start_server(proxy.serve_connection, "127.0.0.1", port)
    staged_count = violation_count = 0
    for index in range(6):
        first, second, records = await run_attempt(proxy, f"agent-{index}")
        if isinstance(first, tandemlog.TandemError) and first.is_outcome_known:
            print(f"step 1: {first.code.name}; step 2: {second}; stream: {records}")
            staged_count += 1
            violation_count += "step 2" in records
    assert staged_count, "step 1 never failed"
    return violation_count > 0, (
        f"step 2 was stored without step 1 in {violation_count} of {staged_count} staged attempts"
    )


def run_series():
    rig.Cluster(3).initialize("--partitions", "6")
    return asyncio.run(run_attempts())


rig.run_scenario(run_series)
