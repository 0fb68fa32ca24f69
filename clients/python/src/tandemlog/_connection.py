"""Keeps one connection to some node: handshake, liveness, failover and output batching."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
import ssl
from collections.abc import Iterable
from typing import Protocol, cast

from . import _wire as wire
from ._addresses import GatewayAddresses, HostResolver, parse_address
from ._clock import ClusterClock, get_backoff_seconds
from ._moves import GatewayMoves
from ._ownership import FORK_MESSAGE, Ownership
from ._silence import TICKS_PER_TIMEOUT, SilenceDetector
from ._wire import MalformedFrameError, Reader
from .errors import ErrorCode, TandemError
from .settings import Settings
from .values import Statistics

_LOGGER = logging.getLogger("tandemlog")

_KEEPALIVE_SECONDS = 5
_STABLE_SECONDS = 5
_CLOSE_TIMEOUT_SECONDS = 1
_FAILURES_WITHOUT_BACKOFF = 2
_ACCEPTS_MOVE_FEATURE = 1
_ACCEPTS_ADDRESSES_FEATURE = 2
_ACCEPTS_ZSTD_FEATURE = 4
_MAX_BATCH_BYTES = 256 << 10


def _is_tls_failure(error: Exception) -> bool:
    """A connection that merely ends during the handshake is no failure of TLS itself."""
    return isinstance(error, ssl.SSLError) and not isinstance(
        error, ssl.SSLEOFError | ssl.SSLZeroReturnError | ssl.SSLSyscallError
    )


class ConnectionListener(Protocol):
    def on_connected(self, commit_window_bytes: int) -> None: ...

    def on_disconnected(self) -> None: ...

    def has_unanswered_requests(self) -> bool: ...

    def has_unresolved_commits(self) -> bool:
        """Returns whether a transaction was sent, and may have committed or may still commit."""

    def on_frame(self, frame_type: int, reader: Reader) -> None: ...

    def on_partial_record(self, follow_id: int) -> None: ...

    def on_flush(self) -> None:
        """Adds pending frames to the batch that is about to be written."""

    def on_rejected(self, error: TandemError) -> None:
        """The credential is revoked, every server refused for good, or the process is a fork.

        It also reports a client id that changed with commits unresolved.
        """

    def on_reconnect_refused(self, error: TandemError) -> None:
        """A node refuses a reconnect for good, and no other accepts it. Attempts go on."""


class GatewayConnection:
    def __init__(
        self, servers: str | Iterable[str], settings: Settings, listener: ConnectionListener
    ) -> None:
        self.loop = asyncio.get_running_loop()
        self.ownership = Ownership(self.loop)
        self.clock = ClusterClock()
        self.statistics = Statistics()
        # The highest commit timestamp that the client has seen.
        self.seen_timestamp = 0
        # Whether a node of an initialized cluster has completed the handshake.
        self.is_ready = False
        self._addresses = GatewayAddresses(servers, settings.pin_gateway)
        self.last_error = TandemError(
            ErrorCode.UNAVAILABLE, f"no answer from {', '.join(self._addresses.seeds)} yet"
        )
        self._listener = listener
        self._resolver = HostResolver()
        self._settings = settings
        for address in self._addresses.seeds:
            settings.check_host(parse_address(address)[0])
        self._tls_context = settings.create_tls_context()
        self._identity = secrets.token_bytes(16)
        self._client_id = 0
        self._tick_seconds = settings.silence_timeout / TICKS_PER_TIMEOUT
        self._attempt: _Attempt | None = None
        self._output = bytearray()
        self.cluster_id = 0
        self._incarnation_id = 0
        self._moves = GatewayMoves(self.loop.time, settings.placement_key is not None)
        self._failure_count = 0
        self._timeout_count = 0
        self._is_flush_deferred = False
        self._is_closed = False
        self._connect()
        self.loop.call_later(self._tick_seconds, self._on_tick)

    def get_address(self) -> str | None:
        return self._attempt.address if self._attempt and self.is_ready else None

    def is_writable(self) -> bool:
        """Returns whether bulk senders may add frames. `on_flush` follows when they may again."""
        if len(self._output) >= _MAX_BATCH_BYTES:
            self.defer_flush()
            return False
        return self.is_ready and self._attempt is not None and not self._attempt.is_write_paused

    def send_frame(self, frame_type: int, fields: bytes, payload: bytes = b"") -> None:
        """Queues a frame whose body is `fields` and then `payload`."""
        output = self._output
        if not output:
            self.defer_flush()
        output += wire.FRAME_HEADER.pack(1 + len(fields) + len(payload), frame_type)
        output += fields
        output += payload

    def send_ping(self) -> None:
        self.clock.on_request_sent()
        self.send_frame(wire.PING, b"")

    def defer_flush(self) -> None:
        if not self._is_flush_deferred:
            self._is_flush_deferred = True
            self.loop.call_soon(self._flush_output)

    def leave_gateway(self, reason: str) -> None:
        """Moves to another node, if one is known."""
        if self._attempt and len(self._addresses.known) > 1:
            self._fail_attempt(ErrorCode.UNAVAILABLE, reason)

    def leave_cut_off_gateway(self, reason: str) -> None:
        """Leaves a node that refuses all writes.

        The only address may be a proxy, which can choose another node.
        """
        if (
            self._attempt
            and not self._listener.has_unanswered_requests()
            and self.loop.time() - self._attempt.start_time > self._settings.silence_timeout
        ):
            self._fail_attempt(ErrorCode.UNAVAILABLE, reason)
        else:
            self.leave_gateway(reason)

    def leave_full_gateway(self, reason: str, target: str | None) -> None:
        """Leaves a gateway that has no room for the client's follows, for `target` or any node."""
        # The balancer, or the placement key, would send the client back.
        self._moves.suspend_moves()
        if target is None or self._settings.pin_gateway:
            self.leave_gateway(reason)
        else:
            self._detach_attempt()
            self._connect(target)

    def list_addresses(self) -> list[str]:
        return sorted(self._addresses.known)

    def get_address_count(self) -> int:
        return len(self._addresses.known)

    def close(self) -> asyncio.Future[None] | None:
        """Writes the queued frames and closes for good. The result completes with the close."""
        self._is_closed = True
        self._resolver.close()
        attempt = self._attempt
        if attempt is None or attempt.transport is None or not self.is_ready:
            self._detach_attempt()
            return None
        self._attempt = None
        self.is_ready = False
        attempt.transport.write(bytes(self._output))
        attempt.transport.close()
        self.loop.call_later(_CLOSE_TIMEOUT_SECONDS, attempt.abort)
        return attempt.closed

    def _close_if_forked(self) -> None:
        """Ends the work that a child process has inherited, if it runs the inherited loop."""
        if self.ownership.is_forked:
            self._listener.on_rejected(TandemError(ErrorCode.CLIENT_CLOSED, FORK_MESSAGE))

    def _flush_output(self) -> None:
        self._is_flush_deferred = False
        self._close_if_forked()
        if self.is_ready:
            self._listener.on_flush()
        if self._output and self._attempt and self._attempt.transport:
            output, self._output = self._output, bytearray()
            self._attempt.transport.write(output)

    def _connect(self, address: str | None = None) -> None:
        if not self._is_closed:
            address = address or self._addresses.choose_address()
            silence = SilenceDetector(self._tick_seconds, len(self._addresses.known))
            attempt = self._attempt = _Attempt(self, address, silence)
            attempt.connect_task = self.loop.create_task(self._open_transport(attempt))

    async def _open_transport(self, attempt: _Attempt) -> None:
        try:
            host, port = parse_address(attempt.address)
            self._settings.check_host(host)
            # The CA file may have been rotated. While it is unreadable, its last content applies.
            with contextlib.suppress(OSError):
                self._tls_context = self._settings.create_tls_context()
            await self._connect_to_host(attempt, host, port)
        except (OSError, ValueError) as error:
            if attempt is self._attempt:
                is_refusal = _is_tls_failure(error)
                code = ErrorCode.UNAUTHENTICATED if is_refusal else ErrorCode.UNAVAILABLE
                self._fail_attempt(code, str(error) or type(error).__name__)

    async def _connect_to_host(self, attempt: _Attempt, host: str, port: int) -> None:
        """Dials the addresses of `host` one at a time, and raises the first error if all fail."""
        errors = []
        tls = self._tls_context
        for ip_address in await self._resolver.resolve_host(host):
            try:
                await self.loop.create_connection(
                    lambda: attempt,
                    ip_address,
                    port,
                    ssl=tls,
                    # A certificate has no final dot in its names, and `ssl` compares them exactly.
                    server_hostname=host.removesuffix(".") if tls else None,
                )
                return
            except OSError as error:
                errors.append(error)
        raise errors[0]

    def _detach_attempt(self) -> None:
        attempt, self._attempt = self._attempt, None
        if attempt:
            attempt.abort()
        if self.is_ready:
            self.is_ready = False
            self.statistics.reconnects += 1
            self._listener.on_disconnected()
        self._output.clear()

    def _fail_attempt(self, code: ErrorCode, reason: str) -> None:
        assert self._attempt is not None
        address = self._attempt.address
        _LOGGER.debug("leaving %s: %s", address, reason)
        is_refusal = self.cluster_id == 0 and not code.is_retryable
        if is_refusal:
            self._addresses.refusing.add(address)
        # A refusal explains more than a server that is down.
        if is_refusal or not self._addresses.refusing:
            self.last_error = TandemError(code, f"connection to {address} failed: {reason}")
        self._addresses.failed.add(address)
        is_reconnect = self.cluster_id != 0 and not self.is_ready
        if is_reconnect and (
            refusal := self._addresses.record_failed_reconnect(address, self.last_error)
        ):
            self._listener.on_reconnect_refused(refusal)
        self._moves.on_connection_failed()
        self._detach_attempt()
        # A server that has not answered may accept the client later.
        if is_refusal and self._addresses.refusing >= self._addresses.seeds:
            self._listener.on_rejected(self.last_error)
            return
        self._failure_count += 1
        backoff_level = self._failure_count - _FAILURES_WITHOUT_BACKOFF
        delay = get_backoff_seconds(backoff_level + 2) if backoff_level > 0 else 0
        self.loop.call_later(delay, self._connect)

    def on_opened(self) -> None:
        self.clock.on_hello_sent()
        features = (
            0 if self._settings.pin_gateway else _ACCEPTS_MOVE_FEATURE | _ACCEPTS_ADDRESSES_FEATURE
        )
        if self._settings.compression == "zstd":
            features |= _ACCEPTS_ZSTD_FEATURE
        credential = self._settings.credential
        hello = wire.encode_hello(
            self.cluster_id, credential, self._identity, features, self._incarnation_id
        )
        if (key := self._settings.placement_key) is not None:
            hello += wire.encode_tagged_field(wire.HELLO_PLACEMENT_KEY_TAG, key.encode())
        self.send_frame(wire.HELLO, hello)

    def on_data(self, attempt: _Attempt, data: bytes) -> None:
        try:
            for frame_type, body in attempt.splitter.split_chunk(data):
                if frame_type > wire.ADDRESSES and self.is_ready:
                    self._listener.on_frame(frame_type, Reader(body))
                else:
                    self._on_connection_frame(attempt, frame_type, Reader(body))
                if attempt is not self._attempt:
                    return
            if (follow_id := attempt.splitter.peek_partial_record()) is not None:
                self._listener.on_partial_record(follow_id)
        except wire.DECODE_ERRORS as error:
            _LOGGER.warning("%s sent a malformed frame: %s", attempt.address, error)
            self._fail_attempt(ErrorCode.UNAVAILABLE, f"malformed frame: {error}")
        # Results and records free the commit window and the credit.
        self.defer_flush()

    def on_closed(self, attempt: _Attempt, reason: str) -> None:
        if attempt is self._attempt:
            self._fail_attempt(ErrorCode.UNAVAILABLE, reason)

    def _on_connection_frame(self, attempt: _Attempt, frame_type: int, reader: Reader) -> None:
        if frame_type == wire.CONNECTION_ERROR:
            error = reader.read_error()
            if error.condition == "revoked":
                self._detach_attempt()
                self._listener.on_rejected(error)
            else:
                self._fail_attempt(error.code, error.message)
        elif frame_type == wire.GOAWAY:
            reason = reader.read_string()
            self._addresses.learn_addresses(reader.read_strings())
            self._fail_attempt(ErrorCode.UNAVAILABLE, reason)
        elif frame_type == wire.WELCOME and not self.is_ready:
            self._on_welcome(attempt, reader)
        elif frame_type == wire.MOVE and self.is_ready:
            self._try_move(reader.read_string())
        elif frame_type == wire.ADDRESSES and self.is_ready and not self._settings.pin_gateway:
            gateways, members = reader.read_strings(), reader.read_strings()
            self._addresses.learn_members(gateways, members, bool(reader.read_byte()))
        elif frame_type == wire.TIMESTAMP and self.is_ready:
            self.seen_timestamp = max(self.seen_timestamp, reader.read_int64())
        elif frame_type == wire.PONG and self.is_ready:
            self.clock.on_report(reader.read_int64())
        else:
            raise MalformedFrameError(f"frame type {frame_type} violates the handshake")

    def _try_move(self, address: str) -> bool:
        is_moving = not self._settings.pin_gateway and self._moves.try_start_move()
        if is_moving:
            self._detach_attempt()
            self._connect(address)
        return is_moving

    def _on_welcome(self, attempt: _Attempt, reader: Reader) -> None:
        _version, features = reader.read_varint(), reader.read_varint()
        cluster_id, _node_id = reader.read_int64(), reader.read_varint()
        cluster_micros, commit_window_bytes = reader.read_int64(), reader.read_varint()
        addresses = reader.read_strings()
        client_id, incarnation_id = reader.read_int64(), reader.read_int64()
        self._addresses.refusing.clear()
        if cluster_id == 0:
            reason = 'the node is starting, or belongs to no cluster; "tandem status" says which'
            self._fail_attempt(ErrorCode.NOT_INITIALIZED, reason)
            return
        actual = _format_cluster(cluster_id, incarnation_id)
        expected = _format_cluster(self.cluster_id, self._incarnation_id)
        if self.cluster_id != 0 and actual != expected:
            reason = f"its cluster id is {actual}, expected {expected}"
            self._fail_attempt(ErrorCode.WRONG_CLUSTER, reason)
            return
        if client_id != self._client_id and self._listener.has_unresolved_commits():
            # Under client_id, a retransmission would be stored again, and a later transaction
            # could overtake a delayed transmission.
            reason = (
                "the client id changed while commits were unanswered, because a node without a"
                " secret did not know the token; create a new client"
            )
            self._detach_attempt()
            self._listener.on_rejected(TandemError(ErrorCode.UNAUTHENTICATED, reason))
            return
        self._client_id = client_id
        self._addresses.clear_reconnect_refusal()
        is_first_welcome = self.cluster_id == 0
        self.cluster_id, self._incarnation_id = cluster_id, incarnation_id
        self._addresses.learn_addresses(addresses)
        if self._settings.placement_key is not None:
            leader_address = self._addresses.find_assigned_gateway(features, addresses)
            if leader_address not in (None, attempt.address) and self._try_move(addresses[0]):
                return
        elif is_first_welcome:
            # Clients that were all given the same address would otherwise share one gateway.
            chosen_address = self._addresses.choose_first_gateway(features, addresses)
            if chosen_address and chosen_address != attempt.address:
                self._detach_attempt()
                self._connect(chosen_address)
                return
        self.clock.on_report(cluster_micros)
        self._moves.on_connected()
        self.is_ready = True
        self._listener.on_connected(commit_window_bytes)

    def _on_tick(self) -> None:
        self._close_if_forked()
        if not self._is_closed:
            self.loop.call_later(self._tick_seconds, self._on_tick)
            if self._attempt:
                self._check_liveness(self._attempt)

    def _check_liveness(self, attempt: _Attempt) -> None:
        now = self.loop.time()
        silence = attempt.silence
        silence.on_tick()
        tick_limit = silence.get_tick_limit(self._timeout_count)
        if silence.silent_tick_count >= tick_limit:
            self._timeout_count += 1
            reason = f"no answer for {tick_limit * self._tick_seconds:g} s"
            self._fail_attempt(ErrorCode.UNAVAILABLE, reason)
        elif self.is_ready:
            is_keepalive_due = now - attempt.last_ping_time > _KEEPALIVE_SECONDS
            if is_keepalive_due or silence.is_ping_due():
                attempt.last_ping_time = now
                self.send_ping()
            if silence.silent_tick_count == 1 and now - attempt.start_time > _STABLE_SECONDS:
                self._failure_count = self._timeout_count = 0
                self._addresses.failed.clear()


