"""Followed streams, and the queue between a group of them and the task that iterates over it."""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import Protocol

from ._history import UNKNOWN_TIMESTAMP, History
from ._limits import MAX_INT64
from ._wire import encode_bytes, encode_tagged_field, encode_varint, encode_varints
from .errors import TandemError, copy_error
from .values import CaughtUp, Ended, FollowEvent, Opened, Position, Record, StartKind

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
_ENDS_AT_EXPIRY_FLAG = 128
_HISTORY_TAG = 1
# A consumer is slow if its records would take more than this many stall checks to drain.
_MAX_BACKLOG_CHECKS = 8


class SubscriptionTable(Protocol):
    """What consumers need of the client's `FollowTable`."""

    loop: asyncio.AbstractEventLoop
    consumers: set[Consumer]

    def check_caller(self) -> None: ...
    def add_consumer(self, consumer: Consumer) -> None: ...
    def open_subscription(self, subscription: Subscription) -> None: ...
    def close_subscription(self, subscription: Subscription) -> None: ...
    def end_rewind(self, subscription: Subscription) -> None: ...
    def on_record_taken(self, subscription: Subscription, frame_bytes: int) -> None: ...


class Subscription:
    """One followed stream: its position, its credit and its received records.

    A client can have a million instances, so an idle one owns no container.
    """

    __slots__ = (
        "_are_start_events_deferred",
        "_caught_up_offset",
        "_is_caught_up_reported",
        "_is_opened_reported",
        "byte_credit",
        "consumer",
        "end_offset",
        "error",
        "follow_id",
        "is_closed",
        "is_continued_read",
        "is_end_reported",
        "is_in_ready_queue",
        "is_open_answered",
        "is_prefetch",
        "is_rewound",
        "is_starting",
        "next_offset",
        "opened_history",
        "queued_bytes",
        "receive_offset",
        "record_credit",
        "records",
        "start",
        "starvation_count",
        "stream",
        "taken_checksum",
        "taken_ordinal",
        "taken_timestamp",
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
        # Whether its latest FOLLOW_OPEN has had FOLLOW_OPENED.
        self.is_open_answered = False
        # That of the latest FOLLOW_OPENED.
        self.opened_history: History | None = None
        # The stamp of the record before `next_offset`.
        self.taken_timestamp = self.taken_ordinal = self.taken_checksum = 0
        # The consumer's next record, and the gateway's.
        self.next_offset = self.receive_offset = UNRESOLVED_OFFSET
        # Each record, with the length of its frame's body.
        self.records: deque[tuple[Record, int]] | None = None
        self.queued_bytes = 0
        self.record_credit = self.byte_credit = 0
        self.window = INITIAL_WINDOW
        self.error: TandemError | None = None
        self.is_closed = False
        self.is_end_reported = False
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
        self.start = start
        self._caught_up_offset = MAX_INT64
        self._is_opened_reported = self._is_caught_up_reported = False
        self._are_start_events_deferred = False

    def get_next_position(self) -> Position | None:
        """Returns the position of `next_offset`. Past the tail, its history names no record."""
        history = self.opened_history
        if history is None:
            return None
        if self.taken_timestamp != UNKNOWN_TIMESTAMP or self.next_offset <= history.end_offset:
            history = history._replace(
                end_offset=self.next_offset,
                timestamp=self.taken_timestamp,
                ordinal=self.taken_ordinal,
                checksum=self.taken_checksum,
            )
        return Position(StartKind.OFFSET, self.next_offset, history=history)

    def get_history(self) -> str | None:
        """Returns the history that names the latest record that the follow knows of."""
        history = self.opened_history
        position = self.get_next_position()
        if history and position and self.next_offset >= history.end_offset:
            history = position.history
        return history.encode().hex() if history else None

    def encode_open(self, byte_window: int) -> bytes:
        """Returns the body of FOLLOW_OPEN, and sets the credit that it grants."""
        is_resolved = self.receive_offset != UNRESOLVED_OFFSET
        start = self._get_receive_position()
        flags = _HEADERS_ONLY_FLAG if self.consumer.is_headers_only else 0
        flags |= _ENDS_AT_EXPIRY_FLAG if self.consumer.ends_at_expiry else 0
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
        return b"%b%b%c%c%b%b%b%b%b" % (
            encode_varint(self.follow_id),
            encode_bytes(self.stream.encode()),
            flags,
            start.kind,
            encode_varint(start.value),
            encode_bytes(start.cursor_name.encode()),
            encode_varint(self.record_credit),
            encode_varint(self.byte_credit),
            encode_tagged_field(_HISTORY_TAG, start.history.encode()) if start.history else b"",
        )

    def _get_receive_position(self) -> Position:
        position = self.records[-1][0].next_position if self.records else self.get_next_position()
        if position and self.end_offset != MAX_INT64:
            # The history of a read's start ends where the read does.
            return Position(StartKind.OFFSET, position.value, history=self.start.history)
        return position or self.start

    def on_opened(self, timestamp: int, ordinal: int, checksum: int, history: History) -> None:
        """Takes the fields of FOLLOW_OPENED that follow its offset."""
        if self.opened_history is None or (ordinal and not self.records):
            self.taken_timestamp, self.taken_ordinal = timestamp, ordinal
            self.taken_checksum = checksum
        self.opened_history = history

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

    def defer_start_events(self) -> None:
        """For one that continues an ended follow: `Opened` and `CaughtUp` wait for a record."""
        self._are_start_events_deferred = True

    def on_caught_up(self) -> None:
        if self._caught_up_offset == MAX_INT64 and self.receive_offset != UNRESOLVED_OFFSET:
            self._caught_up_offset = self.receive_offset

    def take_event(self) -> FollowEvent | None:
        if self.is_closed:
            return None
        if self._are_start_events_deferred:
            if not self.records:
                return Ended(self.stream, self.error) if self.error else None
            self._are_start_events_deferred = False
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
            self.taken_timestamp = record.timestamp
            self.taken_ordinal = record._ordinal
            self.taken_checksum = record._checksum
            self.starvation_count = 0
            self.queued_bytes -= frame_bytes
            self.consumer.table.on_record_taken(self, frame_bytes)
            return record
        return Ended(self.stream, self.error) if self.error else None

    def _get_record_grant(self) -> int:
        if self.is_rewound:
            return 0
        start_offset = self.start.value if self.start.kind == StartKind.OFFSET else 0
        is_resolved = self.next_offset != UNRESOLVED_OFFSET
        demand = self.end_offset - (self.next_offset if is_resolved else start_offset)
        queued_count = self.receive_offset - self.next_offset
        return max(0, min(demand, self.window) - queued_count - self.record_credit)

    def _get_byte_grant(self, byte_window: int) -> int:
        return max(0, byte_window - self.queued_bytes - self.byte_credit)


class Consumer:
    """Serves its subscriptions in turn. Stalls are judged per consumer, not per stream."""

    def __init__(self, table: SubscriptionTable, is_headers_only: bool) -> None:
        self.table = table
        self.is_headers_only = is_headers_only
        # Whether a watch reports when a stream is used again, so that its follow need not wait.
        self.ends_at_expiry = False
        self.subscriptions: dict[str, Subscription] = {}
        self.queued_count = 0
        self.taken_since_check = 0
        # When a record, or a part of one, last arrived.
        self.receive_time = -math.inf
        self.is_closed = False
        self.close_reason: TandemError | None = None
        self._ready: deque[Subscription] = deque()
        self._waiters: list[asyncio.Future[None]] = []
        self.unopened_count = 0
        # Called soon after a subscription has opened for the first time.
        self.opening_listener: Callable[[], None] | None = None
        self._was_slow = False
        table.add_consumer(self)

    def add_subscription(self, subscription: Subscription) -> None:
        self.raise_close_reason()
        if self.is_closed:
            raise RuntimeError("the follow set is closed")
        self.table.open_subscription(subscription)
        self.subscriptions[subscription.stream] = subscription
        self.unopened_count += 1

    def remove_subscription(self, subscription: Subscription) -> None:
        if subscription.next_offset == UNRESOLVED_OFFSET and subscription.error is None:
            self.on_start_resolved()
        del self.subscriptions[subscription.stream]
        self.table.close_subscription(subscription)
        self.wake_waiters()

    def check_caller(self) -> None:
        """Raises RuntimeError for a call from another thread, event loop or process."""
        if not self.is_closed:
            self.table.check_caller()

    def close(self, reason: TandemError | None = None) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.close_reason = reason
            for subscription in list(self.subscriptions.values()):
                self.remove_subscription(subscription)
            self._ready.clear()
            self.table.consumers.discard(self)
            self.wake_waiters()

    def raise_close_reason(self) -> None:
        if self.close_reason:
            raise copy_error(self.close_reason, is_outcome_known=True)

    def on_start_resolved(self) -> None:
        """Counts a subscription that has opened, or that has ended without opening."""
        self.unopened_count -= 1

    def mark_ready(self, subscription: Subscription) -> None:
        if not subscription.is_in_ready_queue:
            subscription.is_in_ready_queue = True
            self._ready.append(subscription)
        if self._waiters:
            self.wake_waiters()

    def take_event(self) -> FollowEvent | None:
        ready = self._ready
        while ready:
            subscription = ready[0]
            event = subscription.take_event()
            if event is not None:
                if type(event) is Ended:
                    subscription.is_end_reported = True
                    self.remove_subscription(subscription)
                else:
                    ready.rotate(-1)
                return event
            ready.popleft()
            subscription.is_in_ready_queue = False
            if subscription.is_rewound:
                self.table.end_rewind(subscription)
        return None

    async def wait_for_change(self) -> None:
        future = self.table.loop.create_future()
        self._waiters.append(future)
        try:
            await future
        except asyncio.CancelledError:
            if future in self._waiters:
                self._waiters.remove(future)
            raise

    async def wait_opened(self) -> None:
        self.check_caller()
        while self.unopened_count:
            await self.wait_for_change()
        self.raise_close_reason()

    def check_slow(self) -> bool:
        """Returns whether it was slow at this check and the last.

        One check is not enough, because it may come just after the records arrived.
        """
        was_slow = self._was_slow
        self._was_slow = self.taken_since_check * _MAX_BACKLOG_CHECKS < self.queued_count
        self.taken_since_check = 0
        return was_slow and self._was_slow

    def list_waiting_subscriptions(self) -> list[Subscription]:
        """Returns those with queued records, in the order of their turns."""
        return [subscription for subscription in self._ready if subscription.records]

    def wake_waiters(self) -> None:
        for future in self._waiters:
            if not future.done():
                future.set_result(None)
        self._waiters.clear()
