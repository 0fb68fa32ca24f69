"""Compares what was submitted, acknowledged, delivered and stored, for every record."""

import random
import struct
import zlib
from array import array
from collections.abc import Mapping

from tandemlog import CommitResult, Record, StreamState, Transaction

RECEIPT_BYTES = 64
RESULT_BYTES = 2048

# Exchange n has record 2n (the receipt) and record 2n + 1 (the result).
_RECORD_INDEX = struct.Struct(">Q")
_MISSING = -1


class ExchangeChecker:
    def __init__(self, streams: list[str], seed: int) -> None:
        self.violations: list[str] = []
        self.acknowledged_count = 0
        self.delivered_count = 0
        self._random = random.Random(seed)
        self._next_offsets = dict.fromkeys(streams, 0)
        self._streams: list[str] = []
        self._checksums = array("L")
        self._acknowledged_offsets = array("q")
        self._acknowledged_timestamps = array("q")
        self._delivered_offsets = array("q")
        self._delivered_timestamps = array("q")

    @property
    def exchange_count(self) -> int:
        return len(self._streams) // 2

    def is_drained(self) -> bool:
        count = self.exchange_count
        return self.acknowledged_count == count and self.delivered_count >= 2 * count

    def create_exchange(self, sender: str, receiver: str) -> Transaction:
        transaction = Transaction()
        for stream, size in ((sender, RECEIPT_BYTES), (receiver, RESULT_BYTES)):
            data = _RECORD_INDEX.pack(len(self._streams))
            data += self._random.randbytes(size - len(data))
            transaction.append(stream, data)
            self._streams.append(stream)
            self._checksums.append(zlib.crc32(data))
            self._acknowledged_offsets.append(_MISSING)
            self._acknowledged_timestamps.append(_MISSING)
            self._delivered_offsets.append(_MISSING)
            self._delivered_timestamps.append(_MISSING)
        return transaction

    def on_acknowledged(self, exchange_index: int, result: CommitResult) -> None:
        self.acknowledged_count += 1
        for index, offset in enumerate(result.offsets, 2 * exchange_index):
            self._acknowledged_offsets[index] = offset
            self._acknowledged_timestamps[index] = result.timestamp

    def on_delivered(self, record: Record) -> int:
        """Returns the record's index."""
        index = self._check_content(record)
        if record.offset != self._next_offsets[record.stream]:
            self.violations.append(f"{record}: expected offset {self._next_offsets[record.stream]}")
        if self._delivered_offsets[index] != _MISSING:
            self.violations.append(f"{record}: duplicate of record {index}")
        self._next_offsets[record.stream] = record.offset + 1
        self._delivered_offsets[index] = record.offset
        self._delivered_timestamps[index] = record.timestamp
        self.delivered_count += 1
        return index

    def check_stored_record(self, record: Record) -> None:
        if record.offset != self._acknowledged_offsets[self._check_content(record)]:
            self.violations.append(f"{record}: stored at an offset that was not acknowledged")

    def check_history(self, states: Mapping[str, StreamState], stored_count: int) -> None:
        if stored_count != len(self._streams):
            self.violations.append(f"{stored_count} records stored, expected {len(self._streams)}")
        for stream, state in states.items():
            if state.next_offset != self._next_offsets[stream]:
                self.violations.append(f"{stream}: its follow did not end at {state.next_offset}")
        last_receipt_offsets: dict[str, int] = {}
        for index, stream in enumerate(self._streams):
            acknowledged = self._acknowledged_offsets[index], self._acknowledged_timestamps[index]
            delivered = self._delivered_offsets[index], self._delivered_timestamps[index]
            if acknowledged != delivered or _MISSING in acknowledged:
                self.violations.append(f"record {index}: {acknowledged=}, {delivered=}")
            elif index % 2 == 0:
                if acknowledged[0] <= last_receipt_offsets.get(stream, -1):
                    self.violations.append(f"record {index} overtook an earlier one of {stream}")
                last_receipt_offsets[stream] = acknowledged[0]

    def _check_content(self, record: Record) -> int:
        index: int = _RECORD_INDEX.unpack_from(record.data)[0]
        expected = self._streams[index], self._streams[index & ~1], self._checksums[index]
        if (record.stream, record.sender, zlib.crc32(record.data)) != expected:
            self.violations.append(f"{record}: differs from submitted record {index}")
        return index
