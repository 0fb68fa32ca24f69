"""An asynchronous iterator over every stream with a prefix."""

from collections import deque
from collections.abc import Mapping

from ._follows import FollowTable
from ._limits import check_prefix, encode_stream_name
from ._subscription import UNRESOLVED_OFFSET, Subscription
from ._watches import NO_END_OFFSET, NameWatch, WatchTable
from .errors import END_OF_STREAM_CODES, ErrorCode, TandemError
from .follow import _RecordIterator
from .values import EARLIEST, Position, StartKind, StreamSummary

_TAIL_KINDS = (StartKind.TAIL, StartKind.LAST)


class PrefixFollow(_RecordIterator):
    """The records of every stream with a prefix, later ones included, in order within each stream.

    The iteration raises the `TandemError` of a stream that does not end normally; iterating again
    continues. After OFFSET_TRIMMED that stream continues too, at its first offset.
    """

    def __init__(
        self,
        follows: FollowTable,
        watches: WatchTable,
        prefix: str,
        start: Position,
        positions: Mapping[str, Position] | None,
        is_headers_only: bool,
    ) -> None:
        _check_arguments(prefix, start, positions)
        super().__init__(follows, is_headers_only)
        self._consumer.ends_at_expiry = True
        self._watches = watches
        self._watch = NameWatch(prefix, self, needs_start_offsets=True)
        self._start = start
        # The latest follow of each stream. It stays after its end, until the stream is gone.
        self._members: dict[str, Subscription] = {}
        self._unopened_members: list[Subscription] = []
        # The streams whose follow continues an ended one, so that the leader checks its position.
        self._checked_streams: set[str] = set()
        # The follows that were refused at the limit on follows, and will open again.
        self._deferred_members: deque[Subscription] = deque()
        # The follows that have ended otherwise, and that count at each stream's latest retry.
        self._ended_count = 0
        self._ended_counts_at_retry: dict[str, int] = {}
        # A stream that has been deleted or lost since must report that, and is not announced.
        for stream, position in (positions or {}).items():
            self._add_member(stream, position, is_initial=True)
            self._watch.add_known_name(stream)
        if not self._consumer.is_closed:
            watches.add_watch(self._watch)

    def __len__(self) -> int:
        return len(self._consumer.subscriptions)

    def __contains__(self, stream: str) -> bool:
        return stream in self._consumer.subscriptions

    def get_positions(self) -> dict[str, Position]:
        """Returns the position after each stream's yielded records, for `Client.follow_prefix`."""
        return {
            stream: member.get_next_position() or member.start
            for stream, member in self._members.items()
            if not (member.is_end_reported and _has_code(member, ErrorCode.STREAM_DELETED))
        }

    async def wait_opened(self) -> None:
        """Waits for the streams that existed at the start. Every later commit is then yielded."""
        consumer, members = self._consumer, self._unopened_members
        consumer.check_caller()
        while not consumer.is_closed and (members or not self._watch.has_caught_up):
            if members and (members[-1].next_offset != UNRESOLVED_OFFSET or members[-1].error):
                members.pop()
            else:
                await consumer.wait_for_change()
        consumer.raise_close_reason()

    def close(self) -> None:
        super().close()
        self._watches.remove_watch(self._watch)

    def on_stream_found(self, stream: StreamSummary, is_initial: bool) -> None:
        member = self._members.get(stream.name)
        if member is None:
            self._add_member(stream.name, self._select_start(stream, is_initial), is_initial)
        elif member.is_end_reported:
            self._add_member(stream.name, member.get_next_position() or member.start, False)
            if stream.next_offset <= stream.first_offset:
                self._members[stream.name].defer_start_events()
                self._checked_streams.add(stream.name)

    def on_history_changed(self) -> None:
        """Each stream's own follow reports it."""

    def on_stream_forgotten(self, stream: str) -> None:
        if stream not in self:
            self._members.pop(stream, None)

    def on_listed(self) -> None:
        self._consumer.wake_waiters()

    def on_watch_failed(self, error: TandemError) -> None:
        self._consumer.close(error)
        self._watches.remove_watch(self._watch)

    def _add_member(self, stream: str, start: Position, is_initial: bool) -> None:
        if self._consumer.is_closed:
            return
        member = Subscription(self._consumer, stream, start)
        try:
            self._consumer.add_subscription(member)
        except TandemError as error:
            self.on_watch_failed(error)
            return
        self._members[stream] = member
        if is_initial:
            self._unopened_members.append(member)

    def _select_start(self, stream: StreamSummary, is_initial: bool) -> Position:
        start = self._start
        if start.kind in (StartKind.OFFSET, StartKind.CURSOR):
            return start
        if not is_initial:
            # Resolved by its follow, the start would skip what a new stream gets until that opens.
            return Position.offset(stream.first_offset)
        if start.kind in _TAIL_KINDS:
            return Position.offset(max(stream.first_offset, stream.next_offset - start.value))
        return start

    def _on_ended(self, error: TandemError) -> bool:
        stream = error.stream
        member = self._members[stream]
        ended_count_at_retry = self._ended_counts_at_retry.pop(stream, None)
        if error.code != ErrorCode.LIMIT_EXCEEDED or member.next_offset != UNRESOLVED_OFFSET:
            self._ended_count += 1
            self._retry_deferred_member()
        elif self._consumer.unopened_count or ended_count_at_retry != self._ended_count:
            # Closed and deleted streams hold the room only briefly, so they may have released it.
            self._deferred_members.append(member)
            self._consumer.opening_listener = self._retry_if_all_answered
            self._retry_if_all_answered()
            return False
        else:
            self._retry_deferred_member()
        is_repeated = (
            stream in self._checked_streams and _get_end_offset(member) <= member.start.value
        )
        self._checked_streams.discard(stream)
        if error.code == ErrorCode.OFFSET_TRIMMED:
            self._add_member(stream, EARLIEST, is_initial=False)
        else:
            self._watch.mark_ended(stream, _get_end_offset(member))
        return not is_repeated

    def _retry_if_all_answered(self) -> None:
        if not self._consumer.unopened_count:
            self._retry_deferred_member()

    def _retry_deferred_member(self) -> None:
        if self._deferred_members and not self._consumer.is_closed:
            member = self._deferred_members.popleft()
            self._ended_counts_at_retry[member.stream] = self._ended_count
            self._add_member(member.stream, member.start, is_initial=False)
            if member.stream in self._checked_streams:
                self._members[member.stream].defer_start_events()
        self._consumer.opening_listener = (
            self._retry_if_all_answered if self._deferred_members else None
        )


def _has_code(member: Subscription, *codes: ErrorCode) -> bool:
    return member.error is not None and member.error.code in codes


def _get_end_offset(member: Subscription) -> int:
    return member.next_offset if _has_code(member, *END_OF_STREAM_CODES) else NO_END_OFFSET


def _check_arguments(
    prefix: str, start: Position, positions: Mapping[str, Position] | None
) -> None:
    check_prefix(prefix)
    if start.history:
        message = "the start of a prefix follow has a history, which belongs to one stream"
        raise TandemError(ErrorCode.INVALID_REQUEST, message)
    if positions is not None and (start.kind in _TAIL_KINDS or start.is_relative_time):
        message = (
            "a prefix follow that resumes cannot start at tail, last or a relative time, which"
            " would skip records of new streams; use earliest or an absolute time"
        )
        raise TandemError(ErrorCode.INVALID_REQUEST, message)
    for stream in positions or ():
        encode_stream_name(stream)
        if not stream.startswith(prefix):
            message = f'stream "{stream}" lacks the prefix "{prefix}"'
            raise TandemError(ErrorCode.INVALID_REQUEST, message)
