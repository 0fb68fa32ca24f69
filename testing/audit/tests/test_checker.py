"""Plants one fault at a time in a correct history, and expects the rule that it breaks."""

import dataclasses
from collections.abc import Callable
from pathlib import Path

import pytest
from tandem_audit.checker import check_history
from tandem_audit.external import read_connection_log, read_fault_log
from tandem_audit.history import (
    COMMITTED,
    DUPLICATE,
    FAILED,
    KEY_MISMATCH,
    OVERLAPPING_PAUSE,
    ConnectionSample,
    Fault,
    Follow,
    History,
    NodeIdSample,
    Read,
    RetentionSample,
    RevokedTokenUse,
    Stat,
    StreamState,
    Submission,
    Trim,
    create_payload,
)
from tandem_audit.minority import describe_minorities

CLIENT_ID = "c" * 16
EXCHANGE_COUNT = 4
REPEAT, MISMATCH, REFUSED = 4, 5, 6
"""Indexes in History.submissions."""


def create_history() -> History:
    """Exchange i goes from a to b at second 10 i, with timestamp 100 + i and offsets i."""
    history = History()
    for stream in "aba":
        history.add_follow(Follow(stream, "offset", 0, 0, 0, 0, must_reach_tail=True))
    for index in range(EXCHANGE_COUNT):
        time = 10.0 * index
        submission = Submission("c", f"content-{index}", "a", ["a", "b"], [5, 50], f"key-{index}")
        submission.expected_offset = submission.expected_cursor = index
        submission.transaction_id, submission.submit_time = f"{CLIENT_ID}-{index}", time
        submission.transmissions = [(time, "node", f"{CLIENT_ID}-{index - 1}" if index else "")]
        submission.status, submission.result_time = COMMITTED, time + 1
        submission.timestamp, submission.offsets = 100 + index, [index, index]
        history.submissions.append(submission)
        for follow_id in range(3):
            data = create_payload(submission.content_id, follow_id % 2, [5, 50][follow_id % 2])
            history.add_delivery(
                follow_id, time + 2, (index, 100 + index, f"{CLIENT_ID}-{index}", "a"), data
            )
    late = dataclasses.replace(history.submissions[1], submit_time=50, result_time=51)
    history.submissions += [
        dataclasses.replace(late, transaction_id="d-1", status=DUPLICATE),
        dataclasses.replace(late, transaction_id="d-2", status=KEY_MISMATCH, content_id="other"),
        dataclasses.replace(
            late, transaction_id="d-3", status=FAILED, error="CONDITION_FAILED", actual_value=4
        ),
    ]
    history.stats = [
        Stat(15, 16, None, [StreamState("a", 0, 2, 2)]),
        Stat(19, 25, 101, [StreamState("a", 0, 2, 2), StreamState("b", 0, 2, 0)]),
        Stat(70, 71, None, [StreamState("b", 2, 4, 0)]),
    ]
    history.reads = [
        Read("python", 59, {"a": [0, 1, 2, 3], "b": [2, 3]}, 103, 62),
        Read("python", 59, {"b": [0]}, 100, 62, "OFFSET_TRIMMED"),
        Read("http", 0, {"a": [], "b": []}, 0, 0.5),
        Read("http", 59, {"b": []}, 0, 62, "UNAVAILABLE"),
    ]
    history.listings = [
        Stat(0, 0.5, None, []),
        Stat(20.5, 20.6, None, [StreamState("a", 0, 3, 0), StreamState("b", 0, 3, 0)]),
        Stat(70, 71, None, [StreamState("a", 0, 4, 0), StreamState("b", 2, 4, 0)]),
    ]
    history.revoked_token_uses = [RevokedTokenUse("revoked", "node", session_count=1)]
    history.retention_samples = [
        RetentionSample("r/", is_acknowledged=False, trimmed_count=count, is_listed=is_listed)
        for count, is_listed in [(0, False), (0, True), (0, True), (32, True)]
    ]
    history.trims = [Trim("b", 2, 60, 61)]
    history.add_follow(Follow("a", "tail", 0, 15, 16, 2))
    history.add_follow(Follow("b", "offset", 1, 70, end_error="OFFSET_TRIMMED"))
    history.add_follow(Follow("a", "cursor", 0, 15, 16, 2, has_caught_up=True))
    history.final_states = [StreamState("a", 0, 4, 4), StreamState("b", 2, 4, 0)]
    history.faults = [Fault("minority", 5, 25, ["other node"]), Fault("wipe", 80, 81, ["node"])]
    history.node_id_samples = [
        NodeIdSample(time, time + 1, "node", node_id)
        for time, node_id in [(0, 1), (70, 1), (90, 2), (95, 2)]
    ]
    history.connection_samples = [
        ConnectionSample(time, "pair", inodes)
        for time, inodes in [(0, [1]), (1, [1, 2]), (2, [1, 2]), (9, [2])]
    ]
    return history


