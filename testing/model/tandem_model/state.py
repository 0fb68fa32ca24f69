"""The model's data types, and the state that every replica derives from its log."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any, NamedTuple

STREAM_COUNT = 6
RETRY_WINDOW = 300
CLOCK_SKEWS = (0, 0, 40, -40)
ABORT = -1
MIXED = -1  # The recovery number of an outcome that was decided from votes with different numbers.
OFFSET = (
    "offset"  # In a condition, the name of the stream's next offset. Every other name is a cursor.
)
INBOX = 0  # The agent's stream.

TransactionId = tuple[int, int]  # (client_id, sequence)
Offsets = dict[int, int]  # stream -> offset
Routes = list["Partition"]  # By stream.
Row = tuple[str, Any, Any]  # (kind, transaction or None, value)
HistoryId = tuple[int, int]  # (recoveries of the partition, epoch of the stream)


class Partition(NamedTuple):
    """An id always names the same range. A stream's number is its hash."""

    id: int
    streams: range


class Message(NamedTuple):
    stream: int | None  # A stream of the destination, or None for the client.
    kind: str
    subject: Any
    value: Any
    source: Partition | None = None  # None for a gateway, which chooses its route on delivery.
    destination: Partition | None = None
    recovery_number: int = 0


class Request(NamedTuple):
    """What the application submits. It survives a resubmission under a new transaction id."""

    id: int
    streams: tuple[int, ...]  # streams[0] is the sender. Each stream gets one record.
    has_key: bool = False  # The idempotency key is the request id.
    condition_stream: int | None = None  # The stream of expected_values and new_cursors.
    expected_values: tuple[tuple[str, int], ...] = ()
    new_cursors: tuple[tuple[str, int], ...] = ()

    def get_expected_values(self, stream: int) -> dict[str, int]:
        return dict(self.expected_values) if stream == self.condition_stream else {}

    def get_new_cursors(self, stream: int) -> dict[str, int]:
        return dict(self.new_cursors) if stream == self.condition_stream else {}

    def get_changed_names(self, stream: int) -> set[str]:
        return {OFFSET, *self.get_new_cursors(stream)}

    def apply_effect(self, stream: int, values: dict[str, int]) -> dict[str, int]:
        """Return the next offset and the cursors of stream after this request."""
        return (
            values
            | self.get_new_cursors(stream)
            | {OFFSET: values[OFFSET] + (stream in self.streams)}
        )


class Transaction(NamedTuple):
    id: TransactionId
    request: Request
    previous: TransactionId | None
    submit_time: int
    causal_timestamp: int


class Failure(NamedTuple):
    """The reason of a final abort. A retryable abort has none."""

    kind: str  # "duplicate", "deleted" or "condition"
    stream: int
    name: str = ""
    actual_value: int = 0


class Vote(NamedTuple):
    value: int  # ABORT, a proposal or the timestamp
    recovery_number: int
    failure: Failure | None = None


class Prepare(NamedTuple):
    """The value of a "prepare" row. With the proposal ABORT it is a FENCE."""

    proposal: int
    recovery_number: int
    predecessor_timestamp: int | None = None
    failure: Failure | None = None


class Record(NamedTuple):
    timestamp: int
    transaction_id: TransactionId
    request: Request


class LogEntry(NamedTuple):
    ceiling: int
    recovery_number: int
    rows: list[Row]


@dataclass(eq=False)
class Attempt:
    """One transaction in a leader's overlay."""

    transaction: Transaction
    proposal: int
    recovery_number: int
    prepare_index: int
    outcome_index: int  # The outcome takes effect once this entry is committed.
    missing_row_count: int
    last_row_index: int = 0
    outcome: int | None = None  # None: undecided; ABORT; else the commit timestamp.
    failure: Failure | None = None
    has_logged_outcome: bool = False  # The entry need not be committed.
    first_outcome_index: int | None = None  # The first entry that has the outcome.
    has_key_row: bool = False
    needs_report: bool = True
    offsets: Offsets = field(default_factory=dict)
    last_reports: dict[int | None, object] = field(
        default_factory=dict
    )  # By peer; None is the client.


