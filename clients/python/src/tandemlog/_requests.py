"""Sends idempotent requests, and repeats them until their timeout."""

import asyncio
import itertools
from collections import OrderedDict
from collections.abc import Callable
from typing import Any, TypeVar

from . import _wire as wire
from ._clock import get_backoff_seconds
from ._connection import GatewayConnection
from ._limits import MAX_FRAME_BYTES, MAX_REQUESTS_PER_CONNECTION, check_limit
from ._wire import MalformedFrameError, Reader
from .errors import ErrorCode, TandemError, copy_error, create_timeout_message
from .values import StreamState, StreamSummary

_Result = TypeVar("_Result")

_MAX_REQUEST_BYTES = MAX_FRAME_BYTES - 16
_REQUESTS_PER_BACKOFF_STEP = 256
_MAX_BACKOFF_FACTOR = 20
_MUTATING_FRAME_TYPES = (wire.TRIM, wire.DELETE, wire.ADMIN)
_DELETED_FLAG = 1
_CLOSED_FLAG = 2
_METADATA_FLAG = 4
_START_OFFSET_FLAG = 8


class _Request:
    def __init__(
        self, frame_type: int, body: bytes, decode: Callable[[Reader], object], last_fields: bytes
    ) -> None:
        self.last_fields = last_fields
        self.frame_type = frame_type
        self.body = body
        self.decode = decode
        self.future: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        # The transmissions that no final error has answered. Each may take effect, even later.
        self.unresolved_send_count = 0
        self.failure_count = 0
        self.last_error: TandemError | None = None

    def fail(self, error: TandemError) -> None:
        if not self.future.done():
            is_outcome_known = (
                self.unresolved_send_count == 0 or self.frame_type not in _MUTATING_FRAME_TYPES
            )
            self.future.set_exception(copy_error(error, is_outcome_known=is_outcome_known))


class RequestTable:
    def __init__(self, gateway: GatewayConnection, timeout: float) -> None:
        self._gateway = gateway
        self._timeout = timeout
        self._unfinished: set[_Request] = set()
        self._unsent: OrderedDict[_Request, None] = OrderedDict()
        # A request that timed out stays here until its response, as it does at the gateway.
        self._in_flight: dict[int, _Request] = {}
        self._request_ids = itertools.count(1)
        # The number of requests that wait to be repeated.
        self._backoff_count = 0
        self._close_reason: TandemError | None = None

    async def run_request(
        self,
        frame_type: int,
        body: bytes,
        decode: Callable[[Reader], _Result],
        last_fields: bytes = b"",
    ) -> _Result:
        """`last_fields` follow the `seen_timestamp` that each transmission adds."""
        check_limit("request size in bytes", len(body), _MAX_REQUEST_BYTES)
        if self._close_reason:
            raise copy_error(self._close_reason, is_outcome_known=True)
        request = _Request(frame_type, body, decode, last_fields)
        self._unfinished.add(request)
        self._queue_to_send(request)
        timer = self._gateway.loop.call_later(self._timeout, self._on_timeout, request)
        try:
            result: _Result = await request.future
            return result
        finally:
            timer.cancel()
            self._unfinished.remove(request)
            self._unsent.pop(request, None)

    def has_unanswered_requests(self) -> bool:
        return bool(self._in_flight)

    def on_disconnected(self) -> None:
        for request in self._in_flight.values():
            self._queue_to_send(request)
        self._in_flight.clear()

    def on_response(self, reader: Reader) -> None:
        request_id = reader.read_varint()
        request = self._in_flight.get(request_id)
        if request is None:
            raise MalformedFrameError(f"RESPONSE has unknown request_id {request_id}")
        if reader.read_byte():
            self._on_error(request, reader.read_error())
        elif not request.future.done():
            request.future.set_result(request.decode(reader))
        del self._in_flight[request_id]

    def send_queued(self) -> None:
        while self._unsent and len(self._in_flight) < MAX_REQUESTS_PER_CONNECTION:
            request, _ = self._unsent.popitem(last=False)
            # Its caller may have been told "failed" in this loop iteration.
            if not request.future.done():
                request.unresolved_send_count += 1
                request_id = next(self._request_ids)
                self._in_flight[request_id] = request
                fields = wire.encode_varint(request_id)
                body = request.body
                if request.frame_type in (wire.TRIM, wire.DELETE):
                    body += wire.INT64.pack(self._gateway.seen_timestamp)
                self._gateway.send_frame(request.frame_type, fields, body + request.last_fields)

    def close(self, reason: TandemError) -> None:
        self._close_reason = reason
        for request in self._unfinished:
            request.fail(reason)

    def _on_error(self, request: _Request, error: TandemError) -> None:
        if error.is_retryable:
            request.last_error = error
            request.failure_count += 1
            self._backoff_count += 1
            # The backoff grows further while many requests repeat, so they leave time for others.
            factor = 1 + self._backoff_count // _REQUESTS_PER_BACKOFF_STEP
            factor = min(factor, request.failure_count, _MAX_BACKOFF_FACTOR)
            delay = get_backoff_seconds(request.failure_count) * factor
            self._gateway.loop.call_later(delay, self._end_backoff, request)
        else:
            request.unresolved_send_count -= 1
            request.fail(error)

    def _end_backoff(self, request: _Request) -> None:
        self._backoff_count -= 1
        self._queue_to_send(request)

    def _queue_to_send(self, request: _Request) -> None:
        if not request.future.done():
            self._unsent[request] = None
            self._gateway.defer_flush()

    def _on_timeout(self, request: _Request) -> None:
        cause = request.last_error if self._gateway.is_ready else self._gateway.last_error
        # A node that is cut off refuses a command, and then sends the client away.
        if request.frame_type == wire.ADMIN:
            cause = request.last_error or cause
        message = create_timeout_message("the request", self._timeout, cause)
        request.fail(TandemError(ErrorCode.TIMEOUT, message))


def read_state(reader: Reader) -> StreamState:
    first_offset, next_offset, flags = (
        reader.read_varint(),
        reader.read_varint(),
        reader.read_byte(),
    )
    cursors = {reader.read_string(): reader.read_int64() for _ in range(reader.read_varint())}
    state = StreamState(first_offset, next_offset, bool(flags & _DELETED_FLAG), cursors)
    if flags & _CLOSED_FLAG:
        state.is_closed = True
    if flags & _METADATA_FLAG:
        state.metadata = Reader(reader.read_bytes()).read_string_pairs()
    if flags & _START_OFFSET_FLAG:
        state.start_offset = reader.read_varint()
    return state


def read_stat_result(
    reader: Reader, stream_count: int
) -> tuple[int, list[StreamState], list[bytes]]:
    """Returns the timestamp, the states, and the branches of their histories."""
    timestamp, state_count = reader.read_int64(), reader.read_varint()
    if state_count != stream_count:
        raise MalformedFrameError(f"STAT has {state_count} states for {stream_count} streams")
    states = [read_state(reader) for _ in range(state_count)]
    return timestamp, states, [reader.read_bytes() for _ in states]


def read_stat_page(reader: Reader) -> tuple[int, list[StreamState]]:
    """Returns the timestamp and the states."""
    return reader.read_int64(), [read_state(reader) for _ in range(reader.read_varint())]


def read_stream_page(reader: Reader) -> list[StreamSummary]:
    """Skips the snapshot, and returns the streams."""
    reader.index += wire.INT64_PAIR.size
    return [
        StreamSummary(reader.read_string(), reader.read_varint(), reader.read_varint())
        for _ in range(reader.read_varint())
    ]
