"""Checks a History against docs/guide/guarantees.md. A rule's name starts with its promise."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from .history import (
    COMMITTED,
    DUPLICATE,
    FAILED,
    KEY_MISMATCH,
    OVERLAPPING_PAUSE,
    UNKNOWN,
    ConnectionSample,
    History,
    Submission,
)
from .log_model import LogModel, Transaction, Violation
from .minority import check_minorities
from .order_rules import check_group_snapshots
from .read_rules import check_common_timestamps, check_listings, check_reads
from .retention_rules import check_retention
from .status_rules import FAILOVER_LIMIT_SECONDS, check_approved_stops, check_status
from .token_rules import check_revoked_tokens
from .wire import RETRYABLE_ERRORS

OVERLAP_LIMIT_SECONDS = 3
"""Dials that cross, and a connection that replaces another, overlap briefly."""
MAX_SOCKET_COUNT_IN_PAUSE = 2
"""One attempt from each end. A process that is paused while it connects cannot close them."""
LOST_DISK_FAULTS = ("wipe",)
NEW_ID_FAULTS = (*LOST_DISK_FAULTS, "membership")


def check_history(history: History) -> list[Violation]:
    model = LogModel(history)
    violations = [("recorder", failure) for failure in history.failures] + model.violations
    if not history.final_states or not model.transactions:
        violations.append(("recorder", "the history has no final state or no committed record"))
    for check in CHECKS:
        violations += check(history, model)
    return violations


def check_final_state(history: History, model: LogModel) -> Iterator[Violation]:
    for state in history.final_states:
        record_count = len(model.get_log(state.stream).transactions)
        if record_count != state.next_offset:
            yield "P1.final_state", f"{record_count} records were observed, but it ends as {state}"
    for transaction in model.transactions.values():
        if len(transaction.positions) != len(transaction.submission.streams):
            yield "P2.partial", f"{transaction}"


def check_results(history: History, model: LogModel) -> Iterator[Violation]:
    written: dict[int, Transaction] = {}
    by_key: dict[tuple[str, str], Transaction] = {}
    for each in model.transactions.values():
        if written.setdefault(id(each.submission), each) is not each:
            yield "P5.duplicate", f"written under two ids: {each}"
        key = (each.submission.sender, each.submission.key)
        if each.submission.key and by_key.setdefault(key, each) is not each:
            yield "P5.key", f"{by_key[key]} and {each}"
    for submission in history.submissions:
        transaction = written.get(id(submission))
        if submission.status == COMMITTED:
            if not has_result(transaction, submission):
                yield "P1.lost", f"{submission} is stored as {transaction}"
        elif submission.status in (DUPLICATE, KEY_MISMATCH):
            original = by_key.get((submission.sender, submission.key))
            is_same = original and original.submission.content_id == submission.content_id
            is_own_original = transaction is not None and bool(submission.transaction_id)
            if (
                is_own_original
                or not has_result(original, submission)
                or is_same != (submission.status == DUPLICATE)
            ):
                yield "P5.key_result", f"{submission} has the original {original}"
        elif submission.status == FAILED and transaction is not None:
            yield "P2.uncommitted", f"{transaction}"
        if submission.error not in {"", *RETRYABLE_ERRORS, "CONDITION_FAILED", "EXPIRED"}:
            yield "P8.not_retryable", f"{submission}"


def has_result(transaction: Transaction | None, submission: Submission) -> bool:
    result = (submission.timestamp, submission.offsets)
    return transaction is not None and (transaction.timestamp, transaction.get_offsets()) == result


def check_stream_order(history: History, model: LogModel) -> Iterator[Violation]:
    for stream, log in model.list_logs():
        latest_submit_time = -math.inf
        for transaction in log.transactions:
            if transaction.acknowledged_time < latest_submit_time:
                yield "P3.real_time", f"{stream}: a later submission precedes {transaction}"
            latest_submit_time = max(latest_submit_time, transaction.submission.submit_time)
        for first, second in itertools.pairwise(log.transactions):
            if first.get_order_key() > second.get_order_key():
                yield "P3.sorted", f"{stream}: {first} precedes {second}"
    for transaction in model.transactions.values():
        records = [transaction.positions[index] for index in sorted(transaction.positions)]
        for (stream, offset), following in itertools.pairwise(records):
            if following[0] == stream and following[1] != offset + 1:
                yield "P3.sorted", f"records are not adjacent: {transaction}"


def may_fail_finally(
    predecessor: Submission,
    successor: Transaction,
    model: LogModel,
    used_keys: set[tuple[str, str]],
) -> bool:
    """Returns whether `predecessor` can have ended in a way that did not abort `successor`."""
    if predecessor.status != UNKNOWN:
        is_key_used = predecessor.status in (DUPLICATE, KEY_MISMATCH)
        return is_key_used or predecessor.error in ("CONDITION_FAILED", "STREAM_DELETED")
    if (predecessor.sender, predecessor.key) in used_keys:
        return True
    is_cursor = predecessor.expected_cursor is not None
    expected = predecessor.expected_cursor if is_cursor else predecessor.expected_offset
    if expected is None:
        return False
    # The condition was checked before `successor` added its own records.
    log = model.get_log(predecessor.sender)
    ends = log.get_linearizable_ends(predecessor.submit_time, successor.visible_time)
    return any(
        (log.cursors[end] if is_cursor else end) != expected
        for end in ends
        if end <= successor.get_offsets()[0]
    )


def check_client_order(history: History, model: LogModel) -> Iterator[Violation]:
    last_by_sender: dict[tuple[str, str], Transaction] = {}
    submissions = {each.transaction_id: each for each in history.submissions}
    stored = [each.submission for each in model.transactions.values()]
    used_keys = {(each.sender, each.key) for each in stored if each.key}
    transactions = sorted(model.transactions.values(), key=lambda each: each.submission.submit_time)
    for transaction in transactions:
        submission = transaction.submission
        previous = last_by_sender.get((submission.client, submission.sender))
        last_by_sender[submission.client, submission.sender] = transaction
        if previous is not None and previous.get_offsets()[0] > transaction.get_offsets()[0]:
            yield "P3.sender_order", f"{transaction} precedes {previous}"
        if transaction.timestamp <= submission.seen_timestamp:
            is_http = submission.client.startswith("http")
            yield "P3.http_order" if is_http else "P3.causal", f"{transaction}"
        predecessors = {predecessor for _, _, predecessor in submission.transmissions}
        if predecessors and not any(
            each == ""
            or each in model.transactions
            or (
                each in submissions
                and may_fail_finally(submissions[each], transaction, model, used_keys)
            )
            for each in predecessors
        ):
            yield "P3.chain", f"committed without its predecessor: {transaction}"


def check_conditions(history: History, model: LogModel) -> Iterator[Violation]:
    for transaction in model.transactions.values():
        submission = transaction.submission
        offset = transaction.get_offsets()[0]
        cursors = model.get_log(submission.sender).cursors
        if submission.expected_offset not in (None, offset):
            yield "condition.offset", f"{transaction}"
        if offset < len(cursors) and submission.expected_cursor not in (None, cursors[offset]):
            yield "condition.cursor", f"the cursor was {cursors[offset]}: {transaction}"
    for submission in history.submissions:
        if submission.error == "CONDITION_FAILED":
            log = model.get_log(submission.sender)
            ends = log.get_linearizable_ends(submission.submit_time, submission.result_time)
            is_cursor = submission.expected_cursor is not None
            values = [log.cursors[end] for end in ends] if is_cursor else list(ends)
            expected = submission.expected_cursor if is_cursor else submission.expected_offset
            if submission.actual_value == expected or submission.actual_value not in values:
                yield "condition.untrue", f"the value was one of {values}: {submission}"


def check_stats(history: History, model: LogModel) -> Iterator[Violation]:
    for stat in history.stats:
        streams = {state.stream: state.next_offset for state in stat.states}
        for state in stat.states:
            log = model.get_log(state.stream)
            ends = log.get_linearizable_ends(stat.start_time, stat.end_time)
            description = f"{state} at {stat.start_time}..{stat.end_time}"
            if state.next_offset not in ends:
                yield "P2.stale_read", f"{description}, expected {ends}"
            elif stat.snapshot_timestamp is None:
                if state.cursor != log.cursors[state.next_offset]:
                    yield "P2.cursor_read", description
            elif state.next_offset != bisect.bisect_right(
                log.transactions, stat.snapshot_timestamp, key=lambda each: each.timestamp
            ):
                yield "P2.snapshot", f"{description} in {streams} at {stat.snapshot_timestamp}"
            if state.first_offset not in model.get_first_offsets(
                state.stream, stat.start_time, stat.end_time
            ):
                yield "P4.trim", description


def check_follows(history: History, model: LogModel) -> Iterator[Violation]:
    offsets: dict[int, list[int]] = defaultdict(list)
    for delivery in history.deliveries:
        offsets[delivery.follow_id].append(delivery.offset)
    final_offsets = {state.stream: state.next_offset for state in history.final_states}
    for follow_id, follow in enumerate(history.follows):
        received = offsets[follow_id]
        start = follow.start_value if follow.start_offset is None else follow.start_offset
        for expected, offset in enumerate(received, start):
            if offset != expected:
                yield "P4.contiguous", f"offset {offset} instead of {expected}: {follow}"
                break
        end = start + len(received)
        if follow.must_reach_tail and end != final_offsets.get(follow.stream, end):
            yield "P7.progress", f"stopped at offset {end}: {follow}"
        if follow.record_limit is not None and len(received) > follow.record_limit:
            yield "P6.credit", f"{len(received)} records: {follow}"
        firsts = model.get_first_offsets(follow.stream, follow.open_time, follow.opened_time)
        if follow.end_error:
            highest = model.get_first_offsets(follow.stream, 0, math.inf)[-1]
            if follow.end_error != "OFFSET_TRIMMED" or end >= highest:
                yield "P4.ended", f"at offset {end}: {follow}"
            elif follow.start_offset is None and follow.start_kind in ("earliest", "last", "tail"):
                yield "P4.relative_start", f"a trim prevented the start of {follow}"
        if follow.start_offset is not None:
            log = model.get_log(follow.stream)
            ends = log.get_linearizable_ends(follow.open_time, follow.opened_time)
            if follow.has_caught_up and end < ends.start:
                yield "P4.caught_up", f"at offset {end}, expected {ends.start} or more: {follow}"
            count = follow.start_value
            starts: Sequence[int] = {
                "offset": range(max(count, firsts.start), count + 1),
                "earliest": firsts,
                "tail": ends,
                "cursor": [log.cursors[each] for each in ends],
                "last": range(
                    max(firsts.start, ends.start - count), max(firsts.stop, ends.stop - count)
                ),
            }[follow.start_kind]
            if follow.start_offset not in starts:
                yield "P4.start", f"expected {starts}: {follow}"


def find_resume_time(history: History, sample: ConnectionSample) -> float | None:
    """Returns the end of an overlapping pause that one node of the sample's pair was in."""
    for fault in history.faults:
        if (
            fault.name == OVERLAPPING_PAUSE
            and fault.start_time <= sample.time <= fault.end_time
            and fault.addresses[0].rpartition(":")[0] in sample.owner.split(" to ")
        ):
            return fault.end_time
    return None


