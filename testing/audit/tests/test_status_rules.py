"""Each character of a timeline is one second of one node.

States are healthy (h), degraded (d) and unavailable (u). Probes commit (c) or fail (f). A dot is a
second without an answer.
"""

import pytest
from tandem_audit.checker import check_history
from tandem_audit.history import APPROVED_STOP, CommitProbe, Fault, History, StatusSample

STATES = {"h": "healthy", "d": "degraded", "u": "unavailable"}


def add_timeline(history: History, address: str, states: str, probes: str) -> None:
    for time, (state, probe) in enumerate(zip(states, probes, strict=True)):
        if state != ".":
            history.status_samples.append(
                StatusSample(time, time + 0.1, address, STATES[state], "")
            )
        if probe != ".":
            history.commit_probes.append(CommitProbe(time, address, time + 0.1, probe == "c"))


def list_violated_rules(history: History) -> list[str]:
    return [rule for rule, _ in check_history(history) if rule != "recorder"]


@pytest.mark.parametrize(
    ("states", "probes", "expected_rules"),
    [
        ("hhddddddddhh", "ccfff.cccccc", []),
        ("hhuuuuuuuuhh", "ccffffffffcc", []),
        ("hhddd..dddhh", "ccffffffffcc", []),
        ("hhddddddddhh", "ccffffffffcc", ["status.available"]),
        ("hhhhhhhhhhhh", "cc..........", ["status.available"]),
        ("hhuuuuhhhhhh", "cccccccccccc", []),
        ("uuuuuuuuuuuu", "cccccfcccccc", []),
        ("uuuuuuuuuuuu", "cccc...ccccc", []),
        ("uuuuuuuuuuuu", "cccccccccccc", ["status.unavailable"]),
    ],
)
def test_compares_state_with_commits(states: str, probes: str, expected_rules: list[str]) -> None:
    history = History()
    add_timeline(history, "a", states, probes)
    assert list_violated_rules(history) == expected_rules


def test_allows_a_minority_to_report_its_own_state() -> None:
    history = History(faults=[Fault("minority", 0, 12, ["a"])])
    add_timeline(history, "a", "u" * 12, "f" * 12)
    add_timeline(history, "b", "d" * 12, "c" * 12)
    assert list_violated_rules(history) == []


@pytest.mark.parametrize("name", ["minority", "stalled-disk", "nearly-full-disk"])
@pytest.mark.parametrize(
    ("states", "expected_rules"), [("hhhdddh", []), ("hhhdhdh", ["status.healthy"])]
)
def test_rejects_healthy_during_fault(name: str, states: str, expected_rules: list[str]) -> None:
    history = History(faults=[Fault(name, 0, 6, ["b"])])
    add_timeline(history, "a", states, "c" * 7)
    assert list_violated_rules(history) == expected_rules


@pytest.mark.parametrize(
    ("probes", "expected_rules"), [("cfffcccccc", []), ("ccfffffffc", ["safe_to_stop"])]
)
def test_requires_commits_after_approved_stop(probes: str, expected_rules: list[str]) -> None:
    history = History(faults=[Fault(APPROVED_STOP, 1, 8, ["b"], is_overlapping=True)])
    add_timeline(history, "a", "." * 10, probes)
    assert list_violated_rules(history) == expected_rules
