"""A protocol client that records every commit, follow and request in a History."""

import asyncio
import struct
import time
from dataclasses import dataclass

from .connection import Connection, Endpoint
from .history import (
    COMMITTED,
    DUPLICATE,
    FAILED,
    KEY_MISMATCH,
    Follow,
    History,
    Stat,
    StreamState,
    Submission,
    Trim,
)
from .wire import (
    CURSOR_NAME,
    START_KINDS,
    Decoder,
    FrameType,
    encode_bytes,
    encode_transaction,
    encode_var,
)

RECORD_CREDIT = 32
LISTING_LIMIT = 1000
MAX_CREDIT = 2**31 - 1
ABORTED, REFUSED, RESEND, EXPIRED = 3, 4, 5, 6
WHOLE_GATEWAY = -1
MAX_SUBMIT_LEAD_MICROS = 86_400_000_000
RETRYABLE_END_MESSAGES = ("has started a new timeline", "has been split")
"""Identify the only retryable ends of a follow that the audit's load and faults justify."""
FOLLOW_FRAME_TYPES = (
    FrameType.FOLLOW_OPENED,
    FrameType.RECORD,
    FrameType.FOLLOW_ENDED,
    FrameType.FOLLOW_CLOSED,
)


@dataclass
class PendingCommit:
    submission: Submission
    body: bytes
    finished: asyncio.Event
    submit_micros: int = 0
    charged_bytes: int = 0
    """Positive while a transmission is unanswered on this connection."""
    resend_time: float = 0.0


@dataclass
class OpenFollow:
    follow: Follow
    next_offset: int | None = None
    record_count: int = 0


