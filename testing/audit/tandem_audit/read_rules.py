"""Checks listings, and reads from `earliest` of streams that are being trimmed."""

import bisect
from collections.abc import Iterator

from .history import History, Read
from .log_model import LogModel, Violation
from .wire import RETRYABLE_ERRORS


def check_common_timestamps(history: History, model: LogModel) -> Iterator[Violation]:
    """Each transaction in a stat or a listing precedes each one that it lacks."""
    all_streams = dict.fromkeys(dict(model.list_logs()), 0)
    for stats, absent_streams in (history.stats, {}), (history.listings, all_streams):
        for stat in stats:
            ends = absent_streams | {state.stream: state.next_offset for state in stat.states}
            logs = [(model.get_log(stream).transactions, end) for stream, end in ends.items()]
            included = [log[end - 1].timestamp for log, end in logs if 0 < end <= len(log)]
            excluded = [log[end].timestamp for log, end in logs if end < len(log)]
            if included and excluded and max(included) >= min(excluded):
                yield "P2.common_timestamp", f"{stat} has {max(included)}, not {min(excluded)}"


def check_listings(history: History, model: LogModel) -> Iterator[Violation]:
    for listing in history.listings:
        interval = listing.start_time, listing.end_time
        offsets = {each.stream: (each.first_offset, each.next_offset) for each in listing.states}
        if [each.stream for each in listing.states] != sorted(offsets, key=str.encode):
            yield "listing.order", f"{listing}"
        for stream in sorted({*offsets, *dict(model.list_logs())}):
            first_offset, next_offset = offsets.get(stream, (0, 0))
            firsts = model.get_first_offsets(stream, *interval)
            ends = model.get_log(stream).get_linearizable_ends(*interval)
            if first_offset not in firsts or next_offset not in ends:
                description = f"{stream} had {offsets.get(stream)} at {interval}"
                yield "P2.listing", f"{description}, expected {firsts} and {ends}"


def check_reads(history: History, model: LogModel) -> Iterator[Violation]:
    for read in history.reads:
        if not read.error:
            for stream in read.offsets:
                if not is_stream_complete(read, stream, model):
                    yield "P2.incomplete_read", f"{stream} in {read}"
        elif read.error not in RETRYABLE_ERRORS and not is_interrupted_by_trim(read):
            yield "P2.failed_read", f"{read}"


def is_interrupted_by_trim(read: Read) -> bool:
    """A read that has delivered nothing must take a new snapshot instead."""
    return read.error == "OFFSET_TRIMMED" and any(read.offsets.values())


def is_stream_complete(read: Read, stream: str, model: LogModel) -> bool:
    log, offsets = model.get_log(stream), read.offsets[stream]
    firsts = model.get_first_offsets(stream, read.start_time, read.end_time)
    ends = log.get_linearizable_ends(read.start_time, read.end_time)
    snapshot_end = bisect.bisect_right(
        log.transactions, read.newest_timestamp, key=lambda each: each.timestamp
    )
    if not offsets:
        return max(ends.start, snapshot_end) <= firsts[-1]
    return (
        offsets[0] in firsts
        and snapshot_end in ends
        and offsets == list(range(offsets[0], snapshot_end))
    )
