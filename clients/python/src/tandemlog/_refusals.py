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
# It also stays while this many open during each delay, because a move repeats every opening.
_SUFFICIENT_REOPENED_COUNT = 2048


class FollowRefusals:
    """Tries the nodes in rounds, with growing intervals, because every node may be full.

    A round ends on the node that has opened the most follows.
    """

    def __init__(self, get_address_count: Callable[[], int]) -> None:
        self._get_address_count = get_address_count
        self._reopened_count = 0
        self._last_refusal_time = -math.inf
        self._move_time: float | None = None
        self._move_count = 0
        self._has_refused_opened_follow = False
        self._best_address: str | None = None
        self._best_open_count = 0

    @property
    def target_address(self) -> str | None:
        """The destination of the move that is due, or None for any other node."""
        return self._best_address if self._move_count % self._get_round_size() == 0 else None

    def on_disconnected(self) -> None:
        self._move_time = None

    def record_reopen(self) -> None:
        self._reopened_count += 1

    def record_refusal(
        self, now: float, address: str | None, refused_count: int, open_count: int, was_opened: bool
    ) -> bool:
        """Returns whether the client should leave `address` now.

        `was_opened` tells whether the refused follow has been open before.
        """
        if now - self._last_refusal_time > _RESET_INTERVAL_SECONDS:
            self._move_count = 0
            self._move_time = None
        self._last_refusal_time = now
        if self._move_time is None:
            self._reopened_count = 0
            self._has_refused_opened_follow = False
            round_count, index = divmod(self._move_count, self._get_round_size())
            delay = _MOVE_DELAY_SECONDS
            if round_count > 0 and index == 0:
                delay = _ROUND_INTERVAL_SECONDS << min(round_count - 1, _MAX_ROUND_DOUBLINGS)
            # Of two clients that crowd each other out, one should leave first.
            self._move_time = now + delay * random.SystemRandom().uniform(1, 2)
        self._has_refused_opened_follow |= was_opened
        if now < self._move_time:
            return False
        self._move_time = None
        is_round_start = self._move_count % self._get_round_size() == 0
        # A search interrupts every open follow, which a minority of new ones does not justify.
        is_justified = self._has_refused_opened_follow or refused_count > open_count
        sufficient_count = min(refused_count // _PROGRESS_DIVISOR, _SUFFICIENT_REOPENED_COUNT)
        if self._reopened_count > sufficient_count or (is_round_start and not is_justified):
            return False
        if is_round_start or open_count >= self._best_open_count:
            self._best_open_count = open_count
            self._best_address = address if open_count > 0 else None
        self._move_count += 1
        return address is None or address != self.target_address

    def _get_round_size(self) -> int:
        return min(self._get_address_count(), _MAX_MOVES_PER_ROUND)
