"""Revokes a token while a node cannot hear of it, and then uses the token at that node."""

import asyncio
import contextlib
import dataclasses
import json
import os
import time
from signal import SIGCONT, SIGSTOP

from .cluster import Node
from .command_line import run_command
from .connection import open_session
from .fault_context import FaultContext
from .history import Submission
from .wire import FrameType, encode_bytes, encode_frame, encode_transaction, encode_var, read_frame

SESSION_COUNT = 16
CLOSE_TIMEOUT_SECONDS = 30


async def revoke_during_pause(context: FaultContext, node: Node) -> None:
    other_addresses = [other.address for other in context.list_others(node)]
    administrator = dataclasses.replace(context.cluster.administrator, addresses=other_addresses)
    name = f"revoked-{time.time_ns():x}"
    streams = [f"{name}/{index}" for index in range(SESSION_COUNT)]
    grant = f"--allow=append,sender,manage:{name}/"
    token = (await run_command(administrator, "token", "create", name, grant)).strip()
    await run_command(administrator, "append", *(word for each in streams for word in (each, "x")))
    holder = dataclasses.replace(administrator, credential=token)
    sessions = [await open_session(holder, node.address, os.urandom(16)) for _ in streams]
    submit_time = await read_cluster_time(*sessions[0][:2])

    node.send_signal(SIGSTOP)
    await asyncio.sleep(2)
    await run_command(administrator, "token", "revoke", name)
    for stream, (_, writer, _) in zip(streams, sessions, strict=True):
        writer.write(encode_writes(stream, submit_time))
    await asyncio.sleep(0.2)
    node.send_signal(SIGCONT)

    async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
        for reader, writer, _ in sessions:
            with contextlib.suppress(OSError):
                await reader.read()
            writer.transport.abort()
    for line in (await run_command(administrator, "stat", "--json", *streams)).splitlines():
        state = json.loads(line)
        if (state["first_offset"], state["next_offset"]) != (0, 1):
            context.history.failures.append(f"a revoked token wrote at {node.address}: {line}")


async def read_cluster_time(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bytes:
    """Returns the encoded `cluster_micros` of a PONG."""
    writer.write(encode_frame(FrameType.PING, b""))
    while True:
        frame_type, body = await read_frame(reader)
        if frame_type == FrameType.PONG:
            return body.read_raw(8)


def encode_writes(stream: str, submit_time: bytes) -> bytes:
    """Returns the frames of a commit, a trim and a delete."""
    transaction = encode_transaction(Submission("", "revoked", stream, [stream], [1]))
    return (
        encode_frame(FrameType.COMMIT, encode_var(1, 0, 0) + submit_time + bytes(8) + transaction)
        + encode_frame(FrameType.TRIM, encode_var(1) + encode_bytes(stream) + encode_var(1))
        + encode_frame(FrameType.DELETE, encode_var(2) + encode_bytes(stream))
    )
