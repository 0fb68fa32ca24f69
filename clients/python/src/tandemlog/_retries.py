"""Decides when a sender's chain tries again."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeAlias

from ._chain import SenderChain
from ._clock import get_backoff_seconds
from ._outage_chains import OutageChains
from .errors import ErrorCode, TandemError

# An error code, and the partition that the error names in its actual value.
_Cause: TypeAlias = tuple[ErrorCode, int]

_PROBE_BACKOFF_LEVEL = 5
_MAX_UNPACED_RESENDS = 10
# The chains of a queue that is this old hold a backlog, which must not delay the others.
_BACKLOG_SECONDS = 1.0
# No failover takes this long.
_OUTAGE_SECONDS = 5.0
_RELEASES_PER_SUCCESS = 4
_RELEASES_PER_SUCCESS_UNDER_OVERLOAD = 2
_REPEATED_RESEND: _Cause = (ErrorCode.UNKNOWN, 0)


@dataclass(slots=True)
class _WaitQueue:
    start_time: float
    chains: deque[SenderChain] = field(default_factory=deque)
    # Whether its chains are in `outage_chains`.
    is_outage: bool = False
    # The chain that it has released last. The queue outlives that probe.
    last_probe: SenderChain | None = None


class RetryScheduler:
    """Chains that failed for a shared cause, such as a partition without a leader, share a queue.

    A timer releases a few as probes, and each probe that gets past the cause releases several
    more. Retry traffic is thus small while the cause lasts, and no other cause waits behind it.
    """

    def __init__(
        self, on_ready: Callable[[SenderChain], None], on_outage: Callable[[], None]
    ) -> None:
        """`on_outage` runs at intervals while `outage_chains` can have a chain."""
        # The chains that wait for partitions that accept no writes for longer than a failover.
        self.outage_chains = OutageChains()
        self._on_outage = on_outage
        self._loop = asyncio.get_running_loop()
        self._on_ready = on_ready
        self._queues: dict[_Cause, _WaitQueue] = {}
        # The queues for partitions that accept no writes, oldest first.
        self._failure_queues: dict[_Cause, _WaitQueue] = {}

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
            self._queues[cause] = _WaitQueue(self._loop.time())
            if cause[0] in (ErrorCode.UNAVAILABLE, ErrorCode.DISK_FULL) and cause[1] >= 0:
                self._failure_queues[cause] = self._queues[cause]
            self._schedule_probes(cause, min(chain.failure_count, _PROBE_BACKOFF_LEVEL))
        self._queues[cause].chains.append(chain)
        if self._queues[cause].is_outage:
            self.outage_chains.add_chain(chain)

    def on_progress(self, chain: SenderChain) -> None:
        """Records that a transaction of `chain` got a final answer."""
        chain.failure_count = 0
        chain.last_error = None
        self._finish_probe(chain, None)

    def on_partition_available(self, partition: int) -> None:
        """Resumes every chain that waits for a leader, which the gateway now has."""
        cause = (ErrorCode.UNAVAILABLE, partition)
        if queue := self._queues.get(cause):
            self._release_chains(cause, len(queue.chains))

    def has_outage(self) -> bool:
        """Returns whether a partition is unavailable for longer than its last answers take."""
        queue = next(iter(self._failure_queues.values()), None)
        return queue is not None and self._get_age(queue) >= _BACKLOG_SECONDS

    def _get_age(self, queue: _WaitQueue) -> float:
        return self._loop.time() - queue.start_time

    def _finish_probe(self, chain: SenderChain, new_cause: _Cause | None) -> None:
        cause, chain.probed_cause = chain.probed_cause, None
        if cause is not None:
            self.outage_chains.remove_chain(chain)
        if cause is not None and cause != new_cause:
            is_overload = cause[0] in (ErrorCode.OVERLOADED, ErrorCode.QUOTA_EXCEEDED)
            count = _RELEASES_PER_SUCCESS_UNDER_OVERLOAD if is_overload else _RELEASES_PER_SUCCESS
            self._release_chains(cause, count)

    def _schedule_probes(self, cause: _Cause, backoff_level: int) -> None:
        self._loop.call_later(get_backoff_seconds(backoff_level), self._send_probes, cause)

    def _send_probes(self, cause: _Cause) -> None:
        queue = self._queues[cause]
        probe = queue.last_probe
        probe = probe if probe and probe.head and probe.probed_cause == cause else None
        if (waiting_count := len(queue.chains)) or probe:
            is_failure = cause in self._failure_queues
            if is_failure and not queue.is_outage and self._get_age(queue) >= _OUTAGE_SECONDS:
                queue.is_outage = True
                for chain in queue.chains:
                    self.outage_chains.add_chain(chain)
            # A probe still waits for the outage, and can be its only chain.
            if queue.is_outage and probe:
                self.outage_chains.add_chain(probe)
            if queue.is_outage and cause == next(iter(self._failure_queues)):
                self._on_outage()
            self._release_chains(cause, 1 + math.isqrt(waiting_count) // 8)
            self._schedule_probes(cause, _PROBE_BACKOFF_LEVEL)
        else:
            del self._queues[cause]
            self._failure_queues.pop(cause, None)

    def _release_chains(self, cause: _Cause, chain_count: int) -> None:
        queue = self._queues.get(cause)
        while queue and queue.chains and chain_count > 0:
            chain = queue.chains.popleft()
            self.outage_chains.remove_chain(chain)
            if chain.head:
                chain_count -= 1
                if self._get_age(queue) >= _BACKLOG_SECONDS:
                    chain.mark_backlog()
                chain.probed_cause = cause
                queue.last_probe = chain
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
