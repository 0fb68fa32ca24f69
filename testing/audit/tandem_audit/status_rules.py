"""Compares `status` and `safe-to-stop`, as the manual defines them, with what
commits did."""

import collections
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from .history import APPROVED_STOP, History, StatusSample
from .log_model import LogModel, Violation

FAILOVER_LIMIT_SECONDS = 5
"""How long a fault of one node or one link may delay a commit: several of the longest timeout."""
MAX_SAMPLE_GAP_SECONDS = 2.5
"""`status` waits about 1 s for a silent node. After a longer gap, the state in it is unknown."""
AVAILABLE_STATES = ("healthy", "degraded")
UNHEALTHY_FAULTS = ("minority", "stalled-disk", "nearly-full-disk")
DETECTION_LIMIT_SECONDS = 3
"""A node notices each of those faults within about 2 s."""


@dataclass
class StatusPeriod:
    """An interval in which all answers of one node agreed on whether reads and writes go on."""

    is_available: bool
    start_time: float
    end_time: float
    last_sample: StatusSample


def list_lasting_periods(history: History) -> list[StatusPeriod]:
    periods = []
    current: dict[str, StatusPeriod] = {}
    for sample in (each for each in history.status_samples if each.state):
        is_available = sample.state in AVAILABLE_STATES
        period = current.get(sample.address)
        if (
            period is not None
            and period.is_available == is_available
            and sample.end_time - period.last_sample.end_time <= MAX_SAMPLE_GAP_SECONDS
        ):
            period.end_time, period.last_sample = sample.start_time, sample
        else:
            periods.append(StatusPeriod(is_available, sample.end_time, sample.end_time, sample))
            current[sample.address] = periods[-1]
    return [each for each in periods if each.end_time - each.start_time > FAILOVER_LIMIT_SECONDS]


def find_longest_commit_gap(history: History, start_time: float, end_time: float) -> float:
    """Returns the longest time in the interval in which no probe committed, at any node."""
    commit_times = sorted(
        each.end_time
        for each in history.commit_probes
        if each.is_committed and start_time < each.end_time < end_time
    )
    times = [start_time, *commit_times, end_time]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def find_longest_commit_series(history: History, period: StatusPeriod) -> float:
    """Returns the longest time in `period` in which its node's probes all committed promptly."""
    longest_seconds, start_time, previous_time = 0.0, None, period.start_time
    for probe in history.commit_probes:
        is_in_period = period.start_time < probe.start_time and probe.end_time < period.end_time
        if probe.address != period.last_sample.address or not is_in_period:
            continue
        if not probe.is_committed:
            start_time = None
        elif start_time is None or probe.end_time - previous_time > MAX_SAMPLE_GAP_SECONDS:
            start_time = probe.end_time
        else:
            longest_seconds = max(longest_seconds, probe.end_time - start_time)
        previous_time = probe.end_time
    return longest_seconds


def check_status(history: History, model: LogModel) -> Iterator[Violation]:
    for period in list_lasting_periods(history):
        if period.is_available:
            seconds = find_longest_commit_gap(history, period.start_time, period.end_time)
            if seconds > FAILOVER_LIMIT_SECONDS:
                yield "status.available", f"no probe committed for {seconds:.1f} s in {period}"
        elif (seconds := find_longest_commit_series(history, period)) > FAILOVER_LIMIT_SECONDS:
            yield "status.unavailable", f"every probe committed for {seconds:.1f} s in {period}"
    for fault in (each for each in history.faults if each.name in UNHEALTHY_FAULTS):
        for sample in history.status_samples:
            if (
                sample.state == "healthy"
                and fault.start_time + DETECTION_LIMIT_SECONDS < sample.start_time
                and sample.end_time < fault.end_time
            ):
                yield "status.healthy", f"{sample} during {fault}"
                break


def check_approved_stops(history: History, model: LogModel) -> Iterator[Violation]:
    for fault in (each for each in history.faults if each.name == APPROVED_STOP):
        seconds = find_longest_commit_gap(history, fault.start_time, fault.end_time)
        if seconds > FAILOVER_LIMIT_SECONDS:
            yield "safe_to_stop", f"no probe committed for {seconds:.1f} s in {fault}"


def describe_status_periods(history: History) -> str:
    """Shows how much of the run the rules examined."""
    counts = collections.Counter(each.is_available for each in list_lasting_periods(history))
    return (
        f"{len(history.status_samples)} status samples, with {counts[True]} available and "
        f"{counts[False]} unavailable periods of over {FAILOVER_LIMIT_SECONDS} s"
    )
