"""Bounds the bytes of the inputs, or of the replies, that a consumer group's host holds."""

from collections import deque
from collections.abc import Callable

from .values import Record

# Small items have a budget of their own, so that slow handlers of large ones do not stop them.
_MAX_SMALL_ITEM_BYTES = 16 << 10
_MAX_BLOCKED_ROUNDS = 120


def get_input_bytes(record: Record) -> int:
    return record.data_length + len(record._headers)


class _Budget:
    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self.used_bytes = 0
        self.waiters: deque[tuple[Reservation, Callable[[], None]]] = deque()
        # The host's rounds with waiters since the last grant to one of them.
        self.blocked_round_count = 0

    def grant_waiters(self) -> None:
        while self.waiters and self.used_bytes < self.limit_bytes:
            reservation, on_granted = self.waiters.popleft()
            self.blocked_round_count = 0
            if not reservation.is_released:
                reservation.grant()
                on_granted()


class Reservation:
    __slots__ = ("_budget", "_byte_count", "is_granted", "is_released")

    def __init__(self, budget: _Budget, byte_count: int) -> None:
        self._budget = budget
        self._byte_count = byte_count
        self.is_granted = self.is_released = False

    def grant(self) -> None:
        self.is_granted = True
        self._budget.used_bytes += self._byte_count

    def release(self) -> None:
        """Returns the bytes, or ends the wait for them. Later calls do nothing."""
        was_held = self.is_granted and not self.is_released
        self.is_released = True
        if was_held:
            self._budget.used_bytes -= self._byte_count
            self._budget.grant_waiters()


class AttemptMemory:
    """An item of any size fits while its budget is below the limit."""

    def __init__(self, limit_bytes: int) -> None:
        self._budgets = _Budget(limit_bytes), _Budget(limit_bytes)

    def check_blocked(self) -> bool:
        """Called once in each round of the host. Returns True once if requests wait too long."""
        blocked_budgets = [budget for budget in self._budgets if budget.waiters]
        for budget in blocked_budgets:
            budget.blocked_round_count += 1
        return any(budget.blocked_round_count == _MAX_BLOCKED_ROUNDS for budget in blocked_budgets)

    def try_reserve(self, byte_count: int, has_priority: bool) -> Reservation | None:
        """With `has_priority`, it passes the waiters by using a quarter more than the limit."""
        budget = self._budgets[byte_count > _MAX_SMALL_ITEM_BYTES]
        if 4 * budget.used_bytes >= (5 if has_priority else 4) * budget.limit_bytes:
            return None
        reservation = Reservation(budget, byte_count)
        reservation.grant()
        return reservation

    def request_reservation(self, byte_count: int, on_granted: Callable[[], None]) -> Reservation:
        """Grants the requests in their order, at once or later."""
        budget = self._budgets[byte_count > _MAX_SMALL_ITEM_BYTES]
        reservation = Reservation(budget, byte_count)
        budget.waiters.append((reservation, on_granted))
        budget.grant_waiters()
        return reservation
