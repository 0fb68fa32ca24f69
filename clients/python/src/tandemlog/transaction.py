"""Builds and encodes transactions."""

from __future__ import annotations

from collections.abc import Mapping
from typing import NamedTuple, Self

from . import _limits as limits
from ._limits import check_limit, check_range, encode_name, encode_stream_name
from ._wire import (
    COMMIT_COMPRESSED_RECORDS_TAG,
    COMMIT_STREAM_CHANGES_TAG,
    INT64_PAIR,
    Reader,
    encode_bytes,
    encode_string,
    encode_tagged_field,
    encode_varint,
    encode_varints,
)
from ._zstd import CODEC, Compressor
from .errors import ErrorCode, TandemError

_CLOSE_TAG = 1
_METADATA_TAG = 3
_TRIM_TAG = 5


class EncodedTransaction(NamedTuple):
    # The fields of COMMIT from `key` to `streams`.
    body: bytes
    tagged_fields: bytes
    # How much longer the records' data is uncompressed.
    saved_bytes: int
    sender: str
    is_ordered: bool
    is_keyed: bool
    series: TransactionSeries | None
    # The streams, other than the sender, that get a record or a new value of a cursor.
    changed_streams: list[bytes]
    # The streams, other than the sender, with a condition, a close or a trim.
    checked_streams: list[bytes]
    stream_count: int
    # For each append, the index of its stream and its index among that stream's records.
    append_locations: list[tuple[int, int]]

    def get_buffer_bytes(self) -> int:
        """Returns what it is charged against the submission buffer."""
        return len(self.body) + self.saved_bytes + limits.COMMIT_OVERHEAD_BYTES

    def keeps_position(self) -> bool:
        """Returns whether its sender waits for it after a drop. A series never repeats one."""
        return self.is_ordered and self.series is None

    def list_append_streams(self) -> list[int]:
        """Returns the index of each append's stream, or nothing if they are ascending."""
        streams = [stream for stream, _ in self.append_locations]
        return [] if streams == sorted(streams) else streams

    def convert_offsets(self, stream_offsets: list[int]) -> list[int]:
        """Converts a COMMIT_RESULT's offsets, one per stream, to one per append."""
        return [stream_offsets[stream] + index for stream, index in self.append_locations]


class _StreamPart:
    __slots__ = ("changes", "cursors", "expected_offset_plus_one", "index", "name", "records")

    def __init__(self, name: bytes, index: int) -> None:
        self.name = name
        self.index = index
        self.expected_offset_plus_one = 0
        self.cursors: dict[str, dict[str, int]] = {}
        self.records: list[tuple[bytes, bytes]] = []
        # By tag, the value of its close, its metadata and its trim.
        self.changes: dict[int, bytes] = {}

    def is_changed(self) -> bool:
        return (
            bool(self.records)
            or self._has_cursor_operation("set")
            or self._has_cursor_operation("remove")
        )

    def is_checked(self) -> bool:
        """A close or a trim relies on the earlier appends, as a condition does.

        A later cursor may rely on the room that a removal makes.
        """
        return (
            self.expected_offset_plus_one > 0
            or self._has_cursor_operation("expect")
            or self._has_cursor_operation("remove")
            or _CLOSE_TAG in self.changes
            or _TRIM_TAG in self.changes
        )

    def _has_cursor_operation(self, operation: str) -> bool:
        return bool(self.cursors) and any(operation in cursor for cursor in self.cursors.values())

    def write_fields(self, fields: list[bytes]) -> None:
        fields += (
            encode_bytes(self.name),
            encode_varint(self.expected_offset_plus_one),
            encode_varint(len(self.cursors)),
        )
        # An idempotency key is bound to these bytes, so the order must equal the Java client's.
        for name in sorted(self.cursors, key=lambda name: name.encode("utf-16-be")):
            cursor = self.cursors[name]
            flags = ("expect" in cursor) + 2 * ("set" in cursor) + 4 * ("remove" in cursor)
            values = INT64_PAIR.pack(cursor.get("expect", 0), cursor.get("set", 0))
            fields += (encode_string(name), bytes([flags]), values)
        fields.append(encode_varint(len(self.records)))
        for headers, data in self.records:
            fields += (encode_bytes(headers), encode_varint(len(data)), data)


