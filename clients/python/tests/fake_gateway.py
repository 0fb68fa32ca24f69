"""Gateways on loopback with the protocol's credit rules, whose commits a test answers itself."""

from __future__ import annotations

import asyncio
import hashlib
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from tandemlog import ErrorCode, Position, StreamState
from tandemlog import _wire as wire
from tandemlog._commits import COMMITTED
from tandemlog._history import History, read_history
from tandemlog._wire import INT64, Reader, encode_bytes, encode_string, encode_varints
from tandemlog.values import StartKind


async def wait_until(condition: Callable[[], object], timeout: float = 30) -> None:
    async with asyncio.timeout(timeout):
        while not condition():
            await asyncio.sleep(0.002)


def encode_error(code: ErrorCode, actual_value: int = 0, condition: str = "") -> bytes:
    strings = encode_string(code.name.lower()) + encode_string("") + encode_string(condition)
    return encode_varints(code) + strings + INT64.pack(actual_value)


def encode_state(state: StreamState) -> bytes:
    cursors = (encode_string(name) + INT64.pack(value) for name, value in state.cursors.items())
    return encode_varints(*state[:3], len(state.cursors)) + b"".join(cursors)


def encode_addresses(addresses: list[str]) -> bytes:
    return encode_varints(len(addresses)) + b"".join(map(encode_string, addresses))


class ReceivedCommit:
    """A COMMIT frame. `text` is the data of its first stream's first record."""

    def __init__(self, gateway: FakeGateway, reader: Reader) -> None:
        self.gateway = gateway
        self.sequence = reader.read_varint()
        previous_distance = reader.read_varint()
        self.previous = self.sequence - previous_distance if previous_distance else 0
        self.watermark = self.sequence - reader.read_varint()
        self.submit_micros, self.seen_timestamp = reader.read_int64(), reader.read_int64()
        self.key, self.sender = reader.read_string(), reader.read_string()
        _stream_count, _name = reader.read_varint(), reader.read_string()
        _expected_offset, _cursor_count, _record_count = (reader.read_varint() for _ in range(3))
        _headers, self.text = reader.read_bytes(), reader.read_string()
        self.trailer = bytes(reader.data[reader.index :])
        self.pending_millis, self.repeat_millis = (
            reader.read_varint() if self.key and reader.index < len(reader.data) else 0
            for _ in range(2)
        )

    def answer(self, status: int, fields: bytes = b"") -> None:
        self.gateway.send_frame(wire.COMMIT_RESULT, encode_varints(self.sequence, status) + fields)

    def answer_offset(self, offset: int = 0, status: int = COMMITTED) -> None:
        self.answer(status, INT64.pack(1000 + offset) + encode_varints(1, offset))


@dataclass(eq=False)
class FakeFollow:
    follow_id: int
    stream: str
    offset: int
    record_credit: int
    byte_credit: int
    is_resumed: bool = False
    flags: int = 0
    history: History | None = None
    is_caught_up: bool = False
    is_ended: bool = False


