"""The encoding of docs/reference/protocol.md."""

import asyncio
import enum
import itertools
import struct
from dataclasses import dataclass

from .history import StreamState, Submission, create_payload

CURSOR_NAME = "position"


class FrameType(enum.IntEnum):
    HELLO = 1
    WELCOME = 2
    CONNECTION_ERROR = 3
    PING = 4
    PONG = 5
    GOAWAY = 6
    TIMESTAMP = 8
    COMMIT = 16
    COMMIT_RESULT = 17
    COMMIT_WINDOW = 18
    FOLLOW_OPEN = 32
    FOLLOW_CREDIT = 33
    FOLLOW_CLOSE = 34
    DELIVERY_CREDIT = 35
    FOLLOW_OPENED = 36
    RECORD = 37
    FOLLOW_ENDED = 39
    FOLLOW_CLOSED = 40
    STAT = 48
    LIST_STREAMS = 49
    TRIM = 50
    DELETE = 51
    EXPLAIN = 52
    ADMIN = 53
    RESPONSE = 54


ERROR_NAMES = (
    "UNKNOWN",
    "INVALID_REQUEST",
    "LIMIT_EXCEEDED",
    "MALFORMED_FRAME",
    "UNSUPPORTED_VERSION",
    "WRONG_CLUSTER",
    "UNAUTHENTICATED",
    "PERMISSION_DENIED",
    "NOT_INITIALIZED",
    "UNAVAILABLE",
    "OVERLOADED",
    "DISK_FULL",
    "ABORTED",
    "CONFLICT",
    "CONDITION_FAILED",
    "KEY_MISMATCH",
    "STREAM_DELETED",
    "OFFSET_TRIMMED",
    "EXPIRED",
    "TIMEOUT",
    "CLIENT_CLOSED",
    "HISTORY_CHANGED",
    "STREAM_NOT_FOUND",
    "RECORD_DAMAGED",
    "STREAM_CLOSED",
    "QUOTA_EXCEEDED",
    "SNAPSHOT_EXPIRED",
)
RETRYABLE_ERRORS = frozenset([*ERROR_NAMES[8:14], "TIMEOUT", "QUOTA_EXCEEDED"])
START_KINDS = ("offset", "earliest", "tail", "last", "cursor")


@dataclass
class ServerError(Exception):
    name: str
    message: str
    actual_value: int


def encode_var(*values: int) -> bytes:
    output = bytearray()
    for value in values:
        while value >= 128:
            output.append(value & 127 | 128)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_bytes(value: bytes | str) -> bytes:
    data = value.encode() if isinstance(value, str) else value
    return encode_var(len(data)) + data


def encode_frame(frame_type: FrameType, body: bytes) -> bytes:
    return struct.pack(">IB", len(body) + 1, frame_type) + body


def encode_hello(credential: str, identity: bytes) -> bytes:
    body = b"TNDM" + encode_var(2, 2, 0) + struct.pack(">Bq", 0, 0)
    return encode_frame(FrameType.HELLO, body + encode_bytes(credential) + encode_bytes(identity))


def encode_transaction(submission: Submission) -> bytes:
    """Returns the fields of COMMIT from `key` on."""
    parts = []
    for stream, group in itertools.groupby(enumerate(submission.streams), lambda pair: pair[1]):
        indexes = [index for index, _ in group]
        expected_offset = submission.expected_offset if indexes[0] == 0 else None
        part = encode_bytes(stream)
        part += encode_var(0 if expected_offset is None else expected_offset + 1)
        cursor = submission.expected_cursor
        if cursor is not None and stream == submission.sender:
            part += b"\1" + encode_bytes(CURSOR_NAME) + struct.pack(">Bqq", 3, cursor, cursor + 1)
        else:
            part += b"\0"
        part += encode_var(len(indexes))
        for index in indexes:
            data = create_payload(submission.content_id, index, submission.sizes[index])
            part += b"\0" + encode_bytes(data)
        parts.append(part)
    prefix = encode_bytes(submission.key) + encode_bytes(submission.sender)
    # pending_millis, repeat_millis and append_streams
    key_fields = encode_var(0, 0, 0) if submission.key else b""
    return prefix + encode_var(len(parts)) + b"".join(parts) + key_fields


class Decoder:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._position = 0

    def read_raw(self, length: int) -> bytes:
        end = self._position + length
        if end > len(self._data):
            raise ValueError(f"a field ends at byte {end} of a {len(self._data)}-byte frame")
        value, self._position = self._data[self._position : end], end
        return value

    def read_u8(self) -> int:
        return self.read_raw(1)[0]

    def read_i64(self) -> int:
        return int.from_bytes(self.read_raw(8), signed=True)

    def read_var(self) -> int:
        value = shift = 0
        while (byte := self.read_u8()) >= 128:
            value |= (byte & 127) << shift
            shift += 7
        return value | byte << shift

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_var())

    def read_string(self) -> str:
        return self.read_bytes().decode()

    def read_error(self) -> ServerError:
        name, message = ERROR_NAMES[self.read_var()], self.read_string()
        self.read_string()
        self.read_string()
        return ServerError(name, message, self.read_i64())

    def read_state(self, stream: str) -> StreamState:
        first_offset, next_offset = self.read_var(), self.read_var()
        is_deleted = bool(self.read_u8())
        cursors = {self.read_string(): self.read_i64() for _ in range(self.read_var())}
        cursor = cursors.get(CURSOR_NAME, 0)
        return StreamState(stream, first_offset, next_offset, cursor, is_deleted)


async def read_frame(reader: asyncio.StreamReader) -> tuple[int, Decoder]:
    length, frame_type = struct.unpack(">IB", await reader.readexactly(5))
    return frame_type, Decoder(await reader.readexactly(length - 1))
