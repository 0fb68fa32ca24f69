"""Decides when a sender's chain tries again."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import TypeAlias

from ._chain import SenderChain
from ._clock import get_backoff_seconds
from .errors import ErrorCode, TandemError

# An error code, and the partition that the error names in its actual value.
_Cause: TypeAlias = tuple[ErrorCode, int]

_PROBE_BACKOFF_LEVEL = 5
_MAX_UNPACED_RESENDS = 10
# No failover takes this long.
_OUTAGE_SECONDS = 5.0
_RELEASES_PER_SUCCESS = 4
_RELEASES_PER_SUCCESS_UNDER_OVERLOAD = 2
_REPEATED_RESEND: _Cause = (ErrorCode.UNKNOWN, 0)


class RetryScheduler:
    """Chains that failed for a shared cause, such as a partition without a leader, share a queue.

    A timer releases a few as probes, and each probe that gets past the cause releases several
    more. Retry traffic is thus small while the cause lasts, and no other cause waits behind it.
    """

    def __init__(
        self, on_ready: Callable[[SenderChain], None], on_outage: Callable[[], None]
    ) -> None:
        """`on_outage` runs at intervals while `list_outage_chains` can have a chain."""
        self._on_outage = on_outage
        self._loop = asyncio.get_running_loop()
        self._on_ready = on_ready
        self._queues: dict[_Cause, deque[SenderChain]] = {}
        # The chain that each queue has released last. The queue outlives that probe.
        self._last_probes: dict[_Cause, SenderChain] = {}
        # When each queue for an unavailable partition was created, oldest first.
        self._outage_start_times: dict[_Cause, float] = {}

    def suspend_chain(self, chain: SenderChain, error: TandemError | None) -> None:
        """Suspends `chain` after `error`, which is None for a RESEND."""
        if chain.is_backing_off:
            return
        cause = _get_shared_cause(chain, error)
        self._finish_probe(chain, cause)
        chain.is_backing_off = True
        chain.failure_count += 1
        if cause is None:
            delay = get_backoff_seconds(chain.failure_count)
            self._loop.call_later(delay, self._resume_chain, chain)
            return
        if cause not in self._queues:
            self._queues[cause] = deque()
            if cause[0] == ErrorCode.UNAVAILABLE and cause[1] >= 0:
                self._outage_start_times[cause] = self._loop.time()
            self._schedule_probes(cause, min(chain.failure_count, _PROBE_BACKOFF_LEVEL))
        self._queues[cause].append(chain)

    def on_progress(self, chain: SenderChain) -> None:
        """Records that a transaction of `chain` got a final answer."""
        chain.failure_count = 0
        chain.last_error = None
        self._finish_probe(chain, None)

    def list_outage_chains(self) -> list[SenderChain]:
        """Returns the chains that wait for partitions that are unavailable beyond a failover."""
        chains: list[SenderChain] = []
        for cause in filter(self._is_outage, self._outage_start_times):
            chains += self._queues[cause]
            if probe := self._find_probe(cause):
                chains.append(probe)
        return chains

    def has_outage(self) -> bool:
        """Returns whether a partition is unavailable for longer than its last answers take."""
        start_time = next(iter(self._outage_start_times.values()), None)
        return start_time is not None and self._loop.time() - start_time >= _OUTAGE_SECONDS / 5

    def _is_outage(self, cause: _Cause) -> bool:
        return self._loop.time() - self._outage_start_times.get(cause, math.inf) >= _OUTAGE_SECONDS

    def _finish_probe(self, chain: SenderChain, new_cause: _Cause | None) -> None:
        cause, chain.probed_cause = chain.probed_cause, None
        if cause is not None and cause != new_cause:
            is_overload = cause[0] == ErrorCode.OVERLOADED
            count = _RELEASES_PER_SUCCESS_UNDER_OVERLOAD if is_overload else _RELEASES_PER_SUCCESS
            self._release_chains(cause, count)

    def _schedule_probes(self, cause: _Cause, backoff_level: int) -> None:
        self._loop.call_later(get_backoff_seconds(backoff_level), self._send_probes, cause)

    def _send_probes(self, cause: _Cause) -> None:
        waiting_count = len(self._queues[cause])
        if waiting_count or self._find_probe(cause):
            if self._is_outage(cause) and cause == next(iter(self._outage_start_times)):
                self._on_outage()
            self._release_chains(cause, 1 + math.isqrt(waiting_count) // 8)
            self._schedule_probes(cause, _PROBE_BACKOFF_LEVEL)
        else:
            del self._queues[cause]
            self._last_probes.pop(cause, None)
            self._outage_start_times.pop(cause, None)

    def _find_probe(self, cause: _Cause) -> SenderChain | None:
        """Returns the chain released last for `cause`, or None if it awaits no answer."""
        probe = self._last_probes.get(cause)
        return probe if probe and probe.head and probe.probed_cause == cause else None

    def _release_chains(self, cause: _Cause, chain_count: int) -> None:
        queue = self._queues.get(cause)
        while queue and chain_count > 0:
            chain = queue.popleft()
            if chain.head:
                chain_count -= 1
                chain.probed_cause = cause
                self._last_probes[cause] = chain
                self._resume_chain(chain)

    def _resume_chain(self, chain: SenderChain) -> None:
        chain.is_backing_off = False
        self._on_ready(chain)


def _get_shared_cause(chain: SenderChain, error: TandemError | None) -> _Cause | None:
    if error is None:
        return None if chain.failure_count < _MAX_UNPACED_RESENDS else _REPEATED_RESEND
    if error.code in (ErrorCode.ABORTED, ErrorCode.CONFLICT):
        return None
    return error.code, error.actual_value
