"""Checks snapshots of two streams against five changes, of which change i runs at second 10 i."""

import math

import pytest
from tandem_audit.checker import check_history
from tandem_audit.history import History, Stat, StreamChange, StreamState

State = tuple[int, int, bool]
EMPTY, APPENDED, TRIMMED, DELETED = (0, 0, False), (0, 1, False), (1, 1, False), (1, 1, True)
CHANGES = [("a", APPENDED), ("b", APPENDED), ("a", TRIMMED), ("b", TRIMMED), ("a", DELETED)]


def create_history(start_time: float, end_time: float, a: State, b: State) -> History:
    history = History()
    for index, (stream, state) in enumerate(CHANGES):
        change = StreamChange("g", f"g/{stream}", *state, 10 * index, 10 * index + 1)
        history.stream_changes.append(change)
    states = [StreamState("g/a", a[0], a[1], 0, a[2]), StreamState("g/b", b[0], b[1], 0, b[2])]
    history.group_snapshots.append(Stat(start_time, end_time, 1, states))
    return history


def list_violated_rules(history: History) -> list[str]:
    return [rule for rule, _ in check_history(history) if rule != "recorder"]


@pytest.mark.parametrize(
    ("start_time", "end_time", "a", "b", "expected_rules"),
    [
        (0, 50, EMPTY, EMPTY, []),
        (0, 50, TRIMMED, APPENDED, []),
        (45, 50, DELETED, TRIMMED, []),
        (0, 50, TRIMMED, EMPTY, ["P2.trim_order"]),
        (0, 50, APPENDED, TRIMMED, ["P2.trim_order"]),
        (22, 50, APPENDED, APPENDED, ["P2.trim_order"]),
        (0, 19, TRIMMED, APPENDED, ["P2.trim_order"]),
        (0, 50, DELETED, APPENDED, ["P2.delete_order"]),
    ],
)
def test_requires_state_after_a_prefix_of_the_changes(
    start_time: float, end_time: float, a: State, b: State, expected_rules: list[str]
) -> None:
    assert list_violated_rules(create_history(start_time, end_time, a, b)) == expected_rules


def test_requires_a_change_only_if_it_has_returned() -> None:
    history = create_history(45, 50, TRIMMED, TRIMMED)
    assert list_violated_rules(history) != []
    history.stream_changes[-1].end_time = math.inf
    assert list_violated_rules(history) == []
