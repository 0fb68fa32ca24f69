"""Finds the commit calls whose timeouts have passed."""

import asyncio
import heapq
import itertools
import math
from collections.abc import Callable

from ._chain import PendingCommit, Waiter

# It keeps the scans at about a hundredth of the loop's time.
_HORIZON_SECONDS_PER_COMMIT = 100e-6


class CommitDeadlines:
    """Nearly all calls finish long before their deadlines, so those are in no queue.

    A rare scan queues the deadlines up to a horizon, which lies further ahead the more it visited.
    """

    def __init__(
        self,
        list_commits: Callable[[], list[PendingCommit]],
        on_expired: Callable[[PendingCommit, list[Waiter]], None],
    ) -> None:
        """`on_expired` gets waiters that their transaction no longer has."""
        self._loop = asyncio.get_running_loop()
        self._list_commits = list_commits
        self._on_expired = on_expired
        self._queue: list[tuple[float, int, PendingCommit]] = []
        self._entry_numbers = itertools.count()
        # The queue has the deadlines up to the horizon, and the next scan covers the later ones.
        self._horizon = -math.inf
        self._scan_time = math.inf
        self._wake_time = math.inf

    def watch_deadline(self, commit: PendingCommit, deadline: float) -> None:
        if deadline <= self._horizon:
            heapq.heappush(self._queue, (deadline, next(self._entry_numbers), commit))
        elif deadline < self._scan_time:
            self._scan_time = deadline
        else:
            return
        self._schedule_wake(deadline)

    def expire_early(self, commit: PendingCommit, margin_seconds: float) -> None:
        """Ends the calls of `commit` whose deadlines are at most `margin_seconds` ahead."""
        self._expire_calls(commit, self._loop.time() + margin_seconds)

    def _expire_calls(self, commit: PendingCommit, now: float) -> None:
        if expired := [waiter for waiter in commit.waiters if waiter.deadline <= now]:
            commit.waiters = [waiter for waiter in commit.waiters if waiter.deadline > now]
            self._on_expired(commit, expired)

    def _schedule_wake(self, wake_time: float) -> None:
        if wake_time < self._wake_time:
            self._wake_time = wake_time
            self._loop.call_at(wake_time, self._expire_waiters, wake_time)

    def _expire_waiters(self, wake_time: float) -> None:
        if wake_time != self._wake_time:
            return
        # A timer can fire slightly early.
        now = max(self._loop.time(), wake_time)
        if self._scan_time <= now:
            self._scan_commits(now)
        while self._queue and self._queue[0][0] <= now:
            _, _, commit = heapq.heappop(self._queue)
            self._expire_calls(commit, now)
        self._wake_time = math.inf
        self._schedule_wake(self._queue[0][0] if self._queue else self._scan_time)

    def _scan_commits(self, now: float) -> None:
        commits = self._list_commits()
        self._horizon = now + len(commits) * _HORIZON_SECONDS_PER_COMMIT
        self._scan_time = math.inf
        for commit in commits:
            for waiter in commit.waiters:
                self.watch_deadline(commit, waiter.deadline)
