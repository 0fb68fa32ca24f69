"""A semaphore for the operations of a consumer group's host."""

import asyncio
from collections import deque


class _Generation:
    """Counts the permits of one period that are still held."""

    held_count = 0


class ExpiringPermits:
    """While others wait, a permit expires after one period or two.

    An operation that hangs, as on an unavailable partition, therefore blocks no other.
    """

    def __init__(self, permit_count: int, period_seconds: float) -> None:
        self._permit_count = permit_count
        self._period_seconds = period_seconds
        self._current, self._previous = _Generation(), _Generation()
        self._waiters: deque[asyncio.Future[_Generation]] = deque()
        self._is_expiry_scheduled = False

    async def acquire(self) -> "Permit":
        if self._has_free_permit():
            self._current.held_count += 1
            return Permit(self, self._current)
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        self.grant_permits()
        return Permit(self, await waiter)

    def grant_permits(self) -> None:
        while self._waiters and self._has_free_permit():
            if not (waiter := self._waiters.popleft()).done():
                self._current.held_count += 1
                waiter.set_result(self._current)
        if self._waiters and not self._is_expiry_scheduled:
            self._is_expiry_scheduled = True
            self._waiters[0].get_loop().call_later(self._period_seconds, self._expire_permits)

    def _has_free_permit(self) -> bool:
        return self._current.held_count + self._previous.held_count < self._permit_count

    def _expire_permits(self) -> None:
        self._is_expiry_scheduled = False
        self._current, self._previous = _Generation(), self._current
        self.grant_permits()


class Permit:
    """Is released at the end of its `with` block."""

    __slots__ = ("_generation", "_permits")

    def __init__(self, permits: ExpiringPermits, generation: _Generation) -> None:
        self._permits = permits
        self._generation = generation

    def __enter__(self) -> None:
        pass

    def __exit__(self, *exception_info: object) -> None:
        self.release()

    def release(self) -> None:
        self._generation.held_count -= 1
        self._permits.grant_permits()