def check_connections(history: History, model: LogModel) -> Iterator[Violation]:
    first_times: dict[tuple[int, int], float] = {}
    reported = set()
    overlap_times: dict[str, float] = {}
    # Before the cluster is formed, its nodes register over connections of their own.
    start_time = min((each.submit_time for each in history.submissions), default=0)
    for sample in (each for each in history.connection_samples if each.time >= start_time):
        # The controller calls a member that is down over a connection of its own.
        is_in_fault = any(each.start_time < sample.time < each.end_time for each in history.faults)
        if len(sample.inodes) < 2 or is_in_fault:
            overlap_times.pop(sample.owner, None)
        elif (
            sample.time - overlap_times.setdefault(sample.owner, sample.time)
            > OVERLAP_LIMIT_SECONDS
        ):
            yield "P6.connections", f"several sockets without a fault: {sample}"
        resume_time = find_resume_time(history, sample)
        if resume_time is not None and len(sample.inodes) > MAX_SOCKET_COUNT_IN_PAUSE:
            yield "P6.connections", f"over {MAX_SOCKET_COUNT_IN_PAUSE} sockets in a pause: {sample}"
        for pair in itertools.combinations(sorted(sample.inodes), 2):
            accepted_count = sum(inode in sample.accepted_inodes for inode in pair)
            if resume_time is not None and accepted_count == 1:
                first_times[pair] = resume_time
            seconds = sample.time - first_times.setdefault(pair, sample.time)
            if seconds > OVERLAP_LIMIT_SECONDS and pair not in reported:
                reported.add(pair)
                yield "P6.connections", f"two sockets for {seconds:.1f} s: {sample}"