class Transaction:
    """Appends, cursor operations and other changes that take effect together or not at all.

    One object commits at most once, and cannot be changed after its first `Client.commit`.

    Args:
        idempotency_key: Any later transaction with this sender and key returns this one's result.
        sender: Scopes the order and the key. The default is the first stream appended to.
        ordered: False exempts the transaction from its sender's order.
    """

    __slots__ = (
        "_content",
        "_first_cursor_stream",
        "_is_ordered",
        "_key",
        "_locations",
        "_parts",
        "_pending",
        "_sender",
        "_series",
    )

    def __init__(
        self, *, idempotency_key: str | None = None, sender: str | None = None, ordered: bool = True
    ) -> None:
        key = idempotency_key
        self._key = b"" if key is None else encode_name("idempotency key", key)
        self._sender = None if sender is None else encode_stream_name(sender)
        self._is_ordered = ordered
        self._first_cursor_stream = ""
        self._series: TransactionSeries | None = None
        self._parts: dict[str, _StreamPart] = {}
        self._locations: list[tuple[int, int]] = []
        self._content: EncodedTransaction | None = None
        # The latest submission, which only the commit pipeline interprets.
        self._pending: object = None

    @property
    def sender(self) -> str:
        """The stream that scopes the order and the key, or "" if the transaction is empty."""
        if self._content is not None:
            return self._content.sender
        if self._sender:
            return self._sender.decode()
        # The order of closes, metadata and trims must not change the key's scope.
        return self._first_cursor_stream or min(self._parts, default="")

    def append(
        self,
        stream: str,
        data: bytes | bytearray | memoryview | str,
        *,
        headers: Mapping[str, str] | None = None,
        expected_offset: int | None = None,
    ) -> Self:
        """Appends a record, which must get `expected_offset` if given. A `str` is sent as UTF-8."""
        if not isinstance(data, bytes):
            data = _convert_to_bytes(data)
        encoded_headers = (
            _encode_strings("header", headers, limits.MAX_RECORD_HEADER_BYTES) if headers else b""
        )
        check_limit("record size in bytes", len(data), limits.MAX_RECORD_DATA_BYTES)
        part = self._get_part(stream)
        record_index = len(part.records)
        if expected_offset is not None:
            check_range("expected_offset", expected_offset, 0, limits.MAX_INT64 - 1)
            # The wire format has one expected offset per stream: that of its first record.
            value_plus_one = expected_offset - record_index + 1
            if value_plus_one <= 0 or part.expected_offset_plus_one not in (0, value_plus_one):
                raise TandemError(
                    ErrorCode.INVALID_REQUEST,
                    f"expected offset {expected_offset} is impossible for record {record_index}"
                    f' of stream "{stream}" in this transaction',
                )
            part.expected_offset_plus_one = value_plus_one
        self._parts[stream] = part
        self._sender = self._sender or part.name
        self._locations.append((part.index, record_index))
        part.records.append((encoded_headers, data))
        return self

    def expect_cursor(self, stream: str, name: str, value: int) -> Self:
        """Requires that the cursor has `value`. A new cursor is 0."""
        return self._add_cursor_operation(stream, name, "expect", value)

    def set_cursor(self, stream: str, name: str, value: int) -> Self:
        return self._add_cursor_operation(stream, name, "set", value)

    def remove_cursor(self, stream: str, name: str) -> Self:
        """Removes the cursor, which then counts as 0 again. It may also be checked."""
        return self._add_cursor_operation(stream, name, "remove", 0)

    def close(self, stream: str) -> Self:
        """Closes the stream after this transaction's records.

        Later appends fail with STREAM_CLOSED, and follows end after the last record.
        """
        part = self._parts[stream] = self._get_part(stream)
        part.changes[_CLOSE_TAG] = b""
        return self

    def set_metadata(self, stream: str, metadata: Mapping[str, str]) -> Self:
        """Replaces all of the stream's metadata, which may have 4 KiB."""
        encoded = _encode_strings("metadata", metadata, limits.MAX_METADATA_BYTES)
        part = self._parts[stream] = self._get_part(stream)
        if _METADATA_TAG in part.changes:
            message = f'set_metadata is called twice for stream "{stream}"'
            raise TandemError(ErrorCode.INVALID_REQUEST, message)
        part.changes[_METADATA_TAG] = encoded
        return self

    def trim(self, stream: str, offset: int) -> Self:
        """Drops the records below `offset`, which must not include this transaction's own."""
        check_range("offset", offset, 0)
        part = self._parts[stream] = self._get_part(stream)
        earlier_offset = Reader(part.changes.get(_TRIM_TAG, b"\0")).read_varint()
        part.changes[_TRIM_TAG] = encode_varint(max(earlier_offset, offset))
        return self

    def _add_cursor_operation(self, stream: str, name: str, operation: str, value: int) -> Self:
        encode_name("cursor name", name)
        check_range("value", value, -limits.MAX_INT64 - 1)
        part = self._parts[stream] = self._get_part(stream)
        cursor = part.cursors.setdefault(name, {})
        if operation in cursor:
            message = f'{operation}_cursor is called twice for cursor "{name}" of stream "{stream}"'
            raise TandemError(ErrorCode.INVALID_REQUEST, message)
        if {"set", "remove"} <= {operation, *cursor}:
            message = f'cursor "{name}" of stream "{stream}" is both set and removed'
            raise TandemError(ErrorCode.INVALID_REQUEST, message)
        cursor[operation] = value
        self._first_cursor_stream = self._first_cursor_stream or stream
        return self

    def _get_part(self, stream: str) -> _StreamPart:
        """Returns the stream's part. The caller stores a new one once its arguments are valid."""
        if self._content is not None:
            raise RuntimeError("the transaction cannot be changed after Client.commit")
        return self._parts.get(stream) or _StreamPart(encode_stream_name(stream), len(self._parts))

    def _encode_content(self, compressor: Compressor | None = None) -> EncodedTransaction:
        """The first call decides, because all transmissions must have the same bytes."""
        if self._content is not None:
            return self._content
        parts = list(self._parts.values())
        if not parts:
            raise TandemError(
                ErrorCode.INVALID_REQUEST, "transaction has no append, cursor or other change"
            )
        sender = self._sender or self.sender.encode()
        payload_bytes = cursor_count = 0
        for part in parts:
            cursor_count += len(part.cursors)
            for headers, data in part.records:
                payload_bytes += len(headers) + len(data)
        check_limit("transaction size in bytes", payload_bytes, limits.MAX_TRANSACTION_BYTES)
        check_limit("stream count", len(parts), limits.MAX_TRANSACTION_STREAMS)
        check_limit("record count", len(self._locations), limits.MAX_TRANSACTION_RECORDS)
        check_limit("cursor count", cursor_count, limits.MAX_TRANSACTION_CURSORS)
        tagged_fields, saved_bytes = (
            _compress_records(parts, compressor) if compressor else (b"", 0)
        )
        fields = [encode_bytes(self._key), encode_bytes(sender), encode_varint(len(parts))]
        for part in parts:
            part.write_fields(fields)
        self._content = EncodedTransaction(
            b"".join(fields),
            tagged_fields + _encode_changes(parts),
            saved_bytes,
            sender.decode(),
            self._is_ordered,
            bool(self._key),
            self._series,
            [part.name for part in parts if part.name != sender and part.is_changed()],
            [part.name for part in parts if part.name != sender and part.is_checked()],
            len(parts),
            self._locations,
        )
        self._parts.clear()
        return self._content


