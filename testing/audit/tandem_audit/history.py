"""The record of one run. Times are seconds of the recorder's monotonic clock."""

import dataclasses
import json
import math
import time
import typing
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

COMMITTED = "committed"
DUPLICATE = "duplicate"
KEY_MISMATCH = "key_mismatch"
FAILED = "failed"
UNKNOWN = "unknown"
OVERLAPPING_PAUSE = "overlapping-pause"
"""The name of a Fault during which its one node was paused, as part of overlapping faults."""
APPROVED_STOP = "approved-stop"
"""The name of a Fault that began when `safe-to-stop` had approved its one node."""


def create_payload(content_id: str, index: int, size: int) -> bytes:
    """Returns the data of record `index` of a transaction. It starts with a unique label."""
    label = f"{content_id}#{index}|".encode()
    return label + (b"%08x" % zlib.crc32(label) * (size // 8 + 1))[:size]


@dataclass
class Submission:
    """One sequence of a protocol client, or one transaction of a shipped client."""

    client: str
    content_id: str
    sender: str
    streams: list[str]
    """The stream of each record. Records of one stream are adjacent."""
    sizes: list[int]
    key: str = ""
    expected_offset: int | None = None
    """A condition on the first record."""
    expected_cursor: int | None = None
    """Checks the sender's cursor, and sets it one higher."""
    transaction_id: str = ""
    """Empty for a shipped client, which chooses ids itself."""
    submit_time: float = 0.0
    seen_timestamp: int = 0
    transmissions: list[tuple[float, str, str]] = field(default_factory=list)
    """The time, the gateway and the predecessor's transaction id of each COMMIT frame."""
    status: str = UNKNOWN
    result_time: float = math.inf
    timestamp: int = 0
    offsets: list[int] = field(default_factory=list)
    """The offset of each record."""
    error: str = ""
    actual_value: int = 0

    def list_records(self) -> list[tuple[str, bytes]]:
        """Returns the stream and the data of each record."""
        return [
            (stream, create_payload(self.content_id, index, size))
            for index, (stream, size) in enumerate(zip(self.streams, self.sizes, strict=True))
        ]

    def create_retry(self) -> "Submission":
        return Submission("", self.content_id, self.sender, self.streams, self.sizes, self.key)


@dataclass
class Delivery:
    """One record that a follow received."""

    follow_id: int
    time: float
    offset: int
    timestamp: int
    transaction_id: str
    sender: str
    label: str
    checksum: int


@dataclass
class Follow:
    """One logical follow, over all its connections. `follow_id` is its index in the history."""

    stream: str
    start_kind: str
    start_value: int
    open_time: float
    opened_time: float = math.inf
    start_offset: int | None = None
    record_limit: int | None = None
    """The total credit of a follow whose credit is never replenished."""
    must_reach_tail: bool = False
    end_error: str = ""
    resume_count: int = 0
    has_caught_up: bool = False
    """The follow was closed at its caught-up event."""


@dataclass
class StreamState:
    stream: str
    first_offset: int
    next_offset: int
    cursor: int
    is_deleted: bool = False


@dataclass
class Stat:
    start_time: float
    end_time: float
    snapshot_timestamp: int | None
    states: list[StreamState]


@dataclass
class Read:
    """One snapshot from `earliest`."""

    client: str
    start_time: float
    offsets: dict[str, list[int]]
    """The offsets received, for each requested stream."""
    newest_timestamp: int = 0
    end_time: float = math.inf
    error: str = ""

    def add_record(self, stream: str, offset: int, timestamp: int) -> None:
        self.offsets[stream].append(offset)
        self.newest_timestamp = max(self.newest_timestamp, timestamp)


@dataclass
class RetentionSample:
    """The state after a `retention set` of a new prefix. The streams are read before the rules."""

    prefix: str
    is_acknowledged: bool
    trimmed_count: int
    is_listed: bool


@dataclass
class Trim:
    stream: str
    offset: int
    start_time: float
    end_time: float = math.inf


@dataclass
class StreamChange:
    """An append, trim or delete. It began after the previous change of `group` had returned."""

    group: str
    stream: str
    first_offset: int
    next_offset: int
    is_deleted: bool
    start_time: float
    end_time: float = math.inf


@dataclass
class RevokedTokenUse:
    """What a token achieved at one node, with requests sent after `token revoke` had returned."""

    name: str
    address: str
    session_count: int = 0
    later_record_count: int = 0
    changed_streams: list[str] = field(default_factory=list)
    has_created_token: bool = False


@dataclass
class StatusSample:
    start_time: float
    end_time: float
    address: str
    state: str
    summary: str


@dataclass
class CommitProbe:
    """One transaction on all partitions, through the node at `address`. It is not retried."""

    start_time: float
    address: str
    end_time: float = math.inf
    is_committed: bool = False


@dataclass
class Fault:
    name: str
    start_time: float
    end_time: float
    addresses: list[str]
    """The affected nodes. For "minority", they are cut off for the whole interval."""
    is_overlapping: bool = False
    """Other nodes may have been faulty too, so partitions may have waited."""


@dataclass
class NodeIdSample:
    """A member's id, in a status that was healthy."""

    start_time: float
    end_time: float
    address: str
    node_id: int


@dataclass
class ConnectionSample:
    """The inodes of the open or connecting TCP sockets of one node pair or one client process."""

    time: float
    owner: str
    inodes: list[int]
    accepted_inodes: list[int] = field(default_factory=list)
    """Those of `inodes` that the other end has opened."""


@dataclass
class History:
    submissions: list[Submission] = field(default_factory=list)
    follows: list[Follow] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    stats: list[Stat] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    retention_samples: list[RetentionSample] = field(default_factory=list)
    trims: list[Trim] = field(default_factory=list)
    listings: list[Stat] = field(default_factory=list)
    """Each has all the workload's streams that exist, in the order of the response."""
    stream_changes: list[StreamChange] = field(default_factory=list)
    group_snapshots: list[Stat] = field(default_factory=list)
    """Each has the streams of one group of `stream_changes`."""
    revoked_token_uses: list[RevokedTokenUse] = field(default_factory=list)
    status_samples: list[StatusSample] = field(default_factory=list)
    commit_probes: list[CommitProbe] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    connection_samples: list[ConnectionSample] = field(default_factory=list)
    node_id_samples: list[NodeIdSample] = field(default_factory=list)
    final_states: list[StreamState] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    """Violations that the recorder saw directly, such as a node's exit or a missed deadline."""
    unix_offset_seconds: float = field(default_factory=lambda: time.time() - time.monotonic())

    def add_submission(self, submission: Submission, client: str) -> None:
        submission.client, submission.submit_time = client, time.monotonic()
        self.submissions.append(submission)

    def add_permanent_follows(self, streams: list[str]) -> dict[str, int]:
        """Returns the follow id of each stream."""
        return {
            stream: self.add_follow(
                Follow(stream, "offset", 0, time.monotonic(), start_offset=0, must_reach_tail=True)
            )
            for stream in streams
        }

    def add_read(
        self, start_time: float, streams: list[str], last_records: dict[str, tuple[int, int]]
    ) -> None:
        """Records a read of untrimmed streams, by the offset and timestamp of their last records.

        A snapshot is unchanged between its newest record's timestamp and its own.
        """
        timestamp = max((timestamp for _, timestamp in last_records.values()), default=0)
        states = [
            StreamState(stream, 0, last_records.get(stream, (-1, 0))[0] + 1, 0)
            for stream in streams
        ]
        self.stats.append(Stat(start_time, time.monotonic(), timestamp, states))

    def finish_read(self, read: Read) -> None:
        read.end_time = time.monotonic()
        self.reads.append(read)

    def add_follow(self, follow: Follow) -> int:
        self.follows.append(follow)
        return len(self.follows) - 1

    def add_delivery(
        self, follow_id: int, time: float, fields: tuple[int, int, str, str], data: bytes
    ) -> None:
        """`fields` are the record's offset, timestamp, transaction id and sender."""
        label = data[:64].partition(b"|")[0].decode(errors="replace")
        offset, timestamp, transaction_id, sender = fields
        client_id, _, sequence = transaction_id.partition("-")
        fields = (offset, timestamp, f"{client_id:0>16}-{sequence}", sender)
        self.deliveries.append(Delivery(follow_id, time, *fields, label, zlib.crc32(data)))

    def write(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def read(path: Path) -> "History":
        document: dict[str, Any] = json.loads(path.read_text())
        history = History(**document)
        for each in dataclasses.fields(History):
            for element_type in set(typing.get_args(each.type)) - {str}:
                elements = [element_type(**values) for values in document[each.name]]
                setattr(history, each.name, elements)
        for name in ("stats", "listings", "group_snapshots"):
            for stat, values in zip(getattr(history, name), document[name], strict=True):
                stat.states = [StreamState(**state) for state in values["states"]]
        return history
