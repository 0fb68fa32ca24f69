"""Maps subscriptions to follow ids on the current connection, within one delivery budget."""

import logging
import math
from collections import deque

from . import _wire as wire
from ._clock import get_backoff_seconds
from ._connection import GatewayConnection
from ._history import read_history
from ._limits import MAX_FOLLOWS_PER_CONNECTION, MAX_INT64, check_limit
from ._refusals import FollowRefusals
from ._subscription import NO_ID, UNRESOLVED_OFFSET, Consumer, Subscription
from ._wire import MalformedFrameError, Reader
from .errors import ErrorCode, TandemError, copy_error, create_trimmed_error
from .values import Record

_logger = logging.getLogger("tandemlog")

_STALL_CHECK_INTERVAL_SECONDS = 0.01
_STALL_CHECKS_PER_SECOND = 100
_REOPEN_BACKOFF_LEVEL = 7
_REOPENS_PER_PROBE = 16
_REOPENS_PER_SUCCESS = 2
# Bounds the work of one loop iteration, so that a bulk open does not delay commits.
_OPENS_PER_ITERATION = 512
# The memory that a decoded record takes beyond its frame body.
_RECORD_OVERHEAD_BYTES = 384
# Credit counts frame bytes. The smallest frame has 27, and takes under this multiple once decoded.
_MAX_EXPANSION = 18


