"""Decides when to leave a gateway that has no room for the client's follows."""

import math
import random
from collections.abc import Callable

_MOVE_DELAY_SECONDS = 0.4
_ROUND_INTERVAL_SECONDS = 4
_MAX_ROUND_DOUBLINGS = 6
_MAX_MOVES_PER_ROUND = 8
# Refused follows are retried continually, so this long without a refusal ends a shortage.
_RESET_INTERVAL_SECONDS = 30
# A client stays while at least this part of its refused follows opens during each delay.
_PROGRESS_DIVISOR = 32


class FollowRefusals:
    """Tries the nodes in rounds, with growing intervals, because every node may be full."""

    def __init__(self, get_address_count: Callable[[], int]) -> None:
        self._get_address_count = get_address_count
        self._reopened_count = 0
        self._last_refusal_time = -math.inf
        self._move_time: float | None = None
        self._move_count = 0

    def on_disconnected(self) -> None:
        self._move_time = None

    def record_reopen(self) -> None:
        self._reopened_count += 1

    def record_refusal(self, now: float, refused_count: int) -> bool:
        """Returns whether a client with `refused_count` waiting follows should move now."""
        if now - self._last_refusal_time > _RESET_INTERVAL_SECONDS:
            self._move_count = 0
            self._move_time = None
        self._last_refusal_time = now
        if self._move_time is None:
            self._reopened_count = 0
            round_size = min(self._get_address_count(), _MAX_MOVES_PER_ROUND)
            round_count, index = divmod(self._move_count, round_size)
            delay = _MOVE_DELAY_SECONDS
            if round_count > 0 and index == 0:
                delay = _ROUND_INTERVAL_SECONDS << min(round_count - 1, _MAX_ROUND_DOUBLINGS)
            # Of two clients that crowd each other out, one should leave first.
            self._move_time = now + delay * random.SystemRandom().uniform(1, 2)
        elif now >= self._move_time:
            self._move_time = None
            if self._reopened_count <= refused_count // _PROGRESS_DIVISOR:
                self._move_count += 1
                return True
        return False
