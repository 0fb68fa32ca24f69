"""The record of one run. Times are seconds of the recorder's monotonic clock."""

import dataclasses
import json
import math
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

COMMITTED = "committed"
DUPLICATE = "duplicate"
KEY_MISMATCH = "key_mismatch"
FAILED = "failed"
UNKNOWN = "unknown"


def create_payload(content_id: str, index: int, size: int) -> bytes:
    """Returns the data of record `index` of a transaction. It starts with a unique label."""
    label = f"{content_id}#{index}|".encode()
    return label + (b"%08x" % zlib.crc32(label) * (size // 8 + 1))[:size]


@dataclass
class Submission:
    """One sequence of a protocol client, or one input line of `tandem commit`."""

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
    """Empty for the command line, which chooses ids itself."""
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


@dataclass
class StreamState:
    stream: str
    first_offset: int
    next_offset: int
    cursor: int


@dataclass
class Stat:
    start_time: float
    end_time: float
    snapshot_timestamp: int | None
    states: list[StreamState]


@dataclass
class Trim:
    stream: str
    offset: int
    start_time: float
    end_time: float = math.inf


@dataclass
class Fault:
    name: str
    start_time: float
    end_time: float
    minority: list[str]
    """Addresses of the nodes that were cut off from most of the cluster for the whole interval."""


@dataclass
class ConnectionSample:
    """The inodes of the established TCP sockets of one node pair or one client process."""

    time: float
    owner: str
    inodes: list[int]


@dataclass
class History:
    submissions: list[Submission] = field(default_factory=list)
    follows: list[Follow] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    stats: list[Stat] = field(default_factory=list)
    trims: list[Trim] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    connection_samples: list[ConnectionSample] = field(default_factory=list)
    final_states: list[StreamState] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    """Violations that the recorder saw directly, such as a node's exit or a missed deadline."""

    def add_follow(self, follow: Follow) -> int:
        self.follows.append(follow)
        return len(self.follows) - 1

    def add_delivery(
        self, follow_id: int, time: float, fields: tuple[int, int, str, str], data: bytes
    ) -> None:
        """`fields` are the record's offset, timestamp, transaction id and sender."""
        label = data[:64].partition(b"|")[0].decode(errors="replace")
        self.deliveries.append(Delivery(follow_id, time, *fields, label, zlib.crc32(data)))

    def write(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def read(path: Path) -> "History":
        lists: dict[str, list[Any]] = json.loads(path.read_text())
        history = History(failures=lists["failures"])
        for list_field in dataclasses.fields(History):
            element_type = getattr(list_field.type, "__args__")[0]  # noqa: B009
            if element_type is not str:
                elements = [element_type(**values) for values in lists[list_field.name]]
                setattr(history, list_field.name, elements)
        for stat, values in zip(history.stats, lists["stats"], strict=True):
            stat.states = [StreamState(**state) for state in values["states"]]
        return history
