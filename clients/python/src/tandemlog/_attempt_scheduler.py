"""Decides when a host starts attempts, by "Suspects" in docs/internals/consumer-groups.md."""

import asyncio
import weakref
from collections import deque
from collections.abc import Callable

_MIN_QUEUED_LEVEL = 2
_MIN_ISOLATED_LEVEL = 3
_MIN_PRIORITY_LEVEL = 5
_SUSPECTS_PER_SLOT = 8
# It exceeds the longest wait between two reads of an inbox, so that no suspect is missed.
_GATHER_SECONDS = 1.5
_MIN_PERIOD_SECONDS = 10
_MAX_PERIOD_DOUBLINGS = 10
# An isolated attempt withdraws its count in this time, before other attempts start.
_WITHDRAWAL_SECONDS = 2


class _SuspectQueue:
    """The suspects of one level. It exists while one of them waits or has an unexpired slot."""

    def __init__(self, level: int) -> None:
        self.level = level
        self.waiters: deque[AttemptSlot] = deque()
        self.request_count = 0
        self.admitted_count = 0
        self.is_gathering = True

    def is_isolating(self) -> bool:
        return self.level >= _MIN_ISOLATED_LEVEL and self.request_count <= _SUSPECTS_PER_SLOT


class AttemptSlot:
    __slots__ = ("is_granted", "is_isolated", "is_released", "level", "on_granted", "queue")

    def __init__(self, level: int, on_granted: Callable[[], None]) -> None:
        self.level = level
        self.on_granted = on_granted
        self.is_granted = self.is_isolated = self.is_released = False
        # Set while it counts as admitted in that queue.
        self.queue: _SuspectQueue | None = None

    def get_period_seconds(self) -> float:
        """Returns for how long it may delay other attempts."""
        doublings = min(max(self.level - _MIN_ISOLATED_LEVEL, 0), _MAX_PERIOD_DOUBLINGS)
        return _MIN_PERIOD_SECONDS * (1 << doublings)


class AttemptScheduler:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._queues: dict[int, _SuspectQueue] = {}
        self._running_count = 0
        # While this slot waits for the running attempts or runs, the others are blocked.
        self._isolated_slot: AttemptSlot | None = None
        self._blocked_slots: list[AttemptSlot] = []

    def request_slot(self, level: int, on_granted: Callable[[], None]) -> AttemptSlot:
        """`level` is the input's count of attempts as a suspect, with this one, or 0."""
        slot = AttemptSlot(level, on_granted)
        if level < _MIN_QUEUED_LEVEL:
            self._admit_slot(slot)
            return slot
        queue = self._queues.get(level)
        if queue is None:
            queue = self._queues[level] = _SuspectQueue(level)
            self._loop.call_later(_GATHER_SECONDS, self._end_gathering, level)
        queue.waiters.append(slot)
        queue.request_count += 1
        self._admit_suspects()
        return slot

    def release_slot(self, slot: AttemptSlot) -> None:
        """Ends the attempt, or the wait for it. Later calls do nothing."""
        if not slot.is_released:
            slot.is_released = True
            self._running_count -= slot.is_granted
            self._unblock_others(slot)
            if self._isolated_slot and self._running_count == 0:
                self._grant_slot(self._isolated_slot)

    def _end_gathering(self, level: int) -> None:
        self._queues[level].is_gathering = False
        self._admit_suspects()

    def _admit_suspects(self) -> None:
        """The end of one queue can give any other its turn."""
        queue_count = None
        while queue_count != len(self._queues):
            queue_count = len(self._queues)
            for _, queue in sorted(self._queues.items()):
                if not queue.is_gathering and self._has_turn(queue):
                    self._admit_waiters(queue)

    def _has_turn(self, queue: _SuspectQueue) -> bool:
        """The lower levels go first, because their inputs are less likely to kill the host.

        From `_MIN_PRIORITY_LEVEL` they have prevented an isolation, so isolated ones go first.
        """
        isolating_levels = [level for level, each in self._queues.items() if each.is_isolating()]
        if max(isolating_levels, default=0) >= _MIN_PRIORITY_LEVEL:
            return queue.level == min(isolating_levels)
        return not queue.is_isolating() or queue.level == min(self._queues)

    def _admit_waiters(self, queue: _SuspectQueue) -> None:
        while queue.waiters and queue.admitted_count * _SUSPECTS_PER_SLOT < queue.request_count:
            # A fatal input that was always the last would take all the others to each next level.
            slot = queue.waiters.pop() if queue.level % 2 else queue.waiters.popleft()
            if not slot.is_released:
                queue.admitted_count += 1
                slot.queue = queue
                slot.is_isolated = queue.is_isolating()
                self._admit_slot(slot)
        if queue.admitted_count == 0:
            del self._queues[queue.level]

    def _admit_slot(self, slot: AttemptSlot) -> None:
        if slot.is_released:
            return
        if self._isolated_slot:
            self._blocked_slots.append(slot)
            return
        if slot.is_isolated:
            self._isolated_slot = slot
        if slot.is_isolated and self._running_count > 0:
            self._loop.call_later(slot.get_period_seconds(), self._grant_slot, slot)
        else:
            self._grant_slot(slot)

    def _grant_slot(self, slot: AttemptSlot) -> None:
        if not (slot.is_granted or slot.is_released):
            slot.is_granted = True
            # A death beside an attempt that has outlasted the wait counts against neither input.
            slot.is_isolated &= self._running_count == 0
            self._running_count += 1
            if slot.queue:
                expiry_seconds = slot.get_period_seconds() + _WITHDRAWAL_SECONDS
                self._loop.call_later(expiry_seconds, self._unblock_others, slot)
            slot.on_granted()

    def _unblock_others(self, slot: AttemptSlot) -> None:
        if self._isolated_slot is slot:
            blocked_slots, self._blocked_slots, self._isolated_slot = self._blocked_slots, [], None
            # The other attempts go first, so that consecutive isolations do not starve them.
            for blocked_slot in sorted(blocked_slots, key=lambda each: each.is_isolated):
                self._admit_slot(blocked_slot)
        if queue := slot.queue:
            slot.queue = None
            queue.admitted_count -= 1
            self._admit_suspects()


# A scheduler keeps its loop alive, so no other loop has that id while the entry exists.
_schedulers = weakref.WeakValueDictionary[int, AttemptScheduler]()


def get_shared_scheduler(loop: asyncio.AbstractEventLoop) -> AttemptScheduler:
    """An input kills all hosts of its process, so they share the scheduler that isolates it."""
    return _schedulers.setdefault(id(loop), AttemptScheduler(loop))
