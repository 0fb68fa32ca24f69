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
_INITIAL_FLAG = 1
_CAUGHT_UP_FLAG = 2
_HISTORY_CHANGED_FLAG = 4


class WatchListener(Protocol):
    def on_stream_found(self, stream: StreamSummary, is_initial: bool) -> None:
        """Reports a new name.

        After `NameWatch.mark_ended` it reports the name again if that is used again, or if its
        history may have changed.
        """

    def on_history_changed(self) -> None:
        """Reports that a partition may have lost records, as in a restore or a recovery."""

    def on_stream_forgotten(self, stream: str) -> None:
        """Reports that the stream is deleted or has expired. It can come much later."""

    def on_listed(self) -> None:
        """Reports that every stream which existed when the watch was added has been found."""

    def on_watch_failed(self, error: TandemError) -> None: ...


class _Entry:
    __slots__ = ("end_offset", "is_ended", "needs_check", "next_offset", "watch_id")

    def __init__(self, watch_id: int, next_offset: int) -> None:
        # The latest `watch_id` that has announced it.
        self.watch_id = watch_id
        # The highest next offset that was announced since it was last reported again.
        self.next_offset = next_offset
        self.end_offset = NO_END_OFFSET
        # Whether its latest report has had its `mark_ended`.
        self.is_ended = False
        # Whether its history may have changed since it was last reported.
        self.needs_check = False


class NameWatch:
    """Reports each stream once, from the gateway's announcements, which repeat names."""

    def __init__(
        self, prefix: str, listener: WatchListener, needs_start_offsets: bool = False
    ) -> None:
        self.prefix = prefix
        self.listener = listener
        # Its id on the current connection, or 0.
        self.watch_id = 0
        self.entries: dict[str, _Entry] = {}
        self.has_caught_up = False
        self._reopen_name_count = math.inf
        self._needs_start_offsets = needs_start_offsets
        # That of the latest WATCH_NAMES. The next watch continues from it.
        self._state = b""

    def add_known_name(self, stream: str) -> None:
        """Makes it report `stream` only after `mark_ended`."""
        self.entries[stream] = _Entry(0, 0)

    def encode_open(self) -> bytes:
        """Returns the body of WATCH_OPEN."""
        value = wire.encode_varint(self._needs_start_offsets) + wire.encode_bytes(self._state)
        fields = wire.encode_varint(self.watch_id) + wire.encode_string(self.prefix)
        return fields + wire.encode_tagged_field(wire.WATCH_STATE_TAG, value)

    def mark_ended(self, stream: str, end_offset: int) -> None:
        """Records that a follow has ended before `end_offset`, or with -1 before it opened."""
        if entry := self.entries.get(stream):
            entry.is_ended = True
            entry.end_offset = entry.next_offset if end_offset < 0 else end_offset
            self._report_if_reused(stream, entry)
        elif self.has_caught_up:
            self.listener.on_stream_forgotten(stream)

    def on_names(self, reader: Reader) -> bool:
        """Returns whether the watch must open again, so that it can forget deleted streams."""
        flags = reader.read_byte()
        is_initial = bool(flags & _INITIAL_FLAG)
        for _ in range(reader.read_varint()):
            stream = StreamSummary(reader.read_string(), reader.read_varint(), reader.read_varint())
            if entry := self.entries.get(stream.name):
                entry.watch_id = self.watch_id
                entry.next_offset = max(entry.next_offset, stream.next_offset)
                self._report_if_reused(stream.name, entry)
            else:
                self.entries[stream.name] = _Entry(self.watch_id, stream.next_offset)
                self.listener.on_stream_found(stream, is_initial)
        self._state = reader.read_bytes()
        if flags & _HISTORY_CHANGED_FLAG:
            self.on_history_changed()
        if flags & _CAUGHT_UP_FLAG:
            self._on_caught_up()
        elif len(self.entries) >= self._reopen_name_count:
            self._reopen_name_count = math.inf
            return True
        return False

    def _report_if_reused(self, stream: str, entry: _Entry) -> None:
        end_offset = entry.end_offset
        if entry.next_offset > end_offset or (entry.needs_check and end_offset != NO_END_OFFSET):
            summary = StreamSummary(stream, end_offset, max(end_offset, entry.next_offset))
            entry.end_offset, entry.next_offset = NO_END_OFFSET, 0
            entry.is_ended = entry.needs_check = False
            self.listener.on_stream_found(summary, False)

    def on_history_changed(self) -> None:
        self.listener.on_history_changed()
        for name, entry in list(self.entries.items()):
            entry.needs_check = True
            self._report_if_reused(name, entry)

    def _on_caught_up(self) -> None:
        # A restore can bring a deleted stream back, so it forgets names only to bound its memory.
        if len(self.entries) >= _MIN_REOPEN_NAME_COUNT:
            for name, entry in list(self.entries.items()):
                if entry.watch_id != self.watch_id and (entry.is_ended or not entry.needs_check):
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
            self._gateway.send_frame(wire.WATCH_OPEN, watch.encode_open())

    def _send_close(self, watch: NameWatch) -> None:
        if self._watches_by_id.pop(watch.watch_id, None):
            self._gateway.send_frame(wire.WATCH_CLOSE, wire.encode_varint(watch.watch_id))
            watch.watch_id = 0
