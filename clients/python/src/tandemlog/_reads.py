"""Streams the records of a snapshot, through follows with credit for exactly those records."""

import asyncio
import weakref
from collections import deque
from contextlib import suppress
from typing import NamedTuple, Protocol

from ._follows import FollowTable
from ._history import History
from ._iterators import ResumableIterator, ResumableRequest
from ._subscription import INITIAL_WINDOW, Consumer, Subscription
from .errors import ErrorCode, TandemError, create_trimmed_error
from .values import Ended, Position, Record, StartKind, StreamState

_MAX_PREFETCH_RECORDS = 4096
MAX_SNAPSHOT_COUNT = 8
_RESTART_CODES = (ErrorCode.OFFSET_TRIMMED, ErrorCode.SNAPSHOT_EXPIRED)


class StatResult(NamedTuple):
    states: dict[str, StreamState]
    cluster_id: int
    # For each state, the branch of its stream's history.
    branches: list[bytes]
    # For each state, the offset of each time in the request.
    time_offsets: list[int]
    # Whether the snapshot has a further page.
    has_more: bool = False


class ReadQuery(NamedTuple):
    start: Position
    end: Position
    limit_per_stream: int


class SnapshotSource(Protocol):
    async def request_page(self) -> StatResult:
        """Returns the first page of a new snapshot, or the next after one with `has_more`."""

    def close(self) -> None:
        """Drops the current snapshot."""


# A stream, its start offset, and the history that ends where the read does.
ReadRange = tuple[str, int, History]


def plan_ranges(snapshot: StatResult, query: ReadQuery) -> deque[ReadRange]:
    ranges: deque[ReadRange] = deque()
    start, end, limit = query
    starts_at_time, ends_at_tail = start.kind == StartKind.TIME, end.kind == StartKind.TAIL
    time_offsets = iter(snapshot.time_offsets)
    for (stream, full_state), branch in zip(
        snapshot.states.items(), snapshot.branches, strict=True
    ):
        time_offset = next(time_offsets) if starts_at_time else None
        state = full_state
        if not ends_at_tail:
            is_time = end.kind == StartKind.TIME
            state = _limit_end(state, next(time_offsets) if is_time else state.resolve_start(end))
        offset = state.resolve_start(start) if time_offset is None else time_offset
        if offset < 0:
            message = (
                f'cursor "{start.cursor_name}" of stream "{stream}" is {offset}, which is no offset'
            )
            raise TandemError(ErrorCode.INVALID_REQUEST, message, stream, "", offset)
        if offset < state.first_offset:
            raise create_trimmed_error(
                stream, offset, state.first_offset, is_deleted=state.is_deleted
            )
        end_offset = min(state.next_offset, offset + limit)
        if end_offset > offset:
            ranges.append((stream, offset, History(snapshot.cluster_id, branch, end_offset)))
    return ranges


def _limit_end(state: StreamState, end_offset: int) -> StreamState:
    if end_offset >= state.next_offset:
        return state
    limited = state._replace(next_offset=max(state.first_offset, end_offset))
    limited.start_offset = state.start_offset
    return limited


