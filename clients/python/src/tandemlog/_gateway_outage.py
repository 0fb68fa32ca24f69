"""Detects that every node which the client reaches refuses all writes.

That happens when the cluster has no majority, which a node cannot tell from being cut off.
"""

import asyncio
from collections.abc import Callable

from .errors import ErrorCode, TandemError, copy_error

# The condition of a refusal that only the end of an outage changes.
OUTAGE_CONDITION = "outage"
# The actual value of a refusal that concerns no particular partition.
_WHOLE_GATEWAY = -1
# The time that the client has to find another node. A partition has as long for an election.
_MIN_DURATION_SECONDS = 0.8
# Refusals that are further apart belong to different outages.
_MAX_GAP_SECONDS = 10


def is_gateway_refusal(refusal: TandemError) -> bool:
    return refusal.code == ErrorCode.UNAVAILABLE and refusal.actual_value == _WHOLE_GATEWAY


class GatewayOutage:
    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        is_reconnecting: Callable[[], bool],
        on_repeat: Callable[[TandemError], None],
    ) -> None:
        """`on_repeat` gets each classified refusal of `repeat_until_connected`."""
        self._loop = loop
        self._is_reconnecting = is_reconnecting
        self._on_repeat = on_repeat
        self._repeat_timer: asyncio.TimerHandle | None = None
        self._is_refused = False
        self._first_refusal_time = self._last_refusal_time = 0.0

    def classify_refusal(self, refusal: TandemError) -> TandemError:
        """Returns `refusal`, with the condition "outage" if it belongs to one."""
        now = self._loop.time()
        if not self._is_refused or now - self._last_refusal_time > _MAX_GAP_SECONDS:
            self._first_refusal_time = now
        self._last_refusal_time = now
        self._is_refused = is_gateway_refusal(refusal)
        if self._is_refused and now - self._first_refusal_time >= _MIN_DURATION_SECONDS:
            refusal.condition = OUTAGE_CONDITION
        return refusal

    def repeat_until_connected(self, refusal: TandemError) -> None:
        """Keeps `refusal` in effect until a node answers, because silent nodes take seconds."""
        if self._repeat_timer:
            self._repeat_timer.cancel()
        self._repeat_timer = self._loop.call_later(
            _MIN_DURATION_SECONDS, self._repeat_refusal, refusal
        )

    def _repeat_refusal(self, refusal: TandemError) -> None:
        if self._is_refused and self._is_reconnecting():
            self.repeat_until_connected(refusal)
            self._on_repeat(self.classify_refusal(copy_error(refusal, is_outcome_known=True)))

    def record_admission(self) -> None:
        """Called for each result that is no refusal."""
        self._is_refused = False
