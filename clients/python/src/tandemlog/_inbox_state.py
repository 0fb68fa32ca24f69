"""What an inbox of a consumer group and its attempts share."""

import asyncio
from typing import NamedTuple

from ._group import GroupContext, logger
from ._inbox_cursors import InboxCursors
from .values import StreamState

MIN_WAIT_SECONDS = 0.1


class StaleFollowError(Exception):
    """The follow is not at the position, or its stream is deleted."""


class InputId(NamedTuple):
    """Tells an input from one that has its offset after a restore."""

    end_offset: int
    timestamp: int


class InboxState:
    __slots__ = (
        "_is_expiry_unobserved",
        "_sleep",
        "context",
        "cursors",
        "discarded_reply_bytes",
        "exhausted_input",
        "has_heartbeat_failed",
        "has_reply_stalled",
        "is_stale",
        "is_stopped",
        "last_submitted",
        "may_be_owner",
        "postponement_count",
        "retry_delay_seconds",
        "skipped_end_offset",
        "stream",
        "unanswered_offset",
        "unbatched_end_offset",
    )

    def __init__(self, context: GroupContext, stream: str, is_initial: bool) -> None:
        """`is_initial` says that the stream is older than this host's assignment of it."""
        self.context = context
        self.stream = stream
        self.is_stopped = False
        # Whether the cluster may have lost data since the follow has opened.
        self.is_stale = False
        self.may_be_owner = False
        # The size of a reply for which there was no memory. The next attempt reserves it first.
        self.discarded_reply_bytes = 0
        # Whether that reply was discarded after it had stalled.
        self.has_reply_stalled = False
        # Whether an isolated attempt at this input has got no second connection.
        self.has_heartbeat_failed = False
        # As of this host's latest reply as the owner. None if they must be read.
        self.cursors: InboxCursors | None = None
        # The inputs below this offset have been consumed.
        self.skipped_end_offset = 0
        # The inputs below this offset join no batch, because one of them may have failed.
        self.unbatched_end_offset = 0
        # The lowest offset that this host has received, and has not seen consumed.
        self.unanswered_offset: int | None = None
        # The latest input whose reply or dead letter may have committed.
        self.last_submitted: InputId | None = None
        # The input whose last attempt has failed, and why. Only its dead letter stores that.
        self.exhausted_input: tuple[InputId, str] | None = None
        # The consecutive attempts that an outage or a quota has ended.
        self.postponement_count = 0
        # The wait before the next follow.
        self.retry_delay_seconds: float = 0
        self._is_expiry_unobserved = is_initial
        self._sleep: asyncio.Future[None] | None = None

    async def read_state(self) -> StreamState:
        """Returns the stream's state, and warns of inputs that a delete or an expiry removed."""
        with await self.context.claim_permits.acquire():
            state = await self.context.stat_stream(self.stream)
        names = self.context.cursor_names
        self.may_be_owner |= state.cursors.get(names.owner) == self.context.host_id
        end_offset = state.next_offset if state.is_deleted else state.start_offset
        if self.unanswered_offset is not None and self.unanswered_offset < end_offset:
            message = (
                "offsets %d to %d of %r were deleted or expired before this host answered them"
            )
            logger.warning(message, self.unanswered_offset, end_offset - 1, self.stream)
            self.unanswered_offset = None
        elif self._is_expiry_unobserved and state.start_offset and names.owner not in state.cursors:
            message = "%r has expired at offset %d, and any inputs that waited then have no reply"
            logger.warning(message, self.stream, state.start_offset)
        self._is_expiry_unobserved = False
        return state

    async def sleep(self, seconds: float | None) -> None:
        """Sleeps for `seconds` if that is given, but no longer than until `end_sleep`."""
        if not self.is_stopped:
            loop = asyncio.get_running_loop()
            self._sleep = loop.create_future()
            timer = None if seconds is None else loop.call_later(seconds, self.end_sleep)
            try:
                await self._sleep
            finally:
                self._sleep = None
                if timer:
                    timer.cancel()

    def end_sleep(self) -> None:
        if self._sleep and not self._sleep.done():
            self._sleep.set_result(None)
