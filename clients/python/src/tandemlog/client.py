"""The client that all agents of one event loop share."""

import asyncio
import json
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager
from typing import Any, Unpack

from . import _limits as limits
from . import _wire as wire
from ._core import ClientCore
from ._group import GROUP_STREAM_PREFIX, GroupSettings, InputHandler
from ._iterators import ResumableIterator
from ._limits import check_limit, check_range, check_timeout, encode_stream_name
from ._listing import StreamListing, delete_streams
from ._reads import ReadQuery, SnapshotReader
from ._requests import read_state
from ._snapshots import NamedSnapshots, PrefixSnapshots, list_lags
from ._stat import stat_streams
from ._wire import Reader, encode_bytes, encode_string, encode_varint
from .errors import ErrorCode, TandemError, copy_error
from .follow import Follow, FollowSet, list_stream_names
from .group_member import GroupMember
from .prefix_follow import PrefixFollow
from .settings import Settings, SettingsArguments
from .transaction import Transaction
from .values import (
    EARLIEST,
    TAIL,
    CommitResult,
    Position,
    Record,
    Statistics,
    StreamLag,
    StreamState,
    StreamSummary,
    convert_position,
)

DEFAULT_SERVERS = "127.0.0.1:7400"


class Client:
    """Keeps one connection. It belongs to the running event loop.

    A call from another loop, another thread or a forked process raises RuntimeError.
    It connects in the background and accepts calls at once; `connect` also waits and closes.
    """

    def __init__(
        self, servers: str | Iterable[str] = DEFAULT_SERVERS, **settings: Unpack[SettingsArguments]
    ) -> None:
        self.settings = Settings(**settings)
        self._unchecked_core = ClientCore(servers, self.settings)

    @property
    def _core(self) -> ClientCore:
        """Every operation starts here, so a refused caller has changed no state."""
        self._unchecked_core.gateway.ownership.check_caller()
        return self._unchecked_core

    @property
    def gateway_address(self) -> str | None:
        """The node that the client is connected to, if any."""
        return self._unchecked_core.gateway.get_address()

    @property
    def statistics(self) -> Statistics:
        return self._unchecked_core.gateway.statistics

    async def wait_connected(self) -> None:
        """Waits for a node of an initialized cluster, for up to `connect_timeout`."""
        timeout = self.settings.connect_timeout
        try:
            async with asyncio.timeout(timeout):
                await self._core.connected_or_closed.wait()
        except TimeoutError:
            cause = self._core.gateway.last_error
            message = f"not connected after {timeout:g} s: {cause.message}"
            raise TandemError(cause.code, message) from None
        if self._core.close_reason:
            raise copy_error(self._core.close_reason, is_outcome_known=True)

    async def close(self) -> None:
        """Waits until each commit has its result or has reached its timeout, and disconnects.

        Follows, requests and new commits fail with CLIENT_CLOSED. Cancelling it acts as `abort`.
        """
        if self._unchecked_core.gateway.ownership.is_forked:
            return
        core = self._core
        try:
            await core.drain_commits(_create_closed_error())
        finally:
            await self.abort()

    async def abort(self) -> None:
        """Disconnects at once. Unfinished commits also fail with CLIENT_CLOSED."""
        if self._unchecked_core.gateway.ownership.is_forked:
            return
        if closed := self._core.close(_create_closed_error()):
            await closed

    def commit(
        self, transaction: Transaction, *, timeout: float | None = None
    ) -> asyncio.Future[CommitResult]:
        """Submits `transaction` now, so one sender's transactions commit in the order of the calls.

        Committing the same object again is a retry, never a second copy. Cancelling the future
        does not withdraw the transaction. A full submission buffer fails it with OVERLOADED.
        `asyncio.create_task` also accepts the future.
        """
        if timeout is None:
            timeout = self.settings.commit_timeout
        check_timeout("timeout", timeout)
        return self._core.commits.submit(transaction, timeout)

    def discard_failed(self, sender: str) -> None:
        """Lets `sender` go on without the transactions that the client has dropped so far.

        Until then, or until they are committed again in their order, its other commits fail with
        ABORTED. Transactions that are pending stay so.
        """
        self._core.commits.stopped_senders.discard_gap(sender)

    async def wait_writable(self) -> None:
        """Waits until the submission buffer accepts a `commit` call that follows directly."""
        writable = self._core.commits.writable
        while not writable.is_set():
            await writable.wait()

    def follow(
        self, stream: str, start: Position | int = EARLIEST, *, headers_only: bool = False
    ) -> Follow:
        return Follow(self._core.follows, stream, convert_position(start), headers_only)

    def follow_many(
        self,
        streams: str | Iterable[str] = (),
        start: Position | int = EARLIEST,
        *,
        headers_only: bool = False,
    ) -> FollowSet:
        follow_set = FollowSet(self._core.follows, headers_only)
        try:
            follow_set.add(streams, start)
        except BaseException:
            follow_set.close()
            raise
        return follow_set

    def follow_prefix(
        self,
        prefix: str,
        start: Position | int = EARLIEST,
        *,
        positions: Mapping[str, Position | int] | None = None,
        headers_only: bool = False,
    ) -> PrefixFollow:
        """Follows every readable stream whose name starts with `prefix`, later ones included.

        From the tail or the last records, a later stream starts at its first record. `positions`
        resumes from `PrefixFollow.get_positions`, and `start` then applies to the other streams.
        """
        starts = None
        if positions is not None:
            starts = {stream: convert_position(value) for stream, value in positions.items()}
        core = self._core
        return PrefixFollow(
            core.follows, core.watches, prefix, convert_position(start), starts, headers_only
        )

    def consume(
        self,
        prefix: str,
        *,
        group: str,
        handler: InputHandler,
        max_attempts: int = 5,
        dead_letter_stream: str | None = None,
        retry_delay: float = 0.25,
        host_timeout: float = 3,
        max_batch_size: int = 1,
    ) -> GroupMember:
        """Joins `group`, whose hosts share the streams with `prefix`, later ones included.

        Args:
            handler: Gets each record, and a transaction that commits once it has returned. That
                commits exactly once per record, but the handler can run more often.
            max_attempts: After this many failures, a record moves to the dead-letter stream.
            dead_letter_stream: The default is `consumer-groups/GROUP/dead-letters`.
            retry_delay: The seconds after the first failure. It doubles up to a minute.
            host_timeout: The seconds after which this host removes a silent one.
            max_batch_size: How many waiting records of a stream may share one transaction.
        """
        if dead_letter_stream is None:
            dead_letter_stream = f"{GROUP_STREAM_PREFIX}{group}/dead-letters"
        settings = GroupSettings(
            prefix,
            group,
            handler,
            max_attempts,
            dead_letter_stream,
            retry_delay,
            host_timeout,
            max_batch_size,
        )
        return GroupMember(self._core, settings)

    def read(
        self,
        streams: str | Iterable[str],
        start: Position | int = EARLIEST,
        *,
        end: Position | int = TAIL,
        limit_per_stream: int = limits.MAX_INT64,
    ) -> ResumableIterator[Record]:
        """Yields one snapshot of `streams`, stream by stream. A cancelled wait loses no record.

        It stops before `end`, from which a `start` of the last records counts back.
        """
        query = _create_query(start, end, limit_per_stream)
        names = list_stream_names(streams)
        check_limit("stream count of a read", len(names), limits.MAX_STAT_STREAMS)
        source = NamedSnapshots(self._core, names, (query.start, query.end))
        return SnapshotReader(self._core.follows, source, query, self.settings.request_timeout)

    def read_prefix(
        self,
        prefix: str,
        start: Position | int = EARLIEST,
        *,
        end: Position | int = TAIL,
        limit_per_stream: int = limits.MAX_INT64,
    ) -> ResumableIterator[Record]:
        """Like `read`, for any number of streams whose names start with `prefix`, in byte order."""
        query = _create_query(start, end, limit_per_stream)
        source = PrefixSnapshots(self._core, prefix, (query.start, query.end))
        return SnapshotReader(self._core.follows, source, query, self.settings.request_timeout)

    async def list_lags(
        self, prefix: str, cursor: str, *, limit: int = limits.MAX_INT64
    ) -> list[StreamLag]:
        """Returns the streams with the most records from `cursor` on, as one snapshot."""
        check_range("limit", limit, 1)
        return await list_lags(self._core, prefix, Position.cursor(cursor), limit)

    async def stat(self, stream: str) -> StreamState:
        return (await self.stat_many([stream]))[stream]

    async def stat_many(self, streams: Iterable[str]) -> dict[str, StreamState]:
        """Returns the state of each stream, as one snapshot."""
        return await stat_streams(self._core.requests, list_stream_names(streams))

    def list_streams(
        self, prefix: str = "", *, after: str = "", page_size: int = limits.MAX_LIST_PAGE_STREAMS
    ) -> ResumableIterator[StreamSummary]:
        """Yields the streams that start with `prefix` and sort after `after`, in byte order."""
        check_range("page_size", page_size, 1, limits.MAX_LIST_PAGE_STREAMS)
        return StreamListing(self._core.requests, prefix, after, page_size)

    async def trim(self, stream: str, offset: int) -> StreamState:
        """Makes `offset` the stream's first offset."""
        check_range("offset", offset, 0)
        body = _encode_stream(stream) + encode_varint(offset)
        return await self._core.requests.run_request(wire.TRIM, body, read_state)

    async def delete(self, stream: str) -> StreamState:
        body = _encode_stream(stream)
        return await self._core.requests.run_request(wire.DELETE, body, read_state)

    async def delete_prefix(self, prefix: str) -> int:
        """Deletes the streams of one listing of `prefix`, not atomically. Returns their number."""
        limits.encode_name("prefix", prefix)
        return await delete_streams(self._core.requests, prefix)

    async def explain(self, stream: str) -> Any:
        """Returns the decoded JSON of `tandem explain`."""
        return await self._request_json(wire.EXPLAIN, _encode_stream(stream))

    async def run_admin_command(
        self, command: str, arguments: Mapping[str, object] | None = None
    ) -> Any:
        """Runs an ADMIN command, such as "status", and returns its decoded JSON."""
        text, must_repeat = json.dumps(dict(arguments or {})), True
        while must_repeat:
            body = encode_string(command) + encode_string(text)
            text, must_repeat = await self._core.requests.run_request(
                wire.ADMIN, body, lambda reader: (reader.read_string(), reader.read_byte() != 0)
            )
        return json.loads(text)

    async def _request_json(self, frame_type: int, body: bytes) -> Any:
        text = await self._core.requests.run_request(frame_type, body, Reader.read_string)
        return json.loads(text)


@asynccontextmanager
async def connect(
    servers: str | Iterable[str] = DEFAULT_SERVERS, **settings: Unpack[SettingsArguments]
) -> AsyncIterator[Client]:
    """Yields a connected `Client`, and closes it at the end of the `async with` block."""
    client = Client(servers, **settings)
    try:
        await client.wait_connected()
        yield client
    except (asyncio.CancelledError, KeyboardInterrupt):
        await client.abort()
        raise
    finally:
        await client.close()


def _create_query(start: Position | int, end: Position | int, limit_per_stream: int) -> ReadQuery:
    query = ReadQuery(convert_position(start), convert_position(end), limit_per_stream)
    if query.start.history or query.end.history:
        name = "start" if query.start.history else "end"
        message = f"{name} names a history, which only a follow checks"
        raise TandemError(ErrorCode.INVALID_REQUEST, message)
    check_range("limit_per_stream", limit_per_stream, 0)
    return query


def _create_closed_error() -> TandemError:
    return TandemError(ErrorCode.CLIENT_CLOSED, "the client is closed")


def _encode_stream(stream: str) -> bytes:
    return encode_bytes(encode_stream_name(stream))
