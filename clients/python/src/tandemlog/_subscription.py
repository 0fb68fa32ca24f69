"""One followed stream: its position, its credit and its received records."""

from __future__ import annotations

from collections import deque
from typing import TYPE_CHECKING

from ._history import format_cluster_id
from ._limits import MAX_INT64
from ._wire import encode_bytes, encode_string, encode_varints
from .errors import ErrorCode, TandemError
from .values import CaughtUp, Ended, FollowEvent, Opened, Position, Record, StartKind

if TYPE_CHECKING:
    from ._consumer import Consumer

NO_ID = -1
UNRESOLVED_OFFSET = -1
INITIAL_WINDOW = 64
_MAX_WINDOW = 16_384
_HEADERS_ONLY_FLAG = 1
_RESUMED_FLAG = 2
_CAUGHT_UP_FLAG = 4
_SNAPSHOT_FLAG = 8
_STARTING_FLAG = 16
_PREFETCH_FLAG = 32
_CONTINUED_READ_FLAG = 64
_HISTORY_AND_TIMELINE_BYTES = 9


class Subscription:
    """A client can have a million instances, so an idle one owns no container."""

    __slots__ = (
        "_caught_up_offset",
        "_is_caught_up_reported",
        "_is_opened_reported",
        "_last_taken_timestamp",
        "_start",
        "byte_credit",
        "consumer",
        "end_offset",
        "error",
        "follow_id",
        "history_id",
        "is_closed",
        "is_continued_read",
        "is_end_confirmed",
        "is_in_ready_queue",
        "is_past_tail",
        "is_prefetch",
        "is_rewound",
        "is_starting",
        "next_offset",
        "queued_bytes",
        "receive_offset",
        "record_credit",
        "records",
        "starvation_count",
        "stream",
        "window",
    )

    def __init__(
        self, consumer: Consumer, stream: str, start: Position, end_offset: int = MAX_INT64
    ) -> None:
        self.consumer = consumer
        self.stream = stream
        # No credit is granted for this offset or a later one.
        self.end_offset = end_offset
        self.follow_id = NO_ID
        # Repeated in a reopening, so that the gateway can report a recovery with data loss.
        self.history_id = start.history.history_id
        # Whether it waits beyond the stream's end, so that its offset refers to no record.
        self.is_past_tail = False
        # Whether the stream has reached its offset. A released gateway does not report that.
        self.is_end_confirmed = False
        # The timestamp of the record before `next_offset`, or 0 if none was taken.
        self._last_taken_timestamp = 0
        # The consumer's next record, and the gateway's.
        self.next_offset = self.receive_offset = UNRESOLVED_OFFSET
        # Each record, with the length of its frame's body.
        self.records: deque[tuple[Record, int]] | None = None
        self.queued_bytes = 0
        self.record_credit = self.byte_credit = 0
        self.window = INITIAL_WINDOW
        self.error: TandemError | None = None
        self.is_closed = False
        self.is_in_ready_queue = False
        # Whether records were dropped. It gets no credit until its consumer has taken the others.
        self.is_rewound = False
        # How many rewinds have dropped all its records since the consumer last took one.
        self.starvation_count = 0
        # Whether the gateway chose its start, and it has neither caught up nor used up its credit.
        self.is_starting = start.kind != StartKind.OFFSET
        # Whether it belongs to a read that has not reached its stream yet.
        self.is_prefetch = False
        # Whether it continues a read, and so waits at its token's limit instead of failing.
        self.is_continued_read = False
        self._start = start
        self._caught_up_offset = MAX_INT64
        self._is_opened_reported = self._is_caught_up_reported = False

    def check_cluster(self, cluster_id: int) -> TandemError | None:
        """Returns the error for a start that names the history of another cluster."""
        start_cluster_id = self._start.history.cluster_id
        if start_cluster_id in (0, cluster_id):
            return None
        message = (
            f'the position in stream "{self.stream}" is from cluster'
            f" {format_cluster_id(start_cluster_id)},"
            f" but this is cluster {format_cluster_id(cluster_id)}"
        )
        return TandemError(ErrorCode.HISTORY_CHANGED, message)

    def encode_open(self, byte_window: int) -> bytes:
        """Returns the body of FOLLOW_OPEN, and sets the credit that it grants."""
        is_resolved = self.receive_offset != UNRESOLVED_OFFSET
        start = Position.offset(self.receive_offset) if is_resolved else self._start
        flags = _HEADERS_ONLY_FLAG if self.consumer.is_headers_only else 0
        # Only a read has an end offset, and its start comes from a STAT.
        if self.end_offset != MAX_INT64:
            flags |= _RESUMED_FLAG | _SNAPSHOT_FLAG | (_PREFETCH_FLAG if self.is_prefetch else 0)
            flags |= _CONTINUED_READ_FLAG if self.is_continued_read else 0
        elif self._caught_up_offset != MAX_INT64:
            flags |= _RESUMED_FLAG | _CAUGHT_UP_FLAG
        elif is_resolved:
            flags |= _RESUMED_FLAG | (_STARTING_FLAG if self.is_starting else 0)
        self.record_credit = self.byte_credit = 0
        self.record_credit = self._get_record_grant()
        self.byte_credit = self._get_byte_grant(byte_window)
        return (
            encode_varints(self.follow_id)
            + encode_bytes(self.stream.encode())
            + encode_varints(flags, start.kind, start.value)
            + encode_string(start.cursor_name)
            + encode_varints(self.record_credit, self.byte_credit)
            + self._encode_history()
        )

    def _encode_history(self) -> bytes:
        is_read = self.end_offset != MAX_INT64
        if not (self.history_id and (is_read or self.is_past_tail or self.is_end_confirmed)):
            return self.history_id
        padded_id = self.history_id.ljust(_HISTORY_AND_TIMELINE_BYTES, b"\0")
        if is_read or self.is_past_tail:
            return padded_id + encode_varints(self.end_offset if is_read else 0)
        timestamp = self.records[-1][0].timestamp if self.records else self._last_taken_timestamp
        return padded_id + encode_varints(self.receive_offset) + timestamp.to_bytes(8, signed=True)

    def set_history(self, fields: bytes) -> None:
        """Takes the fields of FOLLOW_OPENED that follow its offset."""
        has_timeline = any(fields[1:_HISTORY_AND_TIMELINE_BYTES])
        self.history_id = fields[: _HISTORY_AND_TIMELINE_BYTES if has_timeline else 1]
        self.is_end_confirmed |= fields[_HISTORY_AND_TIMELINE_BYTES:].startswith(b"\0")
        # Only the first opening has a linearizable tail.
        self.is_past_tail = fields[_HISTORY_AND_TIMELINE_BYTES:].startswith(b"\1") and (
            self.is_past_tail or self.next_offset == UNRESOLVED_OFFSET
        )

    def needs_credit(self, byte_window: int) -> bool:
        """Credit goes out when half of a window is free."""
        outstanding_count = self.receive_offset - self.next_offset + self.record_credit
        return (
            2 * outstanding_count <= self.window
            or 2 * (self.queued_bytes + self.byte_credit) <= byte_window
        ) and (self.record_credit > 0 or self.receive_offset < self.end_offset)

    def encode_credit(self, byte_window: int) -> bytes | None:
        """Returns the body of FOLLOW_CREDIT, and adds the credit that it grants."""
        if self.is_rewound:
            return None
        # A nearly empty queue shows that the window, and not the consumer, limits the rate.
        if 4 * (self.receive_offset - self.next_offset) <= self.window:
            self.window = min(_MAX_WINDOW, 2 * self.window)
        record_grant, byte_grant = self._get_record_grant(), self._get_byte_grant(byte_window)
        if record_grant == 0 and 2 * byte_grant < byte_window:
            return None
        self.record_credit += record_grant
        self.byte_credit += byte_grant
        return encode_varints(self.follow_id, record_grant, byte_grant)

    def on_caught_up(self) -> None:
        if self._caught_up_offset == MAX_INT64 and self.receive_offset != UNRESOLVED_OFFSET:
            self._caught_up_offset = self.receive_offset

    def take_event(self) -> FollowEvent | None:
        if self.is_closed:
            return None
        if not self._is_opened_reported and self.next_offset != UNRESOLVED_OFFSET:
            self._is_opened_reported = True
            return Opened(self.stream, self.next_offset)
        if not self._is_caught_up_reported and self.next_offset >= self._caught_up_offset:
            self._is_caught_up_reported = True
            return CaughtUp(self.stream)
        if self.records:
            record, frame_bytes = self.records.popleft()
            if not self.records:
                self.records = None
            self.next_offset += 1
            self._last_taken_timestamp = record.timestamp
            self.starvation_count = 0
            self.queued_bytes -= frame_bytes
            self.consumer.table.on_record_taken(self, frame_bytes)
            return record
        return Ended(self.stream, self.error) if self.error else None

    def _get_record_grant(self) -> int:
        if self.is_rewound:
            return 0
        start_offset = self._start.value if self._start.kind == StartKind.OFFSET else 0
        is_resolved = self.next_offset != UNRESOLVED_OFFSET
        demand = self.end_offset - (self.next_offset if is_resolved else start_offset)
        queued_count = self.receive_offset - self.next_offset
        return max(0, min(demand, self.window) - queued_count - self.record_credit)

    def _get_byte_grant(self, byte_window: int) -> int:
        return max(0, byte_window - self.queued_bytes - self.byte_credit)