class TransactionSeries:
    """Pipelined transactions of `sender`, none of which commits if an earlier one was given up.

    The series stops when one of its transactions ends with a retryable error or an unknown outcome:
    it timed out, expired, or did not fit in the submission buffer. The client then sends none of
    the later ones. A final failure, such as a deleted receiver, does not stop the series. Commit
    all its transactions through one client.
    """

    __slots__ = ("_is_stopped", "_sender")

    def __init__(self, sender: str) -> None:
        self._sender = sender
        self._is_stopped = False

    @property
    def is_stopped(self) -> bool:
        return self._is_stopped

    def create_transaction(self, *, idempotency_key: str | None = None) -> Transaction:
        """Starts a transaction of this series. Its position is that of its `commit` call."""
        transaction = Transaction(idempotency_key=idempotency_key, sender=self._sender)
        transaction._series = self
        return transaction


def _convert_to_bytes(data: bytearray | memoryview | str) -> bytes:
    try:
        return data.encode() if isinstance(data, str) else memoryview(data).tobytes()
    except TypeError:
        message = f"data has the type {type(data).__name__}; expected a str or a bytes-like object"
        raise TypeError(message) from None


def _compress_records(parts: list[_StreamPart], compressor: Compressor) -> tuple[bytes, int]:
    """Replaces data by frames. Returns the tagged field that lists those, and the saved bytes."""
    entries = []
    record_index = saved_bytes = 0
    for part in parts:
        for index, (headers, data) in enumerate(part.records):
            if frame := compressor.compress_data(data):
                part.records[index] = (headers, frame)
                entries.append(encode_varints(record_index, CODEC, len(data)))
                saved_bytes += len(data) - len(frame)
            record_index += 1
    if not entries:
        return b"", 0
    value = encode_varint(len(entries)) + b"".join(entries)
    return encode_tagged_field(COMMIT_COMPRESSED_RECORDS_TAG, value), saved_bytes


def _encode_changes(parts: list[_StreamPart]) -> bytes:
    """Returns the tagged field with the streams' changes, if there are any."""
    entries = [
        encode_varint(part.index)
        + encode_bytes(
            b"".join(encode_tagged_field(*field) for field in sorted(part.changes.items()))
        )
        for part in parts
        if part.changes
    ]
    if not entries:
        return b""
    return encode_tagged_field(
        COMMIT_STREAM_CHANGES_TAG, encode_varint(len(entries)) + b"".join(entries)
    )


def _encode_strings(kind: str, values: Mapping[str, str], max_bytes: int) -> bytes:
    for name, value in values.items():
        if not (isinstance(name, str) and isinstance(value, str)):
            raise TypeError(f"{kind} {name!r} is {value!r}; expected a str as name and as value")
    # The order of code points equals the order of UTF-8 bytes, which the protocol requires.
    encoded = b"".join(encode_string(name) + encode_string(values[name]) for name in sorted(values))
    check_limit(f"{kind} size in bytes", len(encoded), max_bytes)
    return encoded
