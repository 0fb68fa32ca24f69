"""The follow of a consumer group's inbox."""

import asyncio
from collections.abc import Callable

from ._group import GroupContext
from ._history import History
from ._subscription import Consumer, Subscription
from .errors import ErrorCode, TandemError
from .follow import Follow
from .values import Position, Record

NO_CONNECTION = -1


class _InputSubscription(Subscription):
    __slots__ = ("context", "opened_connection_number")

    def __init__(
        self, consumer: Consumer, context: GroupContext, stream: str, start: Position
    ) -> None:
        super().__init__(consumer, stream, start)
        self.context = context
        self.opened_connection_number = NO_CONNECTION

    def on_opened(self, timestamp: int, ordinal: int, checksum: int, history: History) -> None:
        self.opened_connection_number = self.context.get_connection_number()
        super().on_opened(timestamp, ordinal, checksum, history)


class InputFollow(Consumer):
    """Calls `on_ready` when `take_event` may have a result, so an idle inbox needs no task."""

    def __init__(
        self, context: GroupContext, stream: str, start: Position, on_ready: Callable[[], None]
    ) -> None:
        super().__init__(context.core.follows, False)
        self.ends_at_expiry = True
        self.taken_input_count = 0
        self._on_ready = on_ready
        self.subscription = _InputSubscription(self, context, stream, start)
        try:
            self.add_subscription(self.subscription)
        except TandemError:
            self.close()
            raise

    def mark_ready(self, subscription: Subscription) -> None:
        super().mark_ready(subscription)
        self._on_ready()

    def peek_input(self) -> Record | None:
        records = self.subscription.records
        return records[0][0] if records else None

    def is_past_tail(self) -> bool:
        history = self.subscription.opened_history
        return history is not None and self.subscription.next_offset > history.end_offset

    def get_checked_connection_number(self) -> int:
        """Returns the latest connection on which the stream had all the taken inputs."""
        error = self.subscription.error
        has_history_changed = error is not None and error.code == ErrorCode.HISTORY_CHANGED
        return NO_CONNECTION if has_history_changed else self.subscription.opened_connection_number


async def resolve_position(
    context: GroupContext, stream: str, position: Position, timeout: float
) -> int | None:
    """Returns the offset of `position`, or None if that is trimmed or the stream is deleted.

    Raises HISTORY_CHANGED if the stream lacks the record that `position` names.
    """
    try:
        async with asyncio.timeout(timeout):
            with Follow(context.core.follows, stream, position, True) as follow:
                await follow.wait_opened()
                return follow.next_offset
    except TimeoutError:
        message = f'a follow of "{stream}" has not opened within {timeout} s'
        raise TandemError(ErrorCode.TIMEOUT, message) from None
    except TandemError as error:
        if error.code not in (ErrorCode.OFFSET_TRIMMED, ErrorCode.STREAM_DELETED):
            raise
        return None
