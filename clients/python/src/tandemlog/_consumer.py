"""The queue between a group of subscriptions and the task that iterates over them."""

from __future__ import annotations

import asyncio
import math
from collections import deque
from typing import TYPE_CHECKING

from ._subscription import UNRESOLVED_OFFSET, Subscription
from .errors import TandemError, copy_error
from .values import Ended, FollowEvent

if TYPE_CHECKING:
    from ._follows import FollowTable

# A consumer is slow if its records would take more than this many stall checks to drain.
_MAX_BACKLOG_CHECKS = 8


class Consumer:
    """Serves its subscriptions in turn. Stalls are judged per consumer, not per stream."""

    def __init__(self, table: FollowTable, is_headers_only: bool) -> None:
        self.table = table
        self.is_headers_only = is_headers_only
        self.subscriptions: dict[str, Subscription] = {}
        self.queued_count = 0
        self.taken_since_check = 0
        # When a record, or a part of one, last arrived.
        self.receive_time = -math.inf
        self.is_closed = False
        self.close_reason: TandemError | None = None
        self._ready: deque[Subscription] = deque()
        self._waiters: list[asyncio.Future[None]] = []
        self._unopened_count = 0
        self._was_slow = False
        table.add_consumer(self)

    def add_subscription(self, subscription: Subscription) -> None:
        self.raise_close_reason()
        if self.is_closed:
            raise RuntimeError("the follow set is closed")
        self.table.open_subscription(subscription)
        self.subscriptions[subscription.stream] = subscription
        self._unopened_count += 1

    def remove_subscription(self, subscription: Subscription) -> None:
        if subscription.next_offset == UNRESOLVED_OFFSET and subscription.error is None:
            self.on_start_resolved()
        del self.subscriptions[subscription.stream]
        self.table.close_subscription(subscription)
        self._wake_waiters()

    def check_caller(self) -> None:
        """Raises RuntimeError for a call from another thread, event loop or process."""
        if not self.is_closed and not self.table.loop.is_closed():
            self.table._gateway.ownership.check_caller()

    def close(self, reason: TandemError | None = None) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.close_reason = reason
            for subscription in list(self.subscriptions.values()):
                self.remove_subscription(subscription)
            self._ready.clear()
            self.table.consumers.discard(self)
            self._wake_waiters()

    def raise_close_reason(self) -> None:
        if self.close_reason:
            raise copy_error(self.close_reason, is_outcome_known=True)

    def on_start_resolved(self) -> None:
        """Counts a subscription that has opened, or that has ended without opening."""
        self._unopened_count -= 1

    def mark_ready(self, subscription: Subscription) -> None:
        if not subscription.is_in_ready_queue:
            subscription.is_in_ready_queue = True
            self._ready.append(subscription)
        if self._waiters:
            self._wake_waiters()

    def take_event(self) -> FollowEvent | None:
        ready = self._ready
        while ready:
            subscription = ready[0]
            event = subscription.take_event()
            if event is not None:
                if type(event) is Ended:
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
        while self._unopened_count:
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

    def _wake_waiters(self) -> None:
        for future in self._waiters:
            if not future.done():
                future.set_result(None)
        self._waiters.clear()
