"""The HISTORY of a position OFFSET@HISTORY, in the format of the Java client and HTTP."""

import re
from typing import NamedTuple

from ._limits import MAX_INT64
from ._wire import (
    DECODE_ERRORS,
    INT32,
    INT64,
    MalformedFrameError,
    Reader,
    encode_bytes,
    encode_varint,
)

_HEXADECIMAL_BYTES = re.compile("([0-9a-fA-F]{2})+")
# The encodings of release 0.2.0 have a cluster id, and then only a branch of these lengths.
_UNSTAMPED_BRANCH_LENGTHS = (1, 9)
_MAX_BRANCH_BYTES = 64
_MAX_ORDINAL = 2**31 - 1
UNKNOWN_TIMESTAMP = -1


class History(NamedTuple):
    """A cluster, a branch of a stream's history, and the stamp of the record before an offset.

    `ordinal` is that record's number, from 1, among the stream's records with `timestamp`, or 0
    if it is unknown. Only nodes decode `branch`.
    """

    cluster_id: int
    branch: bytes
    end_offset: int = 0
    timestamp: int = UNKNOWN_TIMESTAMP
    ordinal: int = 0
    checksum: int = 0

    def encode(self) -> bytes:
        return (
            INT64.pack(self.cluster_id)
            + encode_bytes(self.branch)
            + encode_varint(self.end_offset)
            + INT64.pack(self.timestamp)
            + encode_varint(self.ordinal)
            + INT32.pack(self.checksum)
        )


def read_history(reader: Reader) -> History:
    history = History(
        reader.read_int64(),
        reader.read_bytes(),
        reader.read_varint(),
        reader.read_int64(),
        reader.read_varint(),
        reader.read_int32(),
    )
    if (
        len(history.branch) > _MAX_BRANCH_BYTES
        or not 0 <= history.end_offset <= MAX_INT64
        or not 0 <= history.ordinal <= _MAX_ORDINAL
        or (history.timestamp < 0 and history[-3:] != (UNKNOWN_TIMESTAMP, 0, 0))
    ):
        raise MalformedFrameError(f"invalid {history}")
    return history


def parse_history(text: str) -> History:
    error = ValueError(
        f"history is {text!r}; expected all the hexadecimal digits that a follow reported"
    )
    if not _HEXADECIMAL_BYTES.fullmatch(text):
        raise error
    reader = Reader(bytes.fromhex(text))
    if len(reader.data) - INT64.size in _UNSTAMPED_BRANCH_LENGTHS:
        # The branch gets the format number 0.
        return History(reader.read_int64(), b"\0" + reader.data[INT64.size :])
    try:
        history = read_history(reader)
    except DECODE_ERRORS as cause:
        raise error from cause
    if reader.index != len(reader.data):
        raise error
    return history
