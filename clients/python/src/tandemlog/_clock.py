"""Cluster time and retry delays."""

import random
import time

_MAX_ROUND_TRIP_MICROS = 1_000_000
_MAX_BACKOFF_SECONDS = 0.1

_jitter = random.Random()


def get_backoff_seconds(level: int) -> float:
    """Returns a random delay whose range doubles with `level`."""
    return min(_MAX_BACKOFF_SECONDS, 0.001 * (1 << min(level, 10))) * _jitter.uniform(0.5, 1)


def _get_local_micros() -> int:
    return time.monotonic_ns() // 1000


class ClusterClock:
    """The gateway's last report of cluster time, plus the monotonic time since."""

    def __init__(self) -> None:
        self._offset_micros: int | None = None
        self._unanswered_count = 0
        self._oldest_request_micros = 0

    def get_micros(self) -> int:
        return (self._offset_micros or 0) + _get_local_micros()

    def on_hello_sent(self) -> None:
        self._unanswered_count = 0
        self.on_request_sent()

    def on_request_sent(self) -> None:
        if self._unanswered_count == 0:
            self._oldest_request_micros = _get_local_micros()
        self._unanswered_count += 1

    def on_report(self, cluster_micros: int) -> None:
        """A report that was read late, for example after a pause, is only a lower bound."""
        self._unanswered_count = max(0, self._unanswered_count - 1)
        now = _get_local_micros()
        if (
            self._offset_micros is None
            or cluster_micros > self.get_micros()
            or now - self._oldest_request_micros < _MAX_ROUND_TRIP_MICROS
        ):
            self._offset_micros = cluster_micros - now
