"""Decides when a silent gateway has failed, by the rules of the Java client."""

# Silence is counted in timer ticks, so a blocked event loop counts as one tick at most.
TICKS_PER_TIMEOUT = 10
_TICKS_BEFORE_PING = 2
# The limit for a gateway that has been punctual: it has not been silent for _LATE_TICKS.
_MIN_TIMEOUT_TICKS = 6
_LATE_TICKS = 4
# This many timeouts, or those of half of the known nodes, may be the outage of a zone.
_MAX_OUTAGE_TIMEOUTS = 8
_EXTENDED_TIMEOUT_PERIOD_SECONDS = 30


class SilenceDetector:
    """Counts the silent ticks of one connection."""

    def __init__(self, tick_seconds: float, address_count: int = 1) -> None:
        self._outage_timeout_count = min(address_count // 2, _MAX_OUTAGE_TIMEOUTS)
        self._is_open = False
        self.silent_tick_count = 0
        self._extended_timeout_period_ticks = _EXTENDED_TIMEOUT_PERIOD_SECONDS / tick_seconds
        # The number of ticks for which the full timeout still applies.
        self._extended_timeout_remaining_ticks: float = 2 * TICKS_PER_TIMEOUT

    def on_tick(self) -> None:
        self.silent_tick_count += 1
        self._extended_timeout_remaining_ticks -= 1

    def on_opened(self) -> None:
        self._is_open = True
        self.silent_tick_count = 0

    def on_data(self) -> None:
        if self.silent_tick_count >= _LATE_TICKS:
            self._extended_timeout_remaining_ticks = self._extended_timeout_period_ticks
        self.silent_tick_count = 0

    def on_writable(self) -> None:
        """The gateway is reading, so a PING may only be waiting behind earlier output."""
        self.silent_tick_count = min(self.silent_tick_count, _TICKS_BEFORE_PING)

    def is_ping_due(self) -> bool:
        return self.silent_tick_count == _TICKS_BEFORE_PING

    def get_tick_limit(self, timeout_count: int) -> int:
        """Returns the limit after `timeout_count` consecutive connections have timed out."""
        if timeout_count == 0:
            is_punctual = self._extended_timeout_remaining_ticks <= 0
            return _MIN_TIMEOUT_TICKS if is_punctual else TICKS_PER_TIMEOUT
        excess_count = timeout_count - self._outage_timeout_count
        if excess_count <= 0:
            # TCP repeats a lost connection request only after a second.
            return TICKS_PER_TIMEOUT if self._is_open else _MIN_TIMEOUT_TICKS
        # When node after node times out, the cause is more likely a slow network or a slow client.
        return TICKS_PER_TIMEOUT << min(excess_count // 2, 3)
