"""Cluster time and retry delays."""

import random
import time
from collections.abc import Callable
from typing import NamedTuple, Self

_MAX_ROUND_TRIP_MICROS = 1_000_000
_MAX_BACKOFF_SECONDS = 0.1
_MAX_IDLE_MILLIS = 1000

_jitter = random.Random()


def get_backoff_seconds(level: int) -> float:
    """Returns a random delay whose range doubles with `level`."""
    return min(_MAX_BACKOFF_SECONDS, 0.001 * (1 << min(level, 10))) * _jitter.uniform(0.5, 1)


def _get_local_micros() -> int:
    return time.monotonic_ns() // 1000


class ClockReading(NamedTuple):
    """One moment on both local clocks. The monotonic clock stops while the machine is suspended."""

    monotonic_seconds: float
    wall_seconds: float

    def get_millis_since(self, earlier: Self) -> int:
        """Returns the time since `earlier`, by the clock that has advanced more."""
        monotonic_seconds = self.monotonic_seconds - earlier.monotonic_seconds
        return int(1000 * max(monotonic_seconds, self.wall_seconds - earlier.wall_seconds, 0))


def read_clocks() -> ClockReading:
    return ClockReading(time.monotonic(), time.time())


class ClusterClock:
    """The gateway's last report of cluster time, plus the monotonic time since."""

    def __init__(self) -> None:
        self._offset_micros: int | None = None
        self._unanswered_count = 0
        self._oldest_request_micros = 0
        # When commits were last sent, or the time was last confirmed for them.
        self._last_use_time = read_clocks()
        # The number of reports that must arrive before a commit is sent.
        self._awaited_report_count = 0

    def get_micros(self) -> int:
        return (self._offset_micros or 0) + _get_local_micros()

    def on_hello_sent(self) -> None:
        self._unanswered_count = 0
        self.on_request_sent()
        self._awaited_report_count = 1

    def confirm_time(self, send_ping: Callable[[], None]) -> bool:
        """Returns whether commits may be sent now. After an idle period, they wait for a report.

        The machine may have been suspended, and a stale submit time that is written to a dead
        connection could never be resolved.
        """
        now = read_clocks()
        is_idle = now.get_millis_since(self._last_use_time) > _MAX_IDLE_MILLIS
        if is_idle and not self._awaited_report_count:
            send_ping()
            self._awaited_report_count = self._unanswered_count
        self._last_use_time = now
        return not self._awaited_report_count

    def on_request_sent(self) -> None:
        if self._unanswered_count == 0:
            self._oldest_request_micros = _get_local_micros()
        self._unanswered_count += 1

    def on_report(self, cluster_micros: int) -> None:
        """A report that was read late, for example after a pause, is only a lower bound."""
        self._unanswered_count = max(0, self._unanswered_count - 1)
        if self._awaited_report_count:
            self._awaited_report_count -= 1
            self._last_use_time = read_clocks()
        now = _get_local_micros()
        if (
            self._offset_micros is None
            or cluster_micros > self.get_micros()
            or now - self._oldest_request_micros < _MAX_ROUND_TRIP_MICROS
        ):
            self._offset_micros = cluster_micros - now
