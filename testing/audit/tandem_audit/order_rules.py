"""Checks that snapshots show one client's appends, trims and deletes in that client's order."""

import operator
from collections import defaultdict
from collections.abc import Iterator

from .history import History, Stat, StreamChange, StreamState
from .log_model import LogModel, Violation

EMPTY_STATE = StreamState("", 0, 0, 0)
OFFSET_FIELDS = ("first_offset", "next_offset")


def check_group_snapshots(history: History, model: LogModel) -> Iterator[Violation]:
    changes: dict[str, list[StreamChange]] = defaultdict(list)
    for change in history.stream_changes:
        changes[change.group].append(change)
    for snapshot in history.group_snapshots:
        group = snapshot.states[0].stream.rpartition("/")[0]
        if not is_state_after_prefix(snapshot, changes[group], OFFSET_FIELDS):
            yield "P2.trim_order", f"{snapshot}"
        elif not is_state_after_prefix(snapshot, changes[group], (*OFFSET_FIELDS, "is_deleted")):
            yield "P2.delete_order", f"{snapshot}"


def is_state_after_prefix(
    snapshot: Stat, changes: list[StreamChange], fields: tuple[str, ...]
) -> bool:
    """The prefix has all changes that ended before the snapshot, and none that began after it."""
    get_state = operator.attrgetter(*fields)
    actual = {each.stream: get_state(each) for each in snapshot.states}
    expected = dict.fromkeys(actual, get_state(EMPTY_STATE))
    for change in changes:
        if change.start_time > snapshot.end_time:
            break
        if change.end_time >= snapshot.start_time and expected == actual:
            return True
        expected[change.stream] = get_state(change)
    return expected == actual
