"""Finds the streams with a prefix, by the rules of "Name watches" in docs/reference/protocol.md."""

import logging
import math
from typing import Protocol

from . import _wire as wire
from ._connection import GatewayConnection
from ._limits import MAX_INT64
from ._wire import Reader
from .errors import TandemError, copy_error
from .values import StreamSummary

_logger = logging.getLogger("tandemlog")

# As an end offset, it keeps a stream from being reported again while it exists.
NO_END_OFFSET = MAX_INT64
_MIN_REOPEN_NAME_COUNT = 4096
_REFUSAL_DELAY_SECONDS = 1
_LISTED_FLAG = 1
_CAUGHT_UP_FLAG = 2


class WatchListener(Protocol):
    def on_stream_found(self, stream: StreamSummary, is_initial: bool) -> None:
        """Reports a new name, or one that is used again after `NameWatch.mark_ended`."""

    def on_stream_forgotten(self, stream: str) -> None:
        """Reports that the stream is deleted or has expired. It can come much later."""

    def on_listed(self) -> None:
        """Reports that every stream which existed when the watch was added has been found."""

    def on_watch_failed(self, error: TandemError) -> None: ...


class _Entry:
    __slots__ = ("end_offset", "next_offset", "watch_id")

    def __init__(self, watch_id: int, next_offset: int) -> None:
        # The latest `watch_id` that has announced it, and the highest announced next offset.
        self.watch_id = watch_id
        self.next_offset = next_offset
        self.end_offset = NO_END_OFFSET


class NameWatch:
    """Reports each stream once, from the gateway's announcements, which repeat names."""

    def __init__(self, prefix: str, listener: WatchListener) -> None:
        self.prefix = prefix
        self.listener = listener
        # Its id on the current connection, or 0.
        self.watch_id = 0
        self.entries: dict[str, _Entry] = {}
        self.has_caught_up = False
        self._reopen_name_count = math.inf

    def mark_ended(self, stream: str, end_offset: int) -> None:
        """Records that a follow has ended before `end_offset`, or with -1 before it opened."""
        if entry := self.entries.get(stream):
            entry.end_offset = entry.next_offset if end_offset < 0 else end_offset
            self._report_if_reused(stream, entry)
        elif self.has_caught_up:
            self.listener.on_stream_forgotten(stream)

    def on_names(self, reader: Reader) -> bool:
        """Returns whether the watch must open again, so that it can forget deleted streams."""
        flags = reader.read_byte()
        is_initial = bool(flags & _LISTED_FLAG) and not self.has_caught_up
        for _ in range(reader.read_varint()):
            stream = StreamSummary(reader.read_string(), reader.read_varint(), reader.read_varint())
            if entry := self.entries.get(stream.name):
                entry.watch_id = self.watch_id
                entry.next_offset = max(entry.next_offset, stream.next_offset)
                self._report_if_reused(stream.name, entry)
            else:
                self.entries[stream.name] = _Entry(self.watch_id, stream.next_offset)
                # A later listing does not show how much of a new stream is trimmed already.
                if flags & _LISTED_FLAG and not is_initial:
                    stream = stream._replace(first_offset=0)
                self.listener.on_stream_found(stream, is_initial)
        if flags & _CAUGHT_UP_FLAG:
            self._on_caught_up()
        elif len(self.entries) >= self._reopen_name_count:
            self._reopen_name_count = math.inf
            return True
        return False

    def _report_if_reused(self, stream: str, entry: _Entry) -> None:
        if entry.next_offset > entry.end_offset:
            summary = StreamSummary(stream, entry.end_offset, entry.next_offset)
            entry.end_offset = NO_END_OFFSET
            self.listener.on_stream_found(summary, False)

    def _on_caught_up(self) -> None:
        missing = [name for name, entry in self.entries.items() if entry.watch_id != self.watch_id]
        for name in missing:
            del self.entries[name]
            self.listener.on_stream_forgotten(name)
        self._reopen_name_count = max(_MIN_REOPEN_NAME_COUNT, 2 * len(self.entries))
        if not self.has_caught_up:
            self.has_caught_up = True
            self.listener.on_listed()


class WatchTable:
    """Keeps a client's watches open on its current connection."""

    def __init__(self, gateway: GatewayConnection) -> None:
        self._gateway = gateway
        self._watches: dict[NameWatch, None] = {}
        self._watches_by_id: dict[int, NameWatch] = {}
        self._last_id = 0
        self._close_reason: TandemError | None = None

    def add_watch(self, watch: NameWatch) -> None:
        if self._close_reason:
            self._fail_watch(watch, self._close_reason)
        else:
            self._watches[watch] = None
            self._send_open(watch)

    def remove_watch(self, watch: NameWatch) -> None:
        self._watches.pop(watch, None)
        self._send_close(watch)

    def on_connected(self) -> None:
        for watch in self._watches:
            self._send_open(watch)

    def on_disconnected(self) -> None:
        self._watches_by_id.clear()
        for watch in self._watches:
            watch.watch_id = 0

    def on_frame(self, frame_type: int, reader: Reader) -> None:
        """Ignores the frames that were in transit when their watch was closed."""
        watch = self._watches_by_id.get(reader.read_varint())
        if watch and frame_type == wire.WATCH_ENDED:
            self._on_ended(watch, reader.read_error())
        elif watch and watch.on_names(reader):
            self._send_close(watch)
            self._send_open(watch)

    def end_all(self, reason: TandemError) -> None:
        for watch in list(self._watches):
            self._fail_watch(watch, reason)

    def close(self, reason: TandemError) -> None:
        self._close_reason = reason
        self.on_disconnected()
        self.end_all(reason)

    def _on_ended(self, watch: NameWatch, error: TandemError) -> None:
        del self._watches_by_id[watch.watch_id]
        watch.watch_id = 0
        if error.is_retryable:
            _logger.warning("prefix %r is refused and will be retried: %s", watch.prefix, error)
            self._gateway.loop.call_later(_REFUSAL_DELAY_SECONDS, self._send_open, watch)
        else:
            self._fail_watch(watch, error)

    def _fail_watch(self, watch: NameWatch, reason: TandemError) -> None:
        self.remove_watch(watch)
        watch.listener.on_watch_failed(copy_error(reason, is_outcome_known=True))

    def _send_open(self, watch: NameWatch) -> None:
        if not watch.watch_id and self._gateway.is_ready and watch in self._watches:
            self._last_id = watch.watch_id = self._last_id + 1
            self._watches_by_id[watch.watch_id] = watch
            body = wire.encode_varint(watch.watch_id) + wire.encode_string(watch.prefix)
            self._gateway.send_frame(wire.WATCH_OPEN, body)

    def _send_close(self, watch: NameWatch) -> None:
        if self._watches_by_id.pop(watch.watch_id, None):
            self._gateway.send_frame(wire.WATCH_CLOSE, wire.encode_varint(watch.watch_id))
            watch.watch_id = 0