class FakeCluster:
    def __init__(self) -> None:
        self.are_new_gateways_silent = False
        self.is_token_at_limit = False
        self.token_refusal_count = 0
        self.addresses: list[str] = []
        self.gateways: list[FakeGateway] = []
        self.commits: asyncio.Queue[ReceivedCommit] = asyncio.Queue()
        self.on_commit: Callable[[ReceivedCommit], None] = self.commits.put_nowait
        self.finished_reports: list[tuple[int, list[int]]] = []
        self.streams: dict[str, list[bytes]] = defaultdict(list)
        self.first_offsets: dict[str, int] = defaultdict(int)
        self.cursors: dict[str, dict[str, int]] = defaultdict(dict)
        # The gateway and request id of each request other than STAT, which a test answers.
        self.requests: asyncio.Queue[tuple[FakeGateway, int]] = asyncio.Queue()
        self.last_request_body = b""
        self.cluster_id = 77
        self.incarnation_id = 0
        self.branch = b"branch"
        self.records_per_timestamp = 1
        self.credential = ""
        self.client_id_salt = b""
        self.commit_window_bytes = 8 << 20
        self.clock_offset_micros = 0
        self.hello_count = 0
        self.credit_frame_count = 0
        self.sent_record_count = 0
        self._servers: list[asyncio.Server] = []

    @property
    def gateway(self) -> FakeGateway:
        return self.gateways[-1]

    async def add_node(self) -> None:
        loop = asyncio.get_running_loop()
        server = await loop.create_server(lambda: FakeGateway(self), "127.0.0.1", 0)
        self._servers.append(server)
        self.addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for gateway in self.gateways:
            gateway.transport.abort()

    async def take_commits(self, count: int) -> list[ReceivedCommit]:
        async with asyncio.timeout(30):
            return [await self.commits.get() for _ in range(count)]

    def get_micros(self) -> int:
        return time.time_ns() // 1000 + self.clock_offset_micros

    def get_history(self, end_offset: int) -> History:
        index, preceding_count = divmod(end_offset - 1, self.records_per_timestamp)
        return History(
            self.cluster_id, self.branch, end_offset, 2000 + index, preceding_count + 1, -end_offset
        )

    def get_state(self, stream: str) -> StreamState:
        return StreamState(
            self.first_offsets[stream], len(self.streams[stream]), False, self.cursors[stream]
        )

    def append_records(self, stream: str, count: int, data_bytes: int = 8) -> None:
        self.streams[stream] += [bytes(data_bytes)] * count
        for gateway in self.gateways:
            gateway.deliver_records()


