"""Asynchronous iterators over followed streams."""

from collections.abc import Iterable
from typing import Self

from ._follows import FollowTable
from ._iterators import ResumableIterator
from ._limits import encode_stream_name
from ._subscription import UNRESOLVED_OFFSET, Consumer, Subscription
from .errors import END_OF_STREAM_CODES, ErrorCode, TandemError, copy_error
from .values import EARLIEST, Ended, FollowEvent, Position, Record, convert_position


class _RecordIterator:
    """Yields records. Cancelling a wait for the next one loses none."""

    def __init__(self, table: FollowTable, is_headers_only: bool) -> None:
        self._consumer = Consumer(table, is_headers_only)
        self._final_error: TandemError | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Record:
        self._consumer.check_caller()
        while True:
            event = self._consumer.take_event() or await self._wait_for_event()
            if type(event) is Record:
                return event
            if event is None:
                if self._final_error:
                    raise copy_error(self._final_error, is_outcome_known=True)
                raise StopAsyncIteration
            if type(event) is Ended:
                is_reported = self._on_ended(event.error)
                if is_reported and event.error.code not in END_OF_STREAM_CODES:
                    raise event.error

    def iterate_events(self) -> ResumableIterator[FollowEvent]:
        """Yields each stream's `Opened`, `CaughtUp` and `Ended` in order with its records."""
        return _EventIterator(self)

    def close(self) -> None:
        """Stops following, discards the waiting records and ends the iteration."""
        self._consumer.check_caller()
        self._consumer.close()

    def _on_ended(self, error: TandemError) -> bool:
        """Returns whether the application gets this end."""
        return True

    async def _wait_for_event(self) -> FollowEvent | None:
        consumer = self._consumer
        while not consumer.is_closed:
            await consumer.wait_for_change()
            if event := consumer.take_event():
                return event
        consumer.raise_close_reason()
        return None


class _EventIterator(ResumableIterator[FollowEvent]):
    def __init__(self, source: _RecordIterator) -> None:
        super().__init__()
        self._source = source

    async def _take_item(self) -> FollowEvent | None:
        self._source._consumer.check_caller()
        while True:
            event = self._source._consumer.take_event() or await self._source._wait_for_event()
            if type(event) is not Ended or self._source._on_ended(event.error):
                return event

    def _release_resources(self) -> None:
        """The follow stays open until its own `close`."""


class Follow(_RecordIterator):
    """The records of one stream, each once and in order.

    The iteration ends after the last record of a closed or deleted stream. It raises `TandemError`
    for any other end, which is OFFSET_TRIMMED if a delete removed records that it had not yielded.
    Every later iteration raises that error again.
    """

    def __init__(
        self, table: FollowTable, stream: str, start: Position, is_headers_only: bool
    ) -> None:
        encode_stream_name(stream)
        self._end_reason: ErrorCode | None = None
        super().__init__(table, is_headers_only)
        try:
            self._subscription = Subscription(self._consumer, stream, start)
            self._consumer.add_subscription(self._subscription)
        except BaseException:
            self.close()
            raise

    @property
    def next_offset(self) -> int | None:
        """The offset of the next record to be yielded, or None until the start is resolved."""
        offset = self._subscription.next_offset
        return None if offset == UNRESOLVED_OFFSET else offset

    @property
    def history(self) -> str | None:
        """The text to store with an offset for `Position.offset`, or None until it has opened."""
        return self._subscription.get_history()

    @property
    def next_position(self) -> Position | None:
        """Like `Record.next_position`, for `next_offset`. None until the follow has opened."""
        return self._subscription.get_next_position()

    @property
    def end_reason(self) -> ErrorCode | None:
        """STREAM_CLOSED or STREAM_DELETED, once the iteration has ended because of that."""
        return self._end_reason

    async def wait_opened(self) -> None:
        """Waits until the start is resolved: from the tail, every later commit is then yielded."""
        await self._consumer.wait_opened()
        if self._subscription.error and self.next_offset is None:
            raise self._subscription.error

    def _on_ended(self, error: TandemError) -> bool:
        if error.code in END_OF_STREAM_CODES:
            self._end_reason = error.code
        else:
            self._final_error = error
        self.close()
        return True


class FollowSet(_RecordIterator):
    """The records of many streams, in order within each stream.

    A stream that ends leaves the set. Unless it is closed, or was deleted after its last record,
    the iteration raises its `TandemError`; iterating again continues with the other streams.
    An empty set waits for `add`.
    """

    def __len__(self) -> int:
        return len(self._consumer.subscriptions)

    def __contains__(self, stream: str) -> bool:
        return stream in self._consumer.subscriptions

    def add(self, streams: str | Iterable[str], start: Position | int = EARLIEST) -> None:
        """Follows those of `streams` that are not in the set. An invalid name adds none."""
        self._consumer.check_caller()
        position = convert_position(start)
        names = list_stream_names(streams)
        for stream in names:
            encode_stream_name(stream)
        for stream in names:
            if stream not in self:
                self._consumer.add_subscription(Subscription(self._consumer, stream, position))

    def get_history(self, stream: str) -> str | None:
        """Like `Follow.history`. Raises KeyError if `stream` is not in the set."""
        return self._consumer.subscriptions[stream].get_history()

    def remove(self, streams: str | Iterable[str]) -> None:
        self._consumer.check_caller()
        for stream in list_stream_names(streams):
            if subscription := self._consumer.subscriptions.get(stream):
                self._consumer.remove_subscription(subscription)

    async def wait_opened(self) -> None:
        """Waits until each stream has resolved its start, or has ended."""
        await self._consumer.wait_opened()


def list_stream_names(streams: str | Iterable[str]) -> list[str]:
    """Returns the distinct names. A `str` is one name, not an iterable of characters."""
    return [streams] if isinstance(streams, str) else list(dict.fromkeys(streams))
