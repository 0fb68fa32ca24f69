"""Detects that every node which the client reaches refuses all writes.

That happens when the cluster has no majority, which a node cannot tell from being cut off.
"""

from .errors import ErrorCode, TandemError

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
    def __init__(self) -> None:
        self._is_refused = False
        self._first_refusal_time = self._last_refusal_time = 0.0

    def classify_refusal(self, refusal: TandemError, now: float) -> TandemError:
        """Returns `refusal`, with the condition "outage" if it belongs to one."""
        if not self._is_refused or now - self._last_refusal_time > _MAX_GAP_SECONDS:
            self._first_refusal_time = now
        self._last_refusal_time = now
        self._is_refused = is_gateway_refusal(refusal)
        if self._is_refused and now - self._first_refusal_time >= _MIN_DURATION_SECONDS:
            refusal.condition = OUTAGE_CONDITION
        return refusal

    def record_admission(self) -> None:
        """Called for each result that is no refusal."""
        self._is_refused = False