def set_fields(target: object, **values: object) -> None:
    for name, value in values.items():
        assert hasattr(target, name)
        setattr(target, name, value)


def drop_last_record(history: History, streams: str) -> None:
    history.deliveries = [
        each
        for each in history.deliveries
        if each.offset < 3 or history.follows[each.follow_id].stream not in streams
    ]
    for state in history.final_states:
        state.next_offset -= state.stream in streams


def repeat_exchange(history: History, transaction_id: str) -> None:
    history.deliveries += [
        dataclasses.replace(each, offset=4, timestamp=200, transaction_id=transaction_id)
        for each in history.deliveries[3:6]
    ]


def repeat_command_line(history: History) -> None:
    set_fields(history.submissions[1], transaction_id="", key="")
    repeat_exchange(history, "e-1")


def swap_records(history: History, follow_ids: set[int], timestamp: int | None = None) -> None:
    for delivery in history.deliveries[6:]:
        delivery.timestamp = timestamp or delivery.timestamp
        if delivery.follow_id in follow_ids:
            delivery.offset = 5 - delivery.offset


def read_after_delivery(history: History) -> None:
    """No client has the acknowledgement, but a follow of the other stream has seen the exchange."""
    history.submissions[1].result_time = 40
    history.deliveries[3].time = history.deliveries[5].time = 40
    history.stats[0].states[0] = StreamState("a", 0, 1, 1)


def open_short_connections(history: History) -> None:
    history.connection_samples += [
        ConnectionSample(time, "pair", [2, time]) for time in range(30, 36)
    ]


