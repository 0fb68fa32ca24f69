"""One connection to a gateway, which moves to a random node when it fails."""

import asyncio
import contextlib
import hashlib
import itertools
import json
import os
import random
import ssl
import time
from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass
from typing import Any

from .wire import (
    RETRYABLE_ERRORS,
    Decoder,
    FrameType,
    ServerError,
    encode_bytes,
    encode_frame,
    encode_hello,
    encode_var,
    read_frame,
)

SILENCE_TIMEOUT_SECONDS = 2.5


@dataclass
class Endpoint:
    addresses: list[str]
    """Read before each connection, so the owner may change it."""
    credential: str = ""
    ca_file: str | None = None


async def open_session(
    endpoint: Endpoint, address: str, identity: bytes
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter, Decoder]:
    """Returns the streams and the body of WELCOME. Raises ServerError for CONNECTION_ERROR."""
    host, _, port = address.rpartition(":")
    context = ssl.create_default_context(cafile=endpoint.ca_file) if endpoint.ca_file else None
    async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
        reader, writer = await asyncio.open_connection(host, int(port), ssl=context)
        try:
            writer.write(encode_hello(endpoint.credential, identity))
            frame_type, body = await read_frame(reader)
            if frame_type == FrameType.CONNECTION_ERROR:
                raise body.read_error()
            if frame_type == FrameType.GOAWAY:
                raise ConnectionResetError(f"{address} answered HELLO with GOAWAY")
            if frame_type != FrameType.WELCOME:
                raise ValueError(f"{address} answered HELLO with frame type {frame_type}")
        except BaseException:
            writer.transport.abort()
            raise
    return reader, writer, body


class Connection:
    """Serves requests. A subclass adds commits and follows."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.identity = os.urandom(16)
        self.client_id = hashlib.sha256(self.identity).hexdigest()[:16]
        """Replaced by the id in WELCOME, which differs with a token."""
        self.address = ""
        self.commit_window_bytes = 0
        self.is_reading = True
        self.obeys_goaway = True
        self._endpoint = endpoint
        self._writer: asyncio.StreamWriter | None = None
        self._clock_offset_micros = 0
        self._request_ids = itertools.count(1)
        self._requests: dict[int, tuple[bytes, asyncio.Future[Decoder]]] = {}

    def on_connected(self) -> None:
        """Called after each WELCOME."""

    def on_tick(self) -> None:
        """Called ten times a second while connected."""

    def on_frame(self, frame_type: int, body: Decoder) -> None:
        """Called for each frame that is not about the connection or a request."""

    def is_connected(self) -> bool:
        return self._writer is not None and not self._writer.is_closing()

    def get_cluster_micros(self) -> int:
        return time.monotonic_ns() // 1000 + self._clock_offset_micros

    def _read_cluster_time(self, body: Decoder) -> None:
        self._clock_offset_micros = body.read_i64() - time.monotonic_ns() // 1000

    def send(self, frame_type: FrameType, body: bytes = b"") -> None:
        if self._writer is not None and self.is_connected():
            self._writer.write(encode_frame(frame_type, body))

    def reconnect(self) -> None:
        if self._writer is not None:
            self._writer.transport.abort()

    async def run(self) -> None:
        """Keeps the connection open until cancelled. Cancellation acts as a client crash."""
        while True:
            self.address = random.choice(self._endpoint.addresses)
            try:
                await self._serve_session()
            except (OSError, EOFError):
                pass
            except ServerError as error:
                # A node that has just lost its disk does not know the tokens yet.
                if error.name not in RETRYABLE_ERRORS and error.name != "UNAUTHENTICATED":
                    raise
            await asyncio.sleep(0.1)

    async def _serve_session(self) -> None:
        reader, writer, welcome = await open_session(self._endpoint, self.address, self.identity)
        ticker = asyncio.create_task(self._run_ticks())
        try:
            welcome.read_var()
            welcome.read_var()
            if welcome.read_i64() == 0:
                return
            welcome.read_var()
            self._read_cluster_time(welcome)
            self.commit_window_bytes = welcome.read_var()
            for _ in range(welcome.read_var()):
                welcome.read_string()
            self.client_id = welcome.read_raw(8).hex()
            self._writer = writer
            for frame, _ in self._requests.values():
                writer.write(frame)
            self.on_connected()
            while self.is_connected():
                if not self.is_reading:
                    await asyncio.sleep(0.1)
                    continue
                async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
                    frame_type, body = await read_frame(reader)
                self._dispatch_frame(frame_type, body)
        finally:
            self._writer = None
            ticker.cancel()
            writer.transport.abort()

    async def _run_ticks(self) -> None:
        for tick in itertools.count():
            await asyncio.sleep(0.1)
            if tick % 4 == 0:
                self.send(FrameType.PING)
            self.on_tick()

    def _dispatch_frame(self, frame_type: int, body: Decoder) -> None:
        if frame_type == FrameType.CONNECTION_ERROR:
            raise body.read_error()
        if frame_type == FrameType.GOAWAY:
            if self.obeys_goaway:
                self.reconnect()
        elif frame_type == FrameType.PONG:
            self._read_cluster_time(body)
        elif frame_type == FrameType.COMMIT_WINDOW:
            self.commit_window_bytes = body.read_var()
        elif frame_type == FrameType.RESPONSE:
            request = self._requests.get(body.read_var())
            if request is not None and not request[1].done():
                request[1].set_result(body)
        else:
            self.on_frame(frame_type, body)

    async def send_request(self, frame_type: FrameType, body: bytes) -> Decoder:
        """Repeats the request until it has a result or an error that is not retryable."""
        while True:
            request_id = next(self._request_ids)
            future: asyncio.Future[Decoder] = asyncio.get_running_loop().create_future()
            numbered_body = encode_var(request_id) + body
            self._requests[request_id] = (encode_frame(frame_type, numbered_body), future)
            self.send(frame_type, numbered_body)
            try:
                response = await future
            finally:
                del self._requests[request_id]
            if response.read_u8() == 0:
                return response
            error = response.read_error()
            if error.name not in RETRYABLE_ERRORS:
                raise error
            await asyncio.sleep(0.1)

    async def get_status(self) -> dict[str, Any]:
        return await self.run_admin_command("status", {})

    async def run_admin_command(self, command: str, arguments: dict[str, Any]) -> dict[str, Any]:
        must_repeat = True
        while must_repeat:
            arguments, must_repeat = await self.send_admin_request(command, arguments)
        return arguments

    async def send_admin_request(
        self, command: str, arguments: dict[str, Any]
    ) -> tuple[dict[str, Any], bool]:
        """Returns the response's `json` and `must_repeat`."""
        body = encode_bytes(command) + encode_bytes(json.dumps(arguments))
        response = await self.send_request(FrameType.ADMIN, body)
        return json.loads(response.read_string()), bool(response.read_u8())

    async def find_partition(self, stream: str) -> int:
        response = await self.send_request(FrameType.EXPLAIN, encode_bytes(stream))
        return int(json.loads(response.read_string())["partition"])


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine[None, None, None]) -> AsyncIterator[None]:
    """Cancels `coroutines` at the end of the block. An exception in one of them ends the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


async def stop_task(task: asyncio.Task[None]) -> None:
    task.cancel()
    await asyncio.wait([task])
    with contextlib.suppress(asyncio.CancelledError):
        task.result()