class Split(NamedTuple):
    """The value of a "split" row."""

    parent: Partition
    children: tuple[Partition, Partition]
    results: dict[TransactionId, Attempt]  # Stands for the RESULT rows of the settled transactions.


class Store:
    """What every replica derives from committed entries."""

    def __init__(self, stream_count: int) -> None:
        self.ceiling = self.horizon = 0
        self.mark: tuple[int, set[TransactionId]] = (
            0,
            set(),
        )  # (low-water index, older ids to rebuild)
        self.client_watermarks: dict[int, int] = {}
        self.records: list[list[Record]] = [
            [] for _ in range(stream_count)
        ]  # Trimmed records stay, for the checker.
        self.cursors: list[dict[str, int]] = [
            {} for _ in range(stream_count)
        ]  # Overwritten in place.
        self.first_offsets = [0] * stream_count
        self.deleted_streams: set[int] = set()
        self.epochs = [
            0
        ] * stream_count  # A follow ends with HISTORY_CHANGED when its stream's epoch changes.
        self.keys: dict[int, tuple[int, Offsets]] = {}

    def apply_row(self, row: Row) -> None:
        kind, transaction, value = row
        if kind == "publish":
            stream, _, timestamp = value
            self.records[stream].append(Record(timestamp, transaction.id, transaction.request))
            self.cursors[stream].update(transaction.request.get_new_cursors(stream))
            if stream in self.deleted_streams:
                self.first_offsets[stream] = len(self.records[stream])
        elif kind == "key":
            self.keys[transaction.request.id] = value
        elif kind == "client_watermark":
            self.client_watermarks[value[0]] = max(
                self.client_watermarks.get(value[0], 0), value[1]
            )
        elif kind == "horizon":
            self.horizon = max(self.horizon, value)
        elif kind == "mark":
            self.mark = value
        elif kind == "epoch":
            self.epochs[value] += 1
        elif kind == "trim":
            stream, offset = value
            self.first_offsets[stream] = max(
                self.first_offsets[stream], min(offset, len(self.records[stream]))
            )
        elif kind == "delete" and value not in self.deleted_streams:
            self.deleted_streams.add(value)
            self.first_offsets[value] = len(self.records[value])

    def create_checkpoint(self) -> Store:
        """Return a copy of the streams and keys."""
        copy = Store(0)
        copy.records, copy.cursors = (
            [list(records) for records in self.records],
            [dict(cursors) for cursors in self.cursors],
        )
        copy.first_offsets, copy.deleted_streams, copy.keys = (
            list(self.first_offsets),
            set(self.deleted_streams),
            dict(self.keys),
        )
        return copy


# A leader writes its answer into the following request objects, and the first answer wins.


@dataclass(eq=False)
class Read:
    streams: list[int]
    start_step: int
    clocks: dict[int, int] = field(default_factory=dict)
    end_offsets: Offsets = field(default_factory=dict)
    cursors: dict[str, int] | None = None  # Only for a read of one stream.


@dataclass(eq=False)
class Removal:
    """A trim to an offset whose preceding record has been delivered, or a delete."""

    stream: int
    trim_offset: int | None  # None for a delete.
    start_step: int
    answer_step: int | None = None
    next_offset: int | None = None  # In the answer to a delete.
    is_rejected: bool = False


@dataclass(eq=False)
class Follow:
    stream: int
    requested_offset: int | None  # None for the tail.
    start_step: int
    start_offset: int | None = None  # From FOLLOW_OPENED.
    next_offset: int | None = None
    history_id: HistoryId = (0, 0)
    is_resuming: bool = False
    target_offset: int | None = (
        None  # The tail that CaughtUp waits for. Only the gateway has it, so a reconnect loses it.
    )
    caught_up_offset: int | None = None  # next_offset at the time of CaughtUp.
    end_reason: str | None = None
    records: list[tuple[int, Record]] = field(default_factory=list)


@dataclass(eq=False)
class Backup:
    """Each dictionary is one phase, by stream."""

    start_step: int
    routes: Routes  # The partitions at its start. It fails if one of them is retired.
    checkpoints: dict[int, tuple[int, Store]] = field(
        default_factory=dict
    )  # (committed entry count, state)
    clocks: dict[int, int] = field(default_factory=dict)
    stores: dict[int, Store] = field(default_factory=dict)
