"""The streams' contents, as all follows together observed them."""

import bisect
import itertools
import math
import zlib
from collections import defaultdict
from dataclasses import dataclass, field

from .history import COMMITTED, DUPLICATE, Delivery, History, Submission, Trim, create_payload

Violation = tuple[str, str]
"""A rule's name and a description."""


@dataclass(eq=False)
class Transaction:
    """A transaction of which some follow received a record."""

    transaction_id: str
    submission: Submission
    timestamp: int
    positions: dict[int, tuple[str, int]] = field(default_factory=dict)
    """The stream and offset of each record index."""
    acknowledged_time: float = math.inf
    visible_time: float = math.inf
    """When any client first knew that it had committed."""

    def get_order_key(self) -> tuple[int, int, int]:
        client_id, _, sequence = self.transaction_id.partition("-")
        signed_id = int.from_bytes(int(client_id, 16).to_bytes(8), signed=True)
        return self.timestamp, signed_id, int(sequence)

    def get_offsets(self) -> list[int]:
        return [offset for _, (_, offset) in sorted(self.positions.items())]


class StreamLog:
    def __init__(self, transactions: list[Transaction], stream: str) -> None:
        self.transactions = transactions
        """The transaction at each offset."""
        visible_times = [each.visible_time for each in reversed(transactions)]
        self._earliest_visible = list(itertools.accumulate(visible_times, min))[::-1]
        submit_times = [each.submission.submit_time for each in transactions]
        self._latest_submit = list(itertools.accumulate(submit_times, max))
        self.cursors = [0]
        """The cursor's value at each next offset."""
        for transaction in transactions:
            submission = transaction.submission
            cursor = submission.expected_cursor if submission.sender == stream else None
            self.cursors.append(self.cursors[-1] if cursor is None else cursor + 1)

    def get_linearizable_ends(self, start_time: float, end_time: float) -> range:
        """Returns the next offsets that a request in that interval may observe."""
        lowest = bisect.bisect_left(self._earliest_visible, start_time)
        return range(lowest, bisect.bisect_right(self._latest_submit, end_time) + 1)


class LogModel:
    def __init__(self, history: History) -> None:
        self.violations: list[Violation] = []
        self.transactions: dict[str, Transaction] = {}
        self._by_id = {each.transaction_id: each for each in history.submissions}
        self._by_content = {
            each.content_id: each for each in history.submissions if not each.transaction_id
        }
        self._trims: dict[str, list[Trim]] = defaultdict(list)
        for trim in history.trims:
            self._trims[trim.stream].append(trim)
        records: dict[tuple[str, int], Delivery] = {}
        owners: dict[str, dict[int, Transaction]] = defaultdict(dict)
        for delivery in history.deliveries:
            stream = history.follows[delivery.follow_id].stream
            first = records.setdefault((stream, delivery.offset), delivery)
            if first is not delivery:
                if get_identity(first) != get_identity(delivery):
                    self.violations.append(("P1.divergent", f"{stream}: {first} and {delivery}"))
            elif transaction := self._add_record(stream, delivery):
                owners[stream][delivery.offset] = transaction
        logs = {
            stream: [by_offset[offset] for offset in range(count_contiguous(by_offset))]
            for stream, by_offset in owners.items()
        }
        for stat in history.stats:
            for state in stat.states:
                # Follows have reported older records first, in all but rare cases.
                log = logs.get(state.stream, [])
                for seen in log[max(0, state.next_offset - 32) : state.next_offset]:
                    seen.visible_time = min(seen.visible_time, stat.end_time)
        self._logs = {stream: StreamLog(log, stream) for stream, log in logs.items()}

    def get_log(self, stream: str) -> StreamLog:
        return self._logs.get(stream) or StreamLog([], stream)

    def get_first_offsets(self, stream: str, start_time: float, end_time: float) -> range:
        """Returns the first offsets that a request in that interval may observe."""
        trims = self._trims[stream]
        lowest = max((trim.offset for trim in trims if trim.end_time < start_time), default=0)
        highest = max((trim.offset for trim in trims if trim.start_time < end_time), default=0)
        return range(lowest, highest + 1)

    def list_logs(self) -> list[tuple[str, StreamLog]]:
        return list(self._logs.items())

    def _add_record(self, stream: str, delivery: Delivery) -> Transaction | None:
        content_id, _, index_text = delivery.label.partition("#")
        submission = self._by_id.get(delivery.transaction_id) or self._by_content.get(content_id)
        index = int(index_text) if index_text.isdecimal() else -1
        if submission is None or not is_record_of(submission, index, stream, delivery):
            self.violations.append(("P1.corrupt", f"{stream}: no client sent {delivery}"))
            return None
        transaction = self.transactions.get(delivery.transaction_id)
        if transaction is None:
            transaction = Transaction(delivery.transaction_id, submission, delivery.timestamp)
            self.transactions[delivery.transaction_id] = transaction
            if submission.status in (COMMITTED, DUPLICATE):
                transaction.acknowledged_time = submission.result_time
        if index in transaction.positions:
            self.violations.append(("P5.duplicate", f"{stream}: second copy {delivery}"))
        if delivery.timestamp != transaction.timestamp:
            description = f"{stream}: {delivery} differs from {transaction.timestamp}"
            self.violations.append(("P3.timestamp", description))
        transaction.positions.setdefault(index, (stream, delivery.offset))
        transaction.visible_time = min(
            transaction.visible_time, transaction.acknowledged_time, delivery.time
        )
        return transaction


def count_contiguous(by_offset: dict[int, Transaction]) -> int:
    return next(offset for offset in itertools.count() if offset not in by_offset)


def get_identity(delivery: Delivery) -> tuple[int, str, str, int]:
    return delivery.timestamp, delivery.transaction_id, delivery.sender, delivery.checksum


def is_record_of(submission: Submission, index: int, stream: str, delivery: Delivery) -> bool:
    if not 0 <= index < len(submission.streams):
        return False
    if delivery.label != f"{submission.content_id}#{index}":
        return False
    checksum = zlib.crc32(create_payload(submission.content_id, index, submission.sizes[index]))
    expected = (submission.streams[index], submission.sender, checksum)
    return expected == (stream, delivery.sender, delivery.checksum)