class FollowTable:
    def __init__(self, gateway: GatewayConnection, budget_bytes: int) -> None:
        self.loop = gateway.loop
        self.consumers: set[Consumer] = set()
        self._gateway = gateway
        self._budget_bytes = budget_bytes
        # The most that one subscription may hold or have in transit.
        self._byte_window = budget_bytes // 8
        self._held_bytes = 0
        self._credit_bytes = 0
        self._low_credit_bytes = budget_bytes // _MAX_EXPANSION // 2
        # The excess of one large record, whose stalled consumer would block all others.
        self._exempt_bytes = 0
        # A value is None from FOLLOW_CLOSE on; the id is free once FOLLOW_CLOSED arrives.
        self._subscriptions_by_id: dict[int, Subscription | None] = {}
        self._free_ids: list[int] = []
        self._subscription_count = 0
        self._open_queue: deque[Subscription] = deque()
        # The subscriptions with a retryable error. A timer reopens a few, and each success more.
        self._refused: deque[Subscription] = deque()
        self._refusals = FollowRefusals(gateway.get_address_count)
        self._is_probe_scheduled = False
        # A refusal overtakes the confirmations of earlier opens, so those show no free capacity.
        self._is_refused_since_probe = False
        self._credit_queue: set[Subscription] = set()
        # The consumers that may have queued records. A stall check is scheduled if there is one.
        self._watched: dict[Consumer, None] = {}
        self._check_count = 0
        self._close_reason: TandemError | None = None

    def check_caller(self) -> None:
        if not self.loop.is_closed():
            self._gateway.ownership.check_caller()

    def add_consumer(self, consumer: Consumer) -> None:
        self.consumers.add(consumer)
        if self._close_reason:
            consumer.close(self._close_reason)

    def open_subscription(self, subscription: Subscription) -> None:
        check_limit("follow count", self._subscription_count + 1, MAX_FOLLOWS_PER_CONNECTION)
        self._subscription_count += 1
        self.queue_to_open(subscription)

    def close_subscription(self, subscription: Subscription) -> None:
        self._subscription_count -= 1
        subscription.is_closed = True
        self._drop_records(subscription)
        self._unsubscribe(subscription)

    def queue_to_open(self, subscription: Subscription) -> None:
        self._open_queue.append(subscription)
        self._gateway.defer_flush()

    def end_rewind(self, subscription: Subscription) -> None:
        subscription.is_rewound = False
        if subscription.follow_id == NO_ID:
            self.queue_to_open(subscription)
        else:
            self._credit_queue.add(subscription)
            self._gateway.defer_flush()

    def on_record_taken(self, subscription: Subscription, frame_bytes: int) -> None:
        self._held_bytes -= frame_bytes + _RECORD_OVERHEAD_BYTES
        consumer = subscription.consumer
        consumer.queued_count -= 1
        consumer.taken_since_check += 1
        if subscription.needs_credit(self._byte_window):
            self._credit_queue.add(subscription)
            self._gateway.defer_flush()
        elif self._credit_bytes < self._low_credit_bytes:
            self._gateway.defer_flush()

    def on_disconnected(self) -> None:
        self._credit_bytes = 0
        for subscription in self._subscriptions_by_id.values():
            if subscription:
                subscription.follow_id = NO_ID
                self._open_queue.append(subscription)
        self._open_queue.extend(self._refused)
        # If the next gateway has no room for all, those that have been open keep theirs.
        self._open_queue = deque(
            sorted(self._open_queue, key=lambda queued: queued.next_offset == UNRESOLVED_OFFSET)
        )
        self._refused.clear()
        self._refusals.on_disconnected()
        self._subscriptions_by_id.clear()
        self._free_ids.clear()

    def on_frame(self, frame_type: int, reader: Reader) -> None:
        follow_id = reader.read_varint()
        try:
            subscription = self._subscriptions_by_id[follow_id]
        except KeyError:
            message = f"frame type {frame_type} has unused follow_id {follow_id}"
            raise MalformedFrameError(message) from None
        if frame_type == wire.RECORD:
            self._credit_bytes -= len(reader.data)
            if self._credit_bytes < self._low_credit_bytes:
                self._gateway.defer_flush()
            if subscription:
                self._on_record(subscription, reader)
        elif subscription is None:
            if frame_type == wire.FOLLOW_CLOSED:
                del self._subscriptions_by_id[follow_id]
                self._free_ids.append(follow_id)
        elif frame_type == wire.FOLLOW_OPENED:
            subscription.is_open_answered = True
            self._on_opened(subscription, reader)
            self._on_open_answered()
        elif frame_type == wire.FOLLOW_CAUGHT_UP:
            subscription.on_caught_up()
            subscription.consumer.mark_ready(subscription)
        elif frame_type == wire.FOLLOW_ENDED:
            self._on_ended(subscription, reader.read_error())
        else:
            raise MalformedFrameError(f"FOLLOW_CLOSED for open follow_id {follow_id}")

    def on_partial_record(self, follow_id: int) -> None:
        if subscription := self._subscriptions_by_id.get(follow_id):
            subscription.consumer.receive_time = self.loop.time()

    def send_queued(self) -> None:
        gateway = self._gateway
        used_bytes = self._held_bytes - self._exempt_bytes + self._credit_bytes * _MAX_EXPANSION
        free_bytes = self._budget_bytes - used_bytes
        if free_bytes >= self._byte_window and self._subscription_count:
            grant_bytes = free_bytes // _MAX_EXPANSION
            self._credit_bytes += grant_bytes
            gateway.send_frame(wire.DELIVERY_CREDIT, wire.encode_varint(grant_bytes))
        for subscription in self._credit_queue:
            if subscription.follow_id != NO_ID and (
                body := subscription.encode_credit(self._byte_window)
            ):
                gateway.send_frame(wire.FOLLOW_CREDIT, body)
        self._credit_queue.clear()
        for _ in range(_OPENS_PER_ITERATION):
            has_free_id = len(self._subscriptions_by_id) < MAX_FOLLOWS_PER_CONNECTION
            if not (self._open_queue and has_free_id and gateway.is_writable()):
                return
            self._subscribe(self._open_queue.popleft())
        gateway.defer_flush()

    def end_all(self, reason: TandemError) -> None:
        """Ends each subscription after its queued records."""
        for consumer in self.consumers:
            for subscription in consumer.subscriptions.values():
                if subscription.error is None:
                    self._on_ended(subscription, copy_error(reason, is_outcome_known=True))

    def close(self, reason: TandemError) -> None:
        self._close_reason = reason
        # Closing the connection ends the follows, so none needs a FOLLOW_CLOSE.
        self.on_disconnected()
        self._open_queue.clear()
        for consumer in list(self.consumers):
            consumer.close(reason)

    def _subscribe(self, subscription: Subscription) -> None:
        if subscription.follow_id != NO_ID or subscription.is_closed:
            return
        # A rewound follow opens without credit, so that its lag is reported. A read does not.
        if (subscription.is_rewound and subscription.end_offset != MAX_INT64) or subscription.error:
            return
        follow_id = self._free_ids.pop() if self._free_ids else len(self._subscriptions_by_id)
        subscription.follow_id = follow_id
        subscription.is_open_answered = False
        self._subscriptions_by_id[follow_id] = subscription
        self._gateway.send_frame(wire.FOLLOW_OPEN, subscription.encode_open(self._byte_window))

    def _unsubscribe(self, subscription: Subscription) -> None:
        if subscription.follow_id != NO_ID:
            self._gateway.send_frame(wire.FOLLOW_CLOSE, wire.encode_varint(subscription.follow_id))
            self._subscriptions_by_id[subscription.follow_id] = None
            subscription.follow_id = NO_ID

    def _on_open_answered(self) -> None:
        if not self._is_refused_since_probe:
            self._refusals.record_reopen()
            self._reopen_refused(_REOPENS_PER_SUCCESS)

    def _on_opened(self, subscription: Subscription, reader: Reader) -> None:
        offset = reader.read_varint()
        if subscription.next_offset == UNRESOLVED_OFFSET:
            subscription.next_offset = subscription.receive_offset = offset
            subscription.consumer.on_start_resolved()
            subscription.consumer.mark_ready(subscription)
            if listener := subscription.consumer.opening_listener:
                self.loop.call_soon(listener)
        elif offset != subscription.receive_offset:
            self._on_wrong_offset(subscription, offset)
            return
        subscription.on_opened(
            reader.read_int64(), reader.read_varint(), reader.read_int32(), read_history(reader)
        )

    def _on_record(self, subscription: Subscription, reader: Reader) -> None:
        consumer = subscription.consumer
        history = subscription.opened_history
        if history is None:
            self._on_wrong_offset(subscription, reader.read_varint())
            return
        if subscription.records:
            previous = subscription.records[-1][0]
            timestamp, ordinal = previous.timestamp, previous._ordinal
        else:
            timestamp, ordinal = subscription.taken_timestamp, subscription.taken_ordinal
        record = Record(
            subscription.stream, reader, consumer.is_headers_only, history, timestamp, ordinal
        )
        if record.offset != subscription.receive_offset:
            self._on_wrong_offset(subscription, record.offset)
            return
        if record.timestamp > self._gateway.seen_timestamp:
            self._gateway.seen_timestamp = record.timestamp
        frame_bytes = len(reader.data)
        if subscription.records is None:
            subscription.records = deque()
        subscription.records.append((record, frame_bytes))
        subscription.receive_offset += 1
        subscription.queued_bytes += frame_bytes
        subscription.record_credit -= 1
        subscription.byte_credit -= frame_bytes
        if subscription.record_credit <= 0 or subscription.byte_credit <= 0:
            subscription.is_starting = False
        consumer.receive_time = self.loop.time()
        self._held_bytes += frame_bytes + _RECORD_OVERHEAD_BYTES
        consumer.queued_count += 1
        consumer.mark_ready(subscription)
        if not self._watched:
            self.loop.call_later(_STALL_CHECK_INTERVAL_SECONDS, self._check_stalls)
        self._watched[consumer] = None

    def _on_wrong_offset(self, subscription: Subscription, offset: int) -> None:
        message = (
            f'the gateway sent offset {offset} of stream "{subscription.stream}",'
            f" expected {subscription.receive_offset}"
        )
        self._on_ended(subscription, TandemError(ErrorCode.MALFORMED_FRAME, message))

    def _on_ended(self, subscription: Subscription, error: TandemError) -> None:
        self._unsubscribe(subscription)
        if error.code == ErrorCode.UNAVAILABLE and subscription.is_open_answered:
            # Nothing was refused: its position must be checked again, as after a split.
            self.queue_to_open(subscription)
            return
        if error.is_retryable:
            self._refused.append(subscription)
            self._is_refused_since_probe = True
            if not self._is_probe_scheduled:
                _logger.warning("follows are refused and will be retried: %s", error)
                self._schedule_probe()
            # Retries queue behind a bulk open, so they can show no progress before its end.
            is_bulk_open = len(self._open_queue) >= _OPENS_PER_ITERATION
            is_counted = error.code == ErrorCode.OVERLOADED and not is_bulk_open
            if is_counted and self._refusals.record_refusal(
                self.loop.time(),
                self._gateway.get_address(),
                len(self._refused),
                self._subscription_count - len(self._refused) - len(self._open_queue),
                subscription.next_offset != UNRESOLVED_OFFSET or subscription.is_continued_read,
            ):
                self._gateway.leave_full_gateway(error.message, self._refusals.target_address)
            return
        error.stream = subscription.stream
        subscription.error = error
        if subscription.next_offset == UNRESOLVED_OFFSET:
            subscription.consumer.on_start_resolved()
        subscription.consumer.mark_ready(subscription)
        # After a restore, the leader may refuse the positions of all follows that open again.
        if error.code == ErrorCode.HISTORY_CHANGED:
            self._on_open_answered()

    def _schedule_probe(self) -> None:
        self._is_probe_scheduled = True
        self.loop.call_later(get_backoff_seconds(_REOPEN_BACKOFF_LEVEL), self._send_probe)

    def _send_probe(self) -> None:
        self._is_probe_scheduled = False
        self._is_refused_since_probe = False
        if self._refused:
            self._reopen_refused(_REOPENS_PER_PROBE)
            self._schedule_probe()

    def _reopen_refused(self, max_count: int) -> None:
        while max_count > 0 and self._refused:
            subscription = self._refused.popleft()
            if not subscription.is_closed:
                self.queue_to_open(subscription)
                max_count -= 1

    def _drop_records(self, subscription: Subscription, retained_count: int = 0) -> None:
        records = subscription.records
        self._gateway.defer_flush()
        if not records:
            return
        record_count = len(records) - retained_count
        error = subscription.error
        # These two codes tell the consumer that it has had every record.
        if error and error.code == ErrorCode.STREAM_CLOSED:
            subscription.error = None
        elif error and error.code == ErrorCode.STREAM_DELETED:
            subscription.error = create_trimmed_error(
                subscription.stream,
                subscription.next_offset + retained_count,
                subscription.receive_offset,
                is_deleted=True,
            )
        frame_bytes = sum(records.pop()[1] for _ in range(record_count))
        self._held_bytes -= frame_bytes + record_count * _RECORD_OVERHEAD_BYTES
        subscription.consumer.queued_count -= record_count
        subscription.records = records or None
        subscription.queued_bytes -= frame_bytes
        subscription.receive_offset -= record_count

    def _rewind_subscription(
        self, subscription: Subscription, first_limit_bytes: float, limit_bytes: int
    ) -> int:
        """Retains the first record if it fits `first_limit_bytes`, and more within `limit_bytes`.

        Drops the others, and returns the budget that the retained ones take.
        """
        records = subscription.records or ()
        total_bytes = subscription.queued_bytes + len(records) * _RECORD_OVERHEAD_BYTES
        if total_bytes <= limit_bytes:
            return total_bytes
        retained_count = retained_bytes = 0
        for _, frame_bytes in records:
            total_bytes = retained_bytes + frame_bytes + _RECORD_OVERHEAD_BYTES
            if total_bytes > (limit_bytes if retained_count else first_limit_bytes):
                break
            retained_count += 1
            retained_bytes = total_bytes
        if retained_count < len(records):
            self._gateway.statistics.rewinds += 1
            self._drop_records(subscription, retained_count)
            self._unsubscribe(subscription)
            subscription.is_rewound = True
            subscription.starvation_count += retained_count == 0
            subscription.window = max(1, retained_count)
            self.queue_to_open(subscription)
        return retained_bytes

    def _rewind_slow_consumers(self) -> int:
        """Reduces them to a quarter of the budget, by the rules of the Java client's StallMonitor.

        Returns the bytes by which one large record exceeds that quarter.
        """
        slow = [
            subscription
            for consumer in self._watched
            if consumer.check_slow()
            for subscription in consumer.list_waiting_subscriptions()
        ]
        slow.sort(key=lambda subscription: -subscription.starvation_count)
        free_bytes = self._budget_bytes // 4
        for index, subscription in enumerate(slow):
            is_exempt = index == 0 and subscription.starvation_count > 0
            free_bytes -= self._rewind_subscription(
                subscription,
                math.inf if is_exempt else free_bytes,
                free_bytes // (len(slow) - index),
            )
        return max(0, -free_bytes)

    def _check_stalls(self) -> None:
        self._check_count += 1
        # A client's only consumer delays no other, so the connection's credit is enough for it.
        is_under_pressure = self._held_bytes > self._budget_bytes // 2 and len(self.consumers) > 1
        self._exempt_bytes = self._rewind_slow_consumers() if is_under_pressure else 0
        if self._exempt_bytes:
            self._gateway.defer_flush()
        is_due = self._check_count % _STALL_CHECKS_PER_SECOND == 0
        if is_under_pressure or not self._held_bytes or is_due:
            self._watched = {consumer: None for consumer in self._watched if consumer.queued_count}
        if self._watched:
            self.loop.call_later(_STALL_CHECK_INTERVAL_SECONDS, self._check_stalls)