def check_availability(history: History, model: LogModel) -> Iterator[Violation]:
    """The Java and Python clients move to a working node by themselves."""
    submissions = [
        each for each in history.submissions if each.client in ("command-line", "python")
    ]
    for fault in history.faults:
        if len(fault.addresses) != 1 or fault.is_overlapping:
            continue
        for submission in submissions:
            end_time = min(submission.result_time, fault.end_time)
            if end_time - max(submission.submit_time, fault.start_time) > FAILOVER_LIMIT_SECONDS:
                yield "availability", f"{fault} delayed {submission}"
                break


def check_node_ids(history: History, model: LogModel) -> Iterator[Violation]:
    """An empty disk joins as a new member, and an intact, old or damaged disk never does."""
    for address in dict.fromkeys(sample.address for sample in history.node_id_samples):
        samples = [each for each in history.node_id_samples if each.address == address]
        faults = [each for each in history.faults if address in each.addresses]
        for old, new in itertools.pairwise(samples):
            if old.node_id != new.node_id and not any(
                each.name in NEW_ID_FAULTS
                and each.start_time < new.end_time
                and old.start_time < each.end_time
                for each in faults
            ):
                yield "identity.changed", f"{old} became {new}"
        for fault in faults:
            old_ids = {each.node_id for each in samples if each.end_time < fault.start_time}
            new_ids = {each.node_id for each in samples if each.start_time > fault.end_time}
            if fault.name in LOST_DISK_FAULTS and old_ids & new_ids:
                yield "identity.kept", f"{old_ids & new_ids} after {fault}"


CHECKS = (
    check_final_state,
    check_results,
    check_stream_order,
    check_client_order,
    check_conditions,
    check_stats,
    check_reads,
    check_listings,
    check_common_timestamps,
    check_group_snapshots,
    check_revoked_tokens,
    check_status,
    check_approved_stops,
    check_retention,
    check_follows,
    check_minorities,
    check_connections,
    check_availability,
    check_node_ids,
)
