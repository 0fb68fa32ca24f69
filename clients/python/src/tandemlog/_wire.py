"""The frame types and primitive encodings of docs/reference/protocol.md."""

import struct
from collections.abc import Iterator

from ._limits import MAX_FRAME_BYTES
from .errors import ErrorCode, TandemError

VERSION = 2
HELLO_INCARNATION_TAG = 1
HELLO_PLACEMENT_KEY_TAG = 2
COMMIT_COMPRESSED_RECORDS_TAG = 1
COMMIT_STREAM_CHANGES_TAG = 3

HELLO = 1
WELCOME = 2
CONNECTION_ERROR = 3
PING = 4
PONG = 5
GOAWAY = 6
MOVE = 7
TIMESTAMP = 8
ADDRESSES = 9
COMMIT = 16
COMMIT_RESULT = 17
COMMIT_WINDOW = 18
FINISHED = 19
FOLLOW_OPEN = 32
FOLLOW_CREDIT = 33
FOLLOW_CLOSE = 34
DELIVERY_CREDIT = 35
FOLLOW_OPENED = 36
RECORD = 37
FOLLOW_CAUGHT_UP = 38
FOLLOW_ENDED = 39
FOLLOW_CLOSED = 40
WATCH_OPEN = 41
WATCH_CLOSE = 42
WATCH_NAMES = 43
WATCH_ENDED = 44
STAT = 48
LIST_STREAMS = 49
TRIM = 50
DELETE = 51
EXPLAIN = 52
ADMIN = 53

BACKLOG_TAG = 8
PREVIOUS_SUBMIT_TAG = 10
WINDOW_PARTITION_TAG = 2
SNAPSHOT_TIMESTAMP_TAG = 1
STAT_TIMES_TAG = 3
STAT_CURSOR_NAMES_TAG = 5
LIST_EXPIRED_TAG = 7
DELETE_LISTED_OFFSET_TAG = 1
WATCH_STATE_TAG = 1
RESPONSE = 54

FRAME_HEADER = struct.Struct(">IB")
INT32 = struct.Struct(">i")
INT64 = struct.Struct(">q")
INT64_PAIR = struct.Struct(">qq")

_BYTE_PAIR = struct.Struct("BB")
_SINGLE_BYTES = [bytes([value]) for value in range(0x80)]
# A frame's header, and the longest follow id.
_RECORD_PREFIX_BYTES = 10


class MalformedFrameError(Exception):
    """The gateway violated the protocol, which ends the connection."""


# Reading past the end of a body raises IndexError or struct.error.
DECODE_ERRORS = (MalformedFrameError, IndexError, struct.error)


def encode_varint(value: int) -> bytes:
    """Encodes the non-negative `value` as unsigned LEB128."""
    if value < 0x80:
        return _SINGLE_BYTES[value]
    if value < 0x4000:
        return _BYTE_PAIR.pack(value & 0x7F | 0x80, value >> 7)
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_varints(*values: int) -> bytes:
    return b"".join(map(encode_varint, values))


def encode_bytes(value: bytes) -> bytes:
    return encode_varint(len(value)) + value


def encode_string(value: str) -> bytes:
    return encode_bytes(value.encode())


def encode_tagged_field(tag: int, value: bytes) -> bytes:
    return bytes([tag]) + encode_bytes(value)


def encode_hello(
    cluster_id: int, credential: str, identity: bytes, features: int = 0, incarnation_id: int = 0
) -> bytes:
    # The fields are min_version, max_version, features and role.
    fixed_fields = b"TNDM" + encode_varints(VERSION, VERSION, features, 0) + INT64.pack(cluster_id)
    body = fixed_fields + encode_string(credential) + encode_bytes(identity)
    if incarnation_id:
        body += encode_tagged_field(HELLO_INCARNATION_TAG, INT64.pack(incarnation_id))
    return body


class Reader:
    """Decodes the fields of one frame body, in order."""

    __slots__ = ("data", "index")

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.index = 0

    def read_byte(self) -> int:
        self.index += 1
        return self.data[self.index - 1]

    def read_int32(self) -> int:
        value: int = INT32.unpack_from(self.data, self.index)[0]
        self.index += 4
        return value

    def read_int64(self) -> int:
        value: int = INT64.unpack_from(self.data, self.index)[0]
        self.index += 8
        return value

    def read_varint(self) -> int:
        data = self.data
        index = self.index
        value = data[index]
        if value >= 0x80:
            value &= 0x7F
            for shift in range(7, 64, 7):
                index += 1
                byte = data[index]
                value |= (byte & 0x7F) << shift
                if byte < 0x80:
                    break
            else:
                raise MalformedFrameError("varint is longer than 10 bytes")
        self.index = index + 1
        return value

    def read_bytes(self) -> bytes:
        length = self.read_varint()
        value = self.data[self.index : self.index + length]
        if len(value) != length:
            raise MalformedFrameError(f"length {length} exceeds the {len(value)} remaining bytes")
        self.index += length
        return value

    def read_string(self) -> str:
        return self.read_bytes().decode(errors="replace")

    def read_strings(self) -> list[str]:
        return [self.read_string() for _ in range(self.read_varint())]

    def read_varints(self) -> list[int]:
        return [self.read_varint() for _ in range(self.read_varint())]

    def read_string_pairs(self) -> dict[str, str]:
        """Reads names and values up to the end of the data."""
        pairs = {}
        while self.index < len(self.data):
            name = self.read_string()
            pairs[name] = self.read_string()
        return pairs

    def read_tagged_fields(self) -> dict[int, bytes]:
        """Reads the rest of the body, and returns the values by tag."""
        values = {}
        previous_tag = 0
        while self.index < len(self.data):
            tag = self.read_byte()
            if tag <= previous_tag:
                raise MalformedFrameError(f"field tag is {tag}, expected over {previous_tag}")
            values[tag] = self.read_bytes()
            previous_tag = tag
        return values

    def read_error(self) -> TandemError:
        code = ErrorCode(self.read_varint())
        return TandemError(
            code, self.read_string(), self.read_string(), self.read_string(), self.read_int64()
        )


class FrameSplitter:
    """Splits a byte stream into frames. A frame that spans chunks is joined only once."""

    def __init__(self) -> None:
        self._partial = bytearray()
        self._required_bytes = 0

    def split_chunk(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """Yields the type and the body of each frame that `data` completes."""
        if self._partial:
            self._partial += data
            if len(self._partial) < self._required_bytes:
                return
            data = bytes(self._partial)
        index = 0
        data_length = len(data)
        end_index = FRAME_HEADER.size
        while end_index <= data_length:
            length, frame_type = FRAME_HEADER.unpack_from(data, index)
            if not 1 <= length <= MAX_FRAME_BYTES:
                if data.startswith(b"HTTP", index):
                    raise MalformedFrameError(
                        "the port speaks HTTP; use the node's listen port, 7400 by default"
                    )
                raise MalformedFrameError(f"frame length {length} is not 1 to {MAX_FRAME_BYTES}")
            end_index = index + 4 + length
            if end_index > data_length:
                break
            yield frame_type, data[index + 5 : end_index]
            index = end_index
            end_index += 5
        self._partial = bytearray(data[index:])
        self._required_bytes = end_index - index

    def peek_partial_record(self) -> int | None:
        """Returns the follow id of the RECORD frame that has partly arrived, if there is one."""
        if len(self._partial) < _RECORD_PREFIX_BYTES or self._partial[4] != RECORD:
            return None
        return Reader(bytes(self._partial[5:_RECORD_PREFIX_BYTES])).read_varint()
