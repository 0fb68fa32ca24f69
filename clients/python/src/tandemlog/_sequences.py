"""Assigns sequences, and tells the cluster which of them it may forget."""

from itertools import islice
from typing import Generic, Protocol, TypeVar

from . import _wire as wire
from ._clock import ClockReading, read_clocks
from ._connection import GatewayConnection
from ._limits import MAX_FINISHED_EXCEPTIONS, MAX_SUBMIT_LEAD_MICROS

_REPORT_INTERVAL_SECONDS = 1


class _SequencedCommit(Protocol):
    """The fields of a commit that depend on its sequence."""

    sequence: int
    submit_micros: int
    is_retransmitted: bool
    abandoned_predecessor: int
    call_time: ClockReading | None
    pending_millis: int


_Commit = TypeVar("_Commit", bound=_SequencedCommit)


class SequenceTable(Generic[_Commit]):
    def __init__(self, gateway: GatewayConnection) -> None:
        # Insertion order is ascending order.
        self.unfinished: dict[int, _Commit] = {}
        # The lowest unfinished sequence, or else the next one.
        self.watermark = 1
        self._gateway = gateway
        self._next_sequence = 1
        self._last_submit_micros = 0
        self._is_report_scheduled = False
        self._has_unreported_progress = False

    def assign_sequence(self, commit: _Commit) -> None:
        self._last_submit_micros = max(self._last_submit_micros, self._gateway.clock.get_micros())
        commit.sequence = self._next_sequence
        commit.submit_micros = self._last_submit_micros
        commit.is_retransmitted = False
        commit.abandoned_predecessor = 0
        if commit.call_time:
            commit.pending_millis = read_clocks().get_millis_since(commit.call_time)
        self.unfinished[commit.sequence] = commit
        self._next_sequence += 1

    def reset_submit_time_if_far_ahead(self) -> None:
        """Drops a submit time from a node with a wrong clock, which no gateway accepts."""
        now_micros = self._gateway.clock.get_micros()
        if self._last_submit_micros > now_micros + MAX_SUBMIT_LEAD_MICROS:
            self._last_submit_micros = now_micros

    def finish_sequence(self, sequence: int) -> None:
        del self.unfinished[sequence]
        while self.watermark < self._next_sequence and self.watermark not in self.unfinished:
            self.watermark += 1
        self.schedule_report()

    def schedule_report(self) -> None:
        """Schedules FINISHED. A reconnect also needs this, as it may have lost the last one."""
        self._has_unreported_progress = self._next_sequence > 1
        if self._has_unreported_progress and not self._is_report_scheduled:
            self._is_report_scheduled = True
            loop = self._gateway.loop
            loop.call_later(_REPORT_INTERVAL_SECONDS, self._check_report, self.watermark)

    def send_report(self) -> None:
        """Sends FINISHED, if a sequence has finished since the last one."""
        if not (self._has_unreported_progress and self._gateway.is_ready):
            return
        self._has_unreported_progress = False
        exceptions = list(islice(self.unfinished, MAX_FINISHED_EXCEPTIONS + 1))
        is_truncated = len(exceptions) > MAX_FINISHED_EXCEPTIONS
        bound = exceptions.pop() if is_truncated else self._next_sequence
        self._gateway.send_frame(
            wire.FINISHED,
            wire.encode_varint(bound) + wire.INT64.pack(self._last_submit_micros),
            wire.encode_varints(len(exceptions), *exceptions),
        )

    def _check_report(self, previous_watermark: int) -> None:
        self._is_report_scheduled = False
        # While the watermark moves, the COMMIT frames carry it.
        if not self.unfinished or self.watermark == previous_watermark:
            self.send_report()
        else:
            self.schedule_report()