class FakeGateway(asyncio.Protocol):
    def __init__(self, cluster: FakeCluster) -> None:
        self.cluster = cluster
        self.follows: dict[int, FakeFollow] = {}
        self.is_silent = cluster.are_new_gateways_silent
        self.is_refusing_follows = False
        self._credit_bytes = 0
        self._splitter = wire.FrameSplitter()

    def connection_made(self, transport) -> None:
        self.transport = transport
        self.cluster.gateways.append(self)

    def connection_lost(self, exc) -> None:
        self.cluster.gateways.remove(self)

    def data_received(self, data: bytes) -> None:
        if not self.is_silent:
            for frame_type, body in self._splitter.split_chunk(data):
                self._on_frame(frame_type, Reader(body))
            self.deliver_records()

    def send_frame(self, frame_type: int, body: bytes) -> None:
        if not self.transport.is_closing() and not self.is_silent:
            self.transport.write(wire.FRAME_HEADER.pack(1 + len(body), frame_type) + body)

    def find_follow(self, stream: str) -> FakeFollow | None:
        return next((follow for follow in self.follows.values() if follow.stream == stream), None)

    def end_follow(self, follow: FakeFollow, code: ErrorCode, actual_value: int = 0) -> None:
        follow.is_ended = True
        body = encode_varints(follow.follow_id) + encode_error(code, actual_value)
        self.send_frame(wire.FOLLOW_ENDED, body)

    def deliver_records(self) -> None:
        """Sends one record per follow in turn."""
        follows = list(self.follows.values())
        while follows:
            follows = [follow for follow in follows if self._deliver_record(follow)]

    def _deliver_record(self, follow: FakeFollow) -> bool:
        records = self.cluster.streams[follow.stream]
        if follow.is_ended:
            return False
        if follow.offset >= len(records):
            if not follow.is_caught_up:
                follow.is_caught_up = True
                self.send_frame(wire.FOLLOW_CAUGHT_UP, encode_varints(follow.follow_id))
            return False
        if min(follow.record_credit, follow.byte_credit, self._credit_bytes) <= 0:
            return False
        body = encode_varints(follow.follow_id, follow.offset) + wire.INT64_PAIR.pack(
            self.cluster.get_history(follow.offset + 1).timestamp, 1
        )
        body += b"\x01" + encode_string("sender") + b"\x00" + encode_bytes(records[follow.offset])
        body += wire.INT32.pack(self.cluster.get_history(follow.offset + 1).checksum)
        self.send_frame(wire.RECORD, body)
        follow.offset += 1
        follow.record_credit -= 1
        follow.byte_credit -= len(body)
        self._credit_bytes -= len(body)
        self.cluster.sent_record_count += 1
        return True

    def _on_frame(self, frame_type: int, reader: Reader) -> None:
        cluster = self.cluster
        match frame_type:
            case wire.HELLO:
                self._on_hello(reader)
            case wire.PING:
                self.send_frame(wire.PONG, INT64.pack(cluster.get_micros()))
            case wire.COMMIT:
                cluster.on_commit(ReceivedCommit(self, reader))
            case wire.FINISHED:
                bound, _submit_micros = reader.read_varint(), reader.read_int64()
                cluster.finished_reports.append((bound, reader.read_varints()))
            case wire.FOLLOW_OPEN:
                self._on_follow_open(reader)
            case wire.FOLLOW_CREDIT:
                cluster.credit_frame_count += 1
                follow = self.follows[reader.read_varint()]
                follow.record_credit += reader.read_varint()
                follow.byte_credit += reader.read_varint()
            case wire.FOLLOW_CLOSE:
                follow = self.follows.pop(reader.read_varint())
                self.send_frame(wire.FOLLOW_CLOSED, encode_varints(follow.follow_id))
            case wire.DELIVERY_CREDIT:
                cluster.credit_frame_count += 1
                self._credit_bytes += reader.read_varint()
            case wire.TRIM | wire.DELETE | wire.LIST_STREAMS | wire.ADMIN:
                cluster.requests.put_nowait((self, reader.read_varint()))
                cluster.last_request_body = reader.data[reader.index :]
            case wire.STAT:
                request_id, is_snapshot = reader.read_varint(), reader.read_byte()
                states = [cluster.get_state(stream) for stream in reader.read_strings()]
                body = encode_varints(request_id, 0) + INT64.pack(5000)
                body += encode_varints(len(states))
                body += b"".join(map(encode_state, states))
                body += encode_bytes(cluster.branch) * len(states) * is_snapshot
                self.send_frame(wire.RESPONSE, body)

    def _on_hello(self, reader: Reader) -> None:
        reader.index = 16
        cluster = self.cluster
        cluster.hello_count += 1
        if reader.read_string() != cluster.credential:
            self.send_frame(wire.CONNECTION_ERROR, encode_error(ErrorCode.UNAUTHENTICATED))
            return
        body = encode_varints(wire.VERSION, 0) + INT64.pack(cluster.cluster_id) + encode_varints(1)
        body += INT64.pack(cluster.get_micros()) + encode_varints(cluster.commit_window_bytes)
        body += encode_addresses(cluster.addresses)
        body += hashlib.sha256(cluster.client_id_salt + reader.read_bytes()).digest()[:8]
        body += INT64.pack(cluster.incarnation_id)
        self.send_frame(wire.WELCOME, body)

    def _on_follow_open(self, reader: Reader) -> None:
        follow_id, stream, flags = reader.read_varint(), reader.read_string(), reader.read_byte()
        start = Position(StartKind(reader.read_byte()), reader.read_varint(), reader.read_string())
        state = self.cluster.get_state(stream)
        offset = state.resolve_start(start)
        assert follow_id not in self.follows
        follow = FakeFollow(follow_id, stream, offset, reader.read_varint(), reader.read_varint())
        follow.is_resumed = bool(flags & 2)
        follow.flags = flags
        if encoded_history := reader.read_tagged_fields().get(1):
            follow.history = read_history(Reader(encoded_history))
        self.follows[follow_id] = follow
        if self.cluster.is_token_at_limit:
            self.end_follow(
                follow, ErrorCode.OVERLOADED if flags & 64 else ErrorCode.LIMIT_EXCEEDED
            )
            self.cluster.token_refusal_count += 1
        elif self.is_refusing_follows:
            self.end_follow(follow, ErrorCode.OVERLOADED)
        elif offset < state.first_offset:
            self.end_follow(follow, ErrorCode.OFFSET_TRIMMED, state.first_offset)
        else:
            history = self.cluster.get_history(offset)
            if offset > state.next_offset:
                history = History(history.cluster_id, history.branch)
            body = encode_varints(follow_id, offset) + INT64.pack(history.timestamp)
            body += encode_varints(history.ordinal) + wire.INT32.pack(history.checksum)
            body += history.encode()
            self.send_frame(wire.FOLLOW_OPENED, body)