class SnapshotReader(ResumableIterator[Record]):
    """Yields the records stream by stream. Later streams open ahead, within the budget.

    A leader serves a snapshot's records after a trim, but not after a delete or an election. The
    read then takes a new snapshot, unless it has yielded a record.
    """

    def __init__(
        self,
        table: FollowTable,
        source: SnapshotSource,
        query: ReadQuery,
        timeout: float,
    ) -> None:
        super().__init__()
        self._table = table
        self._source = source
        self._query = query
        self._has_more = False
        self._timeout = timeout
        self._request = ResumableRequest[StatResult]()
        self._snapshot_count = 1
        self._has_yielded = False
        self._is_continued_read = False
        self._max_open_count = _MAX_PREFETCH_RECORDS
        # None while the read has no snapshot.
        self._unopened: deque[ReadRange] | None = None
        # Each has a consumer of its own, so that a stall rewinds only the later ones.
        self._opened: deque[Subscription] = deque()
        self._prefetch_count = 0
        # The total of the waits since the last record, including the cancelled ones.
        self._waited_seconds = 0.0
        weakref.finalize(self, _close_abandoned_read, table.loop, self._opened, source)

    async def _take_item(self) -> Record | None:
        self._table.check_caller()
        while True:
            if self._unopened is None:
                try:
                    snapshot = await self._request.wait_for_result(self._source.request_page)
                except TandemError as error:
                    self._restart_or_raise(error)
                    continue
                self._unopened = plan_ranges(snapshot, self._query)
                self._has_more = snapshot.has_more
            if self._prefetch_count < _MAX_PREFETCH_RECORDS:
                self._open_ahead(self._unopened)
            if not self._opened and self._has_more:
                self._unopened = None
                continue
            if not self._opened:
                return None
            current = self._opened[0]
            current.is_prefetch = False
            event = current.consumer.take_event()
            if type(event) is Record:
                self._has_yielded = True
                self._waited_seconds = 0
                if event.offset + 1 == current.end_offset:
                    self._opened.popleft().consumer.close()
                    self._prefetch_count -= _get_prefetch_count(current)
                return event
            if type(event) is Ended:
                if not self._reduce_open_count(event.error, self._unopened):
                    self._restart_or_raise(event.error)
            elif event is None:
                await self._wait_for_records(current.consumer, current.stream)

    def _open_ahead(self, unopened: deque[ReadRange]) -> None:
        while (
            unopened
            and self._prefetch_count < _MAX_PREFETCH_RECORDS
            and len(self._opened) < self._max_open_count
        ):
            stream, offset, history = unopened.popleft()
            start = Position(StartKind.OFFSET, offset, "", history)
            consumer = Consumer(self._table, False)
            subscription = Subscription(consumer, stream, start, history.end_offset)
            subscription.is_prefetch = bool(self._opened)
            subscription.is_continued_read = self._is_continued_read
            self._opened.append(subscription)
            self._prefetch_count += _get_prefetch_count(subscription)
            consumer.add_subscription(subscription)

    def _reduce_open_count(self, error: TandemError, unopened: deque[ReadRange]) -> bool:
        """Opens fewer ranges ahead if `error` is the token's limit. Returns whether it does."""
        can_reopen = self._max_open_count > 1 or (self._has_yielded and not self._is_continued_read)
        if error.code != ErrorCode.LIMIT_EXCEEDED or not can_reopen:
            return False
        # It waits only with one follow, because its others could hold the room that it waits for.
        self._is_continued_read = self._max_open_count == 1
        self._max_open_count = max(1, len(self._opened) // 2)
        for subscription in reversed(self._opened):
            start = subscription.start
            assert start.history is not None
            # A range that is refused when it reopens has yielded its earlier records.
            offset = max(start.value, subscription.next_offset)
            unopened.appendleft((subscription.stream, offset, start.history))
        _close_follows(self._opened)
        self._prefetch_count = 0
        return True

    def _restart_or_raise(self, error: TandemError) -> None:
        can_restart = not self._has_yielded and self._snapshot_count < MAX_SNAPSHOT_COUNT
        if error.code not in _RESTART_CODES or not can_restart:
            raise error
        self._snapshot_count += 1
        self._request = ResumableRequest[StatResult]()
        self._source.close()
        _close_follows(self._opened)
        self._unopened = None
        self._prefetch_count = 0

    async def _wait_for_records(self, consumer: Consumer, stream: str) -> None:
        consumer.raise_close_reason()
        if self._waited_seconds >= self._timeout:
            # On a slow link, one record or those of later streams can take longer than the timeout.
            receive_time = max(opened.consumer.receive_time for opened in self._opened)
            self._waited_seconds = min(self._timeout, self._table.loop.time() - receive_time)
        if self._waited_seconds >= self._timeout:
            message = f'the read received no record of stream "{stream}" for {self._timeout:g} s'
            raise TandemError(ErrorCode.TIMEOUT, message, stream)
        start_time = self._table.loop.time()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._timeout - self._waited_seconds):
                    await consumer.wait_for_change()
        finally:
            self._waited_seconds += self._table.loop.time() - start_time

    def _release_resources(self) -> None:
        self._request.cancel()
        self._source.close()
        _close_follows(self._opened)


def _get_prefetch_count(subscription: Subscription) -> int:
    """Returns the number of records that it receives before its turn."""
    return min(subscription.end_offset - subscription.start.value, INITIAL_WINDOW)


def _close_follows(opened: deque[Subscription]) -> None:
    while opened:
        opened.popleft().consumer.close()


def _close_abandoned_read(
    loop: asyncio.AbstractEventLoop, opened: deque[Subscription], source: SnapshotSource
) -> None:
    """The garbage collector calls this on any thread, and in the middle of any operation."""
    if not loop.is_closed():
        loop.call_soon_threadsafe(_close_follows, opened)
        loop.call_soon_threadsafe(source.close)