class Client(Connection):
    """It never retries an aborted sequence, so each sequence has its own outcome in the history."""

    def __init__(self, endpoint: Endpoint, history: History) -> None:
        super().__init__(endpoint)
        self.pending: dict[int, PendingCommit] = {}
        self.follows: dict[int, OpenFollow] = {}
        self.record_credit = RECORD_CREDIT
        self.obeys_commit_window = True
        self.record_received = asyncio.Event()
        self._history = history
        self._sequence = 0
        self._submit_micros = 0
        self._seen_timestamp = 0

    def submit(self, submission: Submission) -> asyncio.Event:
        """Returns an event that is set once `submission` has its result."""
        self._sequence += 1
        self._history.add_submission(submission, self.identity[:8].hex())
        submission.transaction_id = f"{self.client_id}-{self._sequence}"
        submission.seen_timestamp = self._seen_timestamp
        commit = PendingCommit(submission, encode_transaction(submission), asyncio.Event())
        self.pending[self._sequence] = commit
        self._send_commits()
        return commit.finished

    def _send_commits(self) -> None:
        if not self.is_connected():
            return
        now = time.monotonic()
        charged_bytes = sum(commit.charged_bytes for commit in self.pending.values())
        watermark = next(iter(self.pending), 0)
        last_sequences: dict[str, int] = {}
        for sequence, commit in self.pending.items():
            previous = last_sequences.get(commit.submission.sender, sequence)
            last_sequences[commit.submission.sender] = sequence
            if commit.charged_bytes or commit.resend_time > now:
                continue
            if self.obeys_commit_window and charged_bytes >= self.commit_window_bytes:
                return
            if commit.submit_micros == 0:
                self._submit_micros = max(self._submit_micros, self.get_cluster_micros())
                commit.submit_micros = self._submit_micros
            body = encode_var(sequence, sequence - previous, sequence - watermark)
            body += struct.pack(">qq", commit.submit_micros, self._seen_timestamp) + commit.body
            commit.charged_bytes = len(body) + 512
            charged_bytes += commit.charged_bytes
            previous_id = "" if previous == sequence else f"{self.client_id}-{previous}"
            commit.submission.transmissions.append((now, self.address, previous_id))
            self.send(FrameType.COMMIT, body)

    def _handle_result(self, body: Decoder) -> None:
        sequence, status = body.read_var(), body.read_u8()
        commit = self.pending.get(sequence)
        if commit is None or commit.charged_bytes == 0:
            raise ValueError(f"{self.address} sent a result for sequence {sequence}, not in flight")
        commit.charged_bytes = 0
        submission = commit.submission
        is_only_transmission = len(submission.transmissions) == 1
        error = body.read_error() if status in (ABORTED, REFUSED) else None
        is_node_refusing = error and (error.name, error.actual_value) == (
            "UNAVAILABLE",
            WHOLE_GATEWAY,
        )
        if status == REFUSED and is_node_refusing and self.obeys_goaway:
            self.reconnect()
        is_far_ahead = self._submit_micros > self.get_cluster_micros() + MAX_SUBMIT_LEAD_MICROS
        if status == EXPIRED and is_far_ahead:
            self._submit_micros = 0
        if status < ABORTED:
            submission.status = (COMMITTED, DUPLICATE, KEY_MISMATCH)[status]
            submission.timestamp = body.read_i64()
            self._seen_timestamp = max(self._seen_timestamp, submission.timestamp)
            offsets = [body.read_var() for _ in range(body.read_var())]
            if submission.status == KEY_MISMATCH and len(offsets) == len(submission.streams):
                # One offset per append. Keys of data formats up to 4 have one per stream.
                submission.offsets += offsets
            else:
                for stream, offset in zip(dict.fromkeys(submission.streams), offsets, strict=False):
                    submission.offsets += range(offset, offset + submission.streams.count(stream))
        elif error and (status == ABORTED or is_only_transmission):
            submission.status = FAILED
            submission.error, submission.actual_value = error.name, error.actual_value
        elif status in (REFUSED, RESEND):
            commit.resend_time = time.monotonic() + 0.05
            return
        elif is_only_transmission:
            submission.status, submission.error = FAILED, "EXPIRED"
        submission.result_time = time.monotonic()
        del self.pending[sequence]
        commit.finished.set()

    def open_follow(self, follow: Follow) -> int:
        follow_id = self._history.add_follow(follow)
        self.follows[follow_id] = OpenFollow(follow)
        self._send_follow(follow_id)
        return follow_id

    def close_follow(self, follow_id: int) -> None:
        self.follows.pop(follow_id, None)
        self.send(FrameType.FOLLOW_CLOSE, encode_var(follow_id))

    def _send_follow(self, follow_id: int) -> None:
        state = self.follows[follow_id]
        follow = state.follow
        if state.next_offset is None:
            start = bytes([0, START_KINDS.index(follow.start_kind)])
            start += encode_var(follow.start_value)
        else:
            follow.resume_count += 1
            start = b"\2\0" + encode_var(state.next_offset)
        credit = self.record_credit
        if follow.record_limit is not None:
            credit = max(0, follow.record_limit - state.record_count)
        start += encode_bytes(CURSOR_NAME if start[1] == START_KINDS.index("cursor") else "")
        body = encode_var(follow_id) + encode_bytes(follow.stream) + start
        self.send(FrameType.FOLLOW_OPEN, body + encode_var(credit, MAX_CREDIT))

    def _handle_follow_frame(self, frame_type: int, body: Decoder) -> None:
        follow_id = body.read_var()
        state = self.follows.get(follow_id)
        if state is None:
            return
        if frame_type == FrameType.FOLLOW_ENDED:
            error = body.read_error()
            is_justified = any(text in error.message for text in RETRYABLE_END_MESSAGES)
            if error.name == "UNAVAILABLE" and is_justified:
                self.send(FrameType.FOLLOW_CLOSE, encode_var(follow_id))
            else:
                state.follow.end_error = error.name
                self.close_follow(follow_id)
        elif frame_type == FrameType.FOLLOW_CLOSED:
            self._send_follow(follow_id)
        elif frame_type == FrameType.FOLLOW_OPENED:
            if state.next_offset is None:
                state.next_offset = state.follow.start_offset = body.read_var()
                state.follow.opened_time = time.monotonic()
        else:
            offset, timestamp = body.read_var(), body.read_i64()
            transaction_id = f"{body.read_raw(8).hex()}-{body.read_var()}"
            fields = (offset, timestamp, transaction_id, body.read_string())
            body.read_bytes()
            self._history.add_delivery(follow_id, time.monotonic(), fields, body.read_bytes())
            self._seen_timestamp = max(self._seen_timestamp, timestamp)
            state.next_offset = offset + 1
            state.record_count += 1
            self.record_received.set()
            if state.follow.record_limit is None and state.record_count % 8 == 0:
                self.send(FrameType.FOLLOW_CREDIT, encode_var(follow_id, 8, MAX_CREDIT))

    def on_connected(self) -> None:
        for sequence, commit in self.pending.items():
            commit.charged_bytes = 0
            if not commit.submission.transmissions:
                commit.submission.transaction_id = f"{self.client_id}-{sequence}"
        for follow_id in self.follows:
            self._send_follow(follow_id)
        self.on_tick()

    def on_tick(self) -> None:
        if self.follows:
            self.send(FrameType.DELIVERY_CREDIT, encode_var(MAX_CREDIT))
        self._send_commits()

    def on_frame(self, frame_type: int, body: Decoder) -> None:
        if frame_type == FrameType.COMMIT_RESULT:
            self._handle_result(body)
        elif frame_type == FrameType.TIMESTAMP:
            self._seen_timestamp = max(self._seen_timestamp, body.read_i64())
        elif frame_type in FOLLOW_FRAME_TYPES:
            self._handle_follow_frame(frame_type, body)

    async def stat_streams(self, streams: list[str], is_snapshot: bool) -> Stat:
        start_time = time.monotonic()
        body = bytes([is_snapshot]) + encode_var(len(streams))
        body += b"".join(map(encode_bytes, streams))
        response = await self.send_request(FrameType.STAT, body)
        timestamp = response.read_i64()
        response.read_var()
        states = [response.read_state(stream) for stream in streams]
        stat = Stat(start_time, time.monotonic(), timestamp if is_snapshot else None, states)
        self._history.stats.append(stat)
        return stat

    async def list_streams(self, prefix: str) -> None:
        start_time = time.monotonic()
        body = encode_bytes(prefix) + encode_bytes("") + encode_var(LISTING_LIMIT)
        response = await self.send_request(FrameType.LIST_STREAMS, body)
        timestamp, _history_digest = response.read_i64(), response.read_i64()
        states = [
            StreamState(response.read_string(), response.read_var(), response.read_var(), 0)
            for _ in range(response.read_var())
        ]
        self._history.listings.append(Stat(start_time, time.monotonic(), timestamp, states))

    async def trim_stream(self, stream: str, offset: int) -> None:
        trim = Trim(stream, offset, time.monotonic())
        self._history.trims.append(trim)
        body = encode_bytes(stream) + encode_var(offset) + struct.pack(">q", self._seen_timestamp)
        await self.send_request(FrameType.TRIM, body)
        trim.end_time = time.monotonic()

    async def delete_stream(self, stream: str) -> None:
        body = encode_bytes(stream) + struct.pack(">q", self._seen_timestamp)
        await self.send_request(FrameType.DELETE, body)
