"""The values that operations take and return."""

from __future__ import annotations

import re
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from enum import IntEnum
from types import MappingProxyType
from typing import NamedTuple, TypeAlias

from ._commit_result import CommitResult as CommitResult
from ._history import UNKNOWN_TIMESTAMP, History, parse_history
from ._limits import MAX_RECORD_DATA_BYTES, check_range, encode_name
from ._wire import INT64_PAIR, MalformedFrameError, Reader
from ._zstd import CODEC, decompress_frame
from .errors import ErrorCode, TandemError

_EPOCH = datetime.fromtimestamp(0, UTC)
_MICROSECOND = timedelta(microseconds=1)
_UNIT_MICROS = {"ms": 10**3, "s": 10**6, "m": 60 * 10**6, "h": 3600 * 10**6, "d": 86_400 * 10**6}


class StartKind(IntEnum):
    OFFSET = 0
    EARLIEST = 1
    TAIL = 2
    LAST = 3
    CURSOR = 4
    TIME = 5


@dataclass(frozen=True, slots=True)
class Position:
    """Where a follow or a read starts, or where a read ends."""

    kind: StartKind
    value: int = 0
    cursor_name: str = ""
    history: History | None = None
    # Whether it is a time that was given as a distance from the present.
    is_relative_time: bool = field(default=False, compare=False, repr=False)

    @staticmethod
    def offset(offset: int, history: str | None = None) -> Position:
        """A follow past the tail waits, and a trimmed offset is an error.

        With `history`, from `Follow.history`, a follow ends with HISTORY_CHANGED on another
        cluster, after a recovery with data loss, or after a restore that lacks an earlier record.
        """
        check_range("offset", offset, 0)
        expected_history = None if history is None else parse_history(history)
        return Position(StartKind.OFFSET, offset, history=expected_history)

    @staticmethod
    def earliest() -> Position:
        return Position(StartKind.EARLIEST)

    @staticmethod
    def tail() -> Position:
        return Position(StartKind.TAIL)

    @staticmethod
    def last(record_count: int) -> Position:
        check_range("record_count", record_count, 0)
        return Position(StartKind.LAST, record_count)

    @staticmethod
    def cursor(name: str) -> Position:
        """Starts at the offset that is the value of the stream's cursor `name`."""
        encode_name("cursor name", name)
        return Position(StartKind.CURSOR, 0, name)

    @staticmethod
    def time(time: datetime | int) -> Position:
        """Starts at the first untrimmed record at or after `time`, or else at the tail.

        An `int` is in microseconds since 1970, like `Record.timestamp`.
        """
        if isinstance(time, datetime):
            if time.utcoffset() is None:
                raise ValueError(f"time is {time.isoformat()}; expected one with a time zone")
            time = max(0, (time - _EPOCH) // _MICROSECOND)
        check_range("time", time, 0)
        return Position(StartKind.TIME, time)

    @staticmethod
    def parse(text: str) -> Position:
        """Parses `str(position)`, which has the syntax of the command line's `--from`."""
        match text.partition(":"):
            case ("earliest", "", _):
                return Position.earliest()
            case ("tail", "", _):
                return Position.tail()
            case ("last", ":", record_count):
                return Position.last(int(record_count))
            case ("cursor", ":", name):
                return Position.cursor(name)
            case ("time", ":", time):
                position = Position.time(_parse_time(time))
                return replace(position, is_relative_time=time.startswith("-"))
        offset, separator, history = text.partition("@")
        return Position.offset(int(offset), history if separator else None)

    def __str__(self) -> str:
        if self.kind == StartKind.LAST:
            return f"last:{self.value}"
        if self.kind == StartKind.CURSOR:
            return f"cursor:{self.cursor_name}"
        if self.kind == StartKind.TIME:
            return f"time:{self.value:016}"
        if self.kind != StartKind.OFFSET:
            return self.kind.name.lower()
        return f"{self.value}@{self.history.encode().hex()}" if self.history else str(self.value)


EARLIEST = Position.earliest()
TAIL = Position.tail()


def _parse_time(text: str) -> datetime | int:
    if match := re.fullmatch("-([0-9]{1,9})(ms|s|m|h|d)", text):
        now_micros = (datetime.now(UTC) - _EPOCH) // _MICROSECOND
        return max(0, now_micros - int(match[1]) * _UNIT_MICROS[match[2]])
    # Fewer digits would be a year, or seconds or milliseconds since 1970.
    return int(text) if re.fullmatch("0|[0-9]{16,18}", text) else datetime.fromisoformat(text)


def convert_position(start: Position | int) -> Position:
    return start if isinstance(start, Position) else Position.offset(start)


class _Frame(NamedTuple):
    """Compressed data that has not been accessed."""

    encoded: bytes


class Record:
    """A committed record. With headers only, `data` is empty and `data_length` is its real size."""

    __slots__ = (
        "_checksum",
        "_client_id",
        "_data",
        "_headers",
        "_history",
        "_ordinal",
        "_sender",
        "_sequence",
        "data_length",
        "offset",
        "stream",
        "timestamp",
    )

    def __init__(
        self,
        stream: str,
        reader: Reader,
        is_headers_only: bool,
        history: History,
        previous_timestamp: int,
        previous_ordinal: int,
    ) -> None:
        """Decodes a RECORD frame's fields after `follow_id`. `history` is from FOLLOW_OPENED."""
        self.stream = stream
        self.offset = reader.read_varint()
        timestamp, client_id = INT64_PAIR.unpack_from(reader.data, reader.index)
        reader.index += INT64_PAIR.size
        self.timestamp: int = timestamp
        self._history = history
        if previous_timestamp in (timestamp, UNKNOWN_TIMESTAMP):
            self._ordinal = previous_ordinal + 1 if previous_ordinal else 0
        else:
            self._ordinal = 1
        self._client_id: int = client_id
        self._sequence = reader.read_varint()
        self._sender = reader.read_bytes()
        uncompressed_length = None
        if not self._sender:
            codec, uncompressed_length = reader.read_byte(), reader.read_varint()
            if codec != CODEC or uncompressed_length > MAX_RECORD_DATA_BYTES or is_headers_only:
                raise MalformedFrameError(
                    f"RECORD has the unexpected codec {codec}"
                    f" with uncompressed_length {uncompressed_length}"
                )
            self._sender = reader.read_bytes()
        self._headers = reader.read_bytes()
        stored_data = b"" if is_headers_only else reader.read_bytes()
        self._data: bytes | _Frame
        if uncompressed_length is None:
            self._data = stored_data
            self.data_length = reader.read_varint() if is_headers_only else len(stored_data)
        else:
            self._data = _Frame(stored_data)
            self.data_length = uncompressed_length
        self._checksum = reader.read_int32()

    @property
    def data(self) -> bytes:
        """The original bytes. The first access decompresses a compressed record."""
        data = self._data
        if isinstance(data, _Frame):
            try:
                data = self._data = decompress_frame(data.encoded, self.data_length)
            except ValueError as error:
                message = (
                    f'the zstd frame at offset {self.offset} of stream "{self.stream}"'
                    f" is invalid: {error}"
                )
                raise TandemError(
                    ErrorCode.RECORD_DAMAGED, message, self.stream, actual_value=self.offset
                ) from None
        return data

    @property
    def next_position(self) -> Position:
        """The position after this record. Store its `str`, and pass that to `Position.parse`.

        A follow from it continues only if the stream still has this record at this offset.
        """
        offset = self.offset + 1
        opened = self._history
        history = History(
            opened.cluster_id, opened.branch, offset, self.timestamp, self._ordinal, self._checksum
        )
        return Position(StartKind.OFFSET, offset, history=history)

    @property
    def sender(self) -> str:
        return self._sender.decode()

    @property
    def text(self) -> str:
        """The data, decoded as UTF-8."""
        return self.data.decode()

    @property
    def transaction_id(self) -> str:
        return f"{self._client_id % (1 << 64):016x}-{self._sequence}"

    @property
    def headers(self) -> dict[str, str]:
        return Reader(self._headers).read_string_pairs()

    def __repr__(self) -> str:
        return f"Record({self.stream!r}, offset={self.offset}, data_length={self.data_length})"


class Opened(NamedTuple):
    """The follow's start is resolved to `offset`."""

    stream: str
    offset: int


class CaughtUp(NamedTuple):
    """The follow has reached the tail for the first time."""

    stream: str


class Ended(NamedTuple):
    """The follow's last event: its stream was closed, trimmed or deleted, or it was refused."""

    stream: str
    error: TandemError


FollowEvent: TypeAlias = Record | Opened | CaughtUp | Ended


class _StreamStateFields(NamedTuple):
    first_offset: int
    next_offset: int
    is_deleted: bool
    cursors: dict[str, int]


class StreamState(_StreamStateFields):
    """A tuple of `first_offset`, `next_offset`, `is_deleted` and `cursors`, with further state.

    Attributes:
        is_closed: Whether the stream refuses appends.
        start_offset: The next offset at which the stream has last expired, or else 0.
    """

    is_closed: bool = False
    metadata: Mapping[str, str] = MappingProxyType({})
    start_offset: int = 0

    def resolve_start(self, start: Position) -> int:
        match start.kind:
            case StartKind.OFFSET:
                return start.value
            case StartKind.EARLIEST:
                return self.first_offset
            case StartKind.TAIL:
                return self.next_offset
            case StartKind.LAST:
                return max(self.first_offset, self.next_offset - start.value)
            case StartKind.CURSOR:
                return self.cursors.get(start.cursor_name, self.start_offset)
            case StartKind.TIME:
                raise ValueError(f"only the leader of a stream can resolve {start}")


class StreamSummary(NamedTuple):
    name: str
    first_offset: int
    next_offset: int


class _StreamLagFields(NamedTuple):
    stream: str
    next_offset: int
    cursor: int


class StreamLag(_StreamLagFields):
    """A tuple of `stream`, `next_offset` and `cursor`, with the stream's `first_offset`.

    `cursor` is the offset at which the stream began, if the cursor does not exist.
    """

    first_offset: int = 0

    @property
    def lag(self) -> int:
        """The number of records from the cursor on. Trimmed records do not count."""
        return self.next_offset - max(self.cursor, self.first_offset)


@dataclass(slots=True)
class Statistics:
    """Counts of the recovery paths that a client has taken."""

    refusals: int = 0
    aborts: int = 0
    resends: int = 0
    reconnects: int = 0
    rewinds: int = 0