PLANTED_FAULTS: list[tuple[str, Callable[[History], object]]] = [
    ("P1.lost", lambda history: drop_last_record(history, "ab")),
    ("P1.lost", lambda history: set_fields(history.submissions[2], offsets=[2, 3])),
    ("P1.corrupt", lambda history: set_fields(history.deliveries[1], checksum=1)),
    ("P1.corrupt", lambda history: set_fields(history.deliveries[1], label="Xontent-0#1")),
    (
        "P1.divergent",
        lambda history: set_fields(history.deliveries[2], transaction_id=f"{CLIENT_ID}-1"),
    ),
    ("P1.final_state", lambda history: set_fields(history.final_states[0], next_offset=3)),
    ("P2.partial", lambda history: drop_last_record(history, "b")),
    ("P2.uncommitted", lambda history: set_fields(history.submissions[2], status=FAILED)),
    ("P2.stale_read", lambda history: set_fields(history.stats[0].states[0], next_offset=1)),
    ("P2.stale_read", lambda history: set_fields(history.stats[0].states[0], next_offset=3)),
    ("P2.stale_read", read_after_delivery),
    ("P2.cursor_read", lambda history: set_fields(history.stats[0].states[0], cursor=1)),
    ("P2.snapshot", lambda history: set_fields(history.stats[1].states[1], next_offset=3)),
    ("P2.incomplete_read", lambda history: history.reads[0].offsets["b"].clear()),
    ("P2.incomplete_read", lambda history: history.reads[0].offsets["b"].pop()),
    ("P2.incomplete_read", lambda history: history.reads[0].offsets["b"].pop(0)),
    ("P2.incomplete_read", lambda history: history.reads[0].offsets["a"].pop(1)),
    ("P2.incomplete_read", lambda history: set_fields(history.reads[1], error="")),
    ("P2.failed_read", lambda history: history.reads[1].offsets["b"].clear()),
    ("P2.failed_read", lambda history: set_fields(history.reads[1], error="UNKNOWN")),
    ("P2.listing", lambda history: set_fields(history.listings[1], start_time=31.5, end_time=32)),
    ("P2.listing", lambda history: set_fields(history.listings[1].states[0], next_offset=4)),
    ("P2.listing", lambda history: set_fields(history.listings[2].states[1], first_offset=0)),
    ("P2.listing", lambda history: history.listings[2].states.pop()),
    ("P2.listing", lambda history: history.listings[2].states.append(StreamState("c", 0, 1, 0))),
    ("P2.common_timestamp", lambda history: history.listings[1].states.pop()),
    ("listing.order", lambda history: history.listings[2].states.reverse()),
    ("listing.order", lambda history: history.listings[2].states.append(StreamState("b", 2, 4, 0))),
    (
        "P3.http_order",
        lambda history: set_fields(history.submissions[1], client="http", seen_timestamp=101),
    ),
    ("P3.timestamp", lambda history: set_fields(history.deliveries[1], timestamp=99)),
    ("P3.sorted", lambda history: swap_records(history, {1})),
    ("P3.sorted", lambda history: swap_records(history, {1}, timestamp=150)),
    ("P3.real_time", lambda history: swap_records(history, {0, 1, 2}, timestamp=150)),
    ("P3.sender_order", lambda history: swap_records(history, {0, 1, 2}, timestamp=150)),
    ("P3.causal", lambda history: set_fields(history.submissions[1], seen_timestamp=101)),
    ("P3.chain", lambda history: set_fields(history.submissions[1], transmissions=[(9, "", "x")])),
    ("P4.contiguous", lambda history: history.deliveries.pop(5)),
    ("P4.contiguous", lambda history: history.deliveries.insert(5, history.deliveries[5])),
    ("P4.start", lambda history: set_fields(history.follows[3], start_offset=1)),
    ("P4.start", lambda history: set_fields(history.follows[4], start_offset=2, end_error="")),
    ("P4.start", lambda history: set_fields(history.follows[4], start_offset=1, end_error="")),
    ("P4.start", lambda history: set_fields(history.follows[5], start_offset=3)),
    (
        "P4.caught_up",
        lambda history: set_fields(
            history.follows[5], start_kind="last", start_value=1, start_offset=1
        ),
    ),
    ("P4.ended", lambda history: set_fields(history.follows[4], start_value=2)),
    ("P4.relative_start", lambda history: set_fields(history.follows[4], start_kind="earliest")),
    ("P4.trim", lambda history: set_fields(history.stats[0].states[0], first_offset=1)),
    ("P4.trim", lambda history: set_fields(history.stats[2].states[0], first_offset=0)),
    ("P5.duplicate", lambda history: repeat_exchange(history, f"{CLIENT_ID}-1")),
    ("P5.duplicate", repeat_command_line),
    ("P5.key", lambda history: repeat_exchange(history, "d-1")),
    ("P5.key_result", lambda history: set_fields(history.submissions[REPEAT], timestamp=7)),
    ("P5.key_result", lambda history: set_fields(history.submissions[REPEAT], key="unused")),
    ("P5.key_result", lambda history: set_fields(history.submissions[MISMATCH], status=DUPLICATE)),
    ("P6.credit", lambda history: set_fields(history.follows[0], record_limit=3)),
    ("P6.connections", lambda history: history.connection_samples[3].inodes.append(1)),
    ("P6.connections", open_short_connections),
    ("P7.progress", lambda history: history.deliveries.pop()),
    ("P8.minority", lambda history: set_fields(history.faults[0], addresses=["node"])),
    ("P8.refusal", lambda history: set_fields(history.faults[0], addresses=["node", "other"])),
    ("P8.not_retryable", lambda history: set_fields(history.submissions[REFUSED], error="UNKNOWN")),
    (
        "P8.not_retryable",
        lambda history: set_fields(
            history.submissions[REFUSED], status="unknown", error="CLIENT_CLOSED"
        ),
    ),
    ("condition.offset", lambda history: set_fields(history.submissions[2], expected_offset=1)),
    ("condition.cursor", lambda history: set_fields(history.submissions[2], expected_cursor=1)),
    ("condition.untrue", lambda history: set_fields(history.submissions[REFUSED], actual_value=3)),
    (
        "availability",
        lambda history: set_fields(history.submissions[1], client="python", result_time=16),
    ),
    ("identity.changed", lambda history: set_fields(history.node_id_samples[1], node_id=3)),
    ("identity.changed", lambda history: set_fields(history.faults[1], name="power-loss")),
    ("identity.changed", lambda history: set_fields(history.faults[1], name="damage")),
    ("identity.changed", lambda history: set_fields(history.faults[1], name="damage-store")),
    ("identity.kept", lambda history: set_fields(history.node_id_samples[2], node_id=1)),
    (
        "retention.unlisted",
        lambda history: set_fields(history.retention_samples[0], trimmed_count=1),
    ),
    (
        "retention.lost_rule",
        lambda history: set_fields(history.retention_samples[0], is_acknowledged=True),
    ),
    (
        "retention.lost_rule",
        lambda history: set_fields(history.retention_samples[2], is_listed=False),
    ),
    ("token.write", lambda history: history.revoked_token_uses[0].changed_streams.append("a")),
    ("token.read", lambda history: set_fields(history.revoked_token_uses[0], later_record_count=1)),
    (
        "token.admin",
        lambda history: set_fields(history.revoked_token_uses[0], has_created_token=True),
    ),
    ("recorder", lambda history: history.failures.append("a node exited")),
    ("recorder", lambda history: history.final_states.clear()),
]


def test_accepts_correct_history() -> None:
    assert check_history(create_history()) == []