def _format_cluster(cluster_id: int, incarnation_id: int) -> str:
    """Returns the id as `tandem status` prints it."""
    parts = (cluster_id, incarnation_id) if incarnation_id else (cluster_id,)
    return "-".join(part.to_bytes(8, signed=True).hex() for part in parts)


class _Attempt(asyncio.Protocol):
    """One transport connection. It ignores all events once it is aborted."""

    def __init__(self, owner: GatewayConnection, address: str, silence: SilenceDetector) -> None:
        self.address = address
        self.transport: asyncio.Transport | None = None
        self.connect_task: asyncio.Task[None] | None = None
        self.closed: asyncio.Future[None] = owner.loop.create_future()
        self.splitter = wire.FrameSplitter()
        self.start_time = self.last_ping_time = owner.loop.time()
        self.silence = silence
        self.is_write_paused = False
        self._owner = owner
        self._is_aborted = False

    def abort(self) -> None:
        self._is_aborted = True
        if self.transport:
            self.transport.abort()
        elif self.connect_task:
            self.connect_task.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._is_aborted:
            self.transport.abort()
        else:
            self._owner.ownership.latest_socket = transport.get_extra_info("socket")
            self.silence.on_opened()
            self._owner.on_opened()

    def data_received(self, data: bytes) -> None:
        if self.transport and not self._is_aborted and not self.transport.is_closing():
            self.silence.on_data()
            self._owner.on_data(self, data)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        if not self.closed.done():
            self.closed.set_result(None)
        self._owner.on_closed(self, str(exc) if exc else "the node closed the connection")

    def pause_writing(self) -> None:
        self.is_write_paused = True

    def resume_writing(self) -> None:
        self.is_write_paused = False
        self.silence.on_writable()
        self._owner.defer_flush()
