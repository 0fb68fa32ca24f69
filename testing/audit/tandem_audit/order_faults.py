"""Changes leaders, whose clocks then differ, under callers that depend on one order of events."""

import asyncio
import itertools
import random
import time

from .cluster import Node
from .connection import Connection, Endpoint, run_in_background
from .fault_context import FaultContext
from .history import History, Stat, StreamChange
from .python_client import PythonClient
from .wire import FrameType, encode_bytes, encode_var

DRAIN_COUNT = 14
GROUP_STREAM_COUNT = 12
PADDING_COUNT = 4000
PADDING_NAMES = b"".join(encode_bytes(f"unused/{index}") for index in range(PADDING_COUNT))
"""These streams make a snapshot last for several changes."""


class OrderedChanges:
    """One client changes a group of streams, one change at a time. Others take snapshots of it."""

    def __init__(self, endpoint: Endpoint, history: History) -> None:
        self._endpoint = endpoint
        self._history = history
        self._start_group()

    def _start_group(self) -> None:
        self._group = f"ordered/{time.time_ns():x}"
        self._streams = [f"{self._group}/{index}" for index in range(GROUP_STREAM_COUNT)]

    async def run_changes(self) -> None:
        client = PythonClient(self._endpoint, self._history)
        try:
            while True:
                await self._change_group(client)
                self._start_group()
        finally:
            await client.close()

    async def _change_group(self, client: PythonClient) -> None:
        """Moves a record through the streams twice. The second pass deletes what it has left."""
        steps = [(self._streams[0], 0, 1, False)]
        visits = [(stream, offset) for offset in (0, 1) for stream in self._streams]
        for (source, source_offset), (target, offset) in itertools.pairwise(visits):
            append = (target, offset, offset + 1, False)
            trim = (source, source_offset + 1, source_offset + 1, False)
            steps += [trim, append, (source, 2, 2, True)] if source_offset else [append, trim]
        for stream, first_offset, next_offset, is_deleted in steps:
            change = StreamChange(
                self._group, stream, first_offset, next_offset, is_deleted, time.monotonic()
            )
            if not await client.apply_change(change, is_append=first_offset < next_offset):
                return

    async def run_snapshots(self) -> None:
        connection = Connection(self._endpoint)
        async with run_in_background(connection.run()):
            while True:
                await asyncio.sleep(random.uniform(0, 0.04))
                streams, start_time = self._streams, time.monotonic()
                body = b"\1" + encode_var(len(streams) + PADDING_COUNT)
                body += b"".join(map(encode_bytes, streams)) + PADDING_NAMES
                response = await connection.send_request(FrameType.STAT, body)
                timestamp, _ = response.read_i64(), response.read_var()
                states = [response.read_state(stream) for stream in streams]
                snapshot = Stat(start_time, time.monotonic(), timestamp, states)
                self._history.group_snapshots.append(snapshot)


async def change_leaders(context: FaultContext, node: Node) -> None:
    endpoint, workload = context.cluster.administrator, context.workload
    operator = Connection(endpoint)
    changes = OrderedChanges(endpoint, context.history)
    async with run_in_background(
        operator.run(),
        changes.run_changes(),
        changes.run_snapshots(),
        changes.run_snapshots(),
        workload.run_http_caller(endpoint.addresses),
        workload.run_http_caller([node.address]),
    ):
        members = (await operator.get_status())["nodes"]
        node_id = next(each["id"] for each in members if each["address"] == node.address)
        # Transactions on several partitions would even out the leaders' clocks.
        with workload.suspend_load():
            for is_cancel in [False, True] * DRAIN_COUNT:
                await asyncio.sleep(0.7)
                arguments = {"node": node_id, "leaders_only": True, "cancel": is_cancel}
                await operator.run_admin_command("drain", arguments)
        async with context.make_unreachable(node):
            await context.sleep_between(2, 3)
        await context.sleep_between(2, 3)