@pytest.mark.parametrize(("rule", "inject_fault"), PLANTED_FAULTS)
def test_detects_planted_fault(rule: str, inject_fault: Callable[[History], object]) -> None:
    history = create_history()
    inject_fault(history)
    assert rule in {violated_rule for violated_rule, _ in check_history(history)}


def test_allows_commits_to_wait_during_overlapping_faults() -> None:
    history = create_history()
    set_fields(history.submissions[1], client="python", result_time=16)
    history.faults[0].is_overlapping = True
    assert check_history(history) == []


@pytest.mark.parametrize(
    ("name", "address", "directions", "last_time", "expected_rules"),
    [
        (OVERLAPPING_PAUSE, "b:1", ["in", "out"], 112, set()),
        (OVERLAPPING_PAUSE, "b:1", ["in", "out"], 114, {"P6.connections"}),
        (OVERLAPPING_PAUSE, "b:1", ["out", "out"], 104, {"P6.connections"}),
        (OVERLAPPING_PAUSE, "b:1", ["in", "in"], 104, {"P6.connections"}),
        (OVERLAPPING_PAUSE, "b:1", ["in", "out", "out"], 101, {"P6.connections"}),
        (OVERLAPPING_PAUSE, "c:1", ["in", "out"], 104, {"P6.connections"}),
        ("long-pause", "b:1", ["in", "out"], 104, {"P6.connections"}),
    ],
)
def test_limits_sockets_of_paused_node(
    name: str, address: str, directions: list[str], last_time: int, expected_rules: set[str]
) -> None:
    history = create_history()
    history.faults.append(Fault(name, 100, 110, [address]))
    inodes = list(range(50, 50 + len(directions)))
    accepted_inodes = [inode for inode, each in enumerate(directions, 50) if each == "in"]
    history.connection_samples += [
        ConnectionSample(time, "a to b", inodes, accepted_inodes)
        for time in range(100, last_time + 1)
    ]
    assert {rule for rule, _ in check_history(history)} == expected_rules


def test_describes_what_a_minority_answered() -> None:
    history = create_history()
    history.faults = [
        Fault("minority", 5, 25, ["node", "other"]),
        Fault("minority", 5, 9, ["node"]),
    ]
    history.submissions[2].status = FAILED
    del history.submissions[EXCHANGE_COUNT:]
    assert list(describe_minorities(history)) == [
        "minority node,other for 20.0 s: last acknowledgement at 6.00 s; "
        "of 2 commits after 2 s, 1 were refused",
        "minority node for 4.0 s: no acknowledgement; of 0 commits after 2 s, 0 were refused",
    ]


@pytest.mark.parametrize(
    ("fields", "violation_count"),
    [
        ({"status": FAILED, "error": "CONDITION_FAILED"}, 0),
        ({"status": FAILED, "error": "CONFLICT"}, 1),
        ({}, 1),
        ({"key": "key-0"}, 0),
        ({"key": "unused"}, 1),
        ({"expected_offset": 0}, 0),
        ({"expected_offset": 1}, 1),
        ({"expected_cursor": 0}, 0),
        ({"expected_cursor": 1}, 1),
    ],
)
def test_successor_survives_only_a_final_failure(
    fields: dict[str, object], violation_count: int
) -> None:
    history = create_history()
    predecessor = Submission("", "failed", "a", ["a"], [1])
    set_fields(predecessor, transaction_id="x", submit_time=9, **fields)
    set_fields(history.submissions[1], transmissions=[(9, "", "x")])
    history.submissions.append(predecessor)
    assert [rule for rule, _ in check_history(history)].count("P3.chain") == violation_count


def test_reads_written_history(tmp_path: Path) -> None:
    create_history().write(tmp_path / "history.json")
    history = History.read(tmp_path / "history.json")
    assert history.deliveries == create_history().deliveries
    assert check_history(history) == []


def test_converts_external_logs_to_the_recorders_clock(tmp_path: Path) -> None:
    history = History(unix_offset_seconds=1000)
    (tmp_path / "faults").write_text("1005 start minority a:1 b:1\n1009.5 end minority\n")
    (tmp_path / "connections").write_text("1002 a/b 7 8\n1003 a/b 7")
    read_fault_log(tmp_path / "faults", history)
    read_connection_log(tmp_path / "connections", history)
    assert history.faults == [Fault("minority", 5, 9.5, ["a:1", "b:1"])]
    assert history.connection_samples == [ConnectionSample(2, "a/b", [7, 8])]


@pytest.mark.parametrize("text", ["1 start wipe a:1\n", "1 end wipe\n", "1 begin wipe\n"])
def test_rejects_incomplete_fault_log(text: str, tmp_path: Path) -> None:
    (tmp_path / "faults").write_text(text)
    with pytest.raises(ValueError, match="wipe"):
        read_fault_log(tmp_path / "faults", History())
