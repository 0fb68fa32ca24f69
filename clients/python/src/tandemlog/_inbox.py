"""Follows one stream of a consumer group, as docs/internals/consumer-groups.md defines."""

import asyncio
import contextlib
from typing import Protocol

from ._attempt import Attempt
from ._attempt_memory import Reservation, get_input_bytes
from ._group import COMMIT_TIMEOUT_SECONDS, GroupContext, is_transient, logger
from ._inbox_cursors import InboxCursors, create_release
from ._inbox_state import MIN_WAIT_SECONDS, InboxState, StaleFollowError
from ._input_follow import InputFollow, resolve_position
from .errors import END_OF_STREAM_CODES, ErrorCode, TandemError
from .transaction import Transaction
from .values import EARLIEST, Ended, Opened, Position, Record

_ERROR_DELAY_SECONDS = 5
# How long a granted reservation waits for its input to arrive again.
_RESERVATION_SECONDS = 5
# An inbox waits behind the others for memory at its first input, and then once in this many.
_INPUTS_PER_TURN = 64


class InboxListener(Protocol):
    def on_inbox_ended(self, stream: str, end_offset: int | None) -> None:
        """Gets the end offset of a stream that has ended, or None after a stop."""

    def fail_host(self, error: BaseException) -> None: ...


class Inbox(InboxState):
    """Holds an input only during an attempt. After any other outcome it follows its stream again.

    It has a task only while it has work, because a host can have many idle inboxes.
    """

    __slots__ = ("_follow", "_is_check_due", "_is_ended", "_listener", "_reservation", "task")

    def __init__(
        self, context: GroupContext, stream: str, listener: InboxListener, is_initial: bool
    ) -> None:
        super().__init__(context, stream, is_initial)
        self.task: asyncio.Task[None] | None = None
        self._listener = listener
        self._follow: InputFollow | None = None
        self._is_ended = False
        # Whether the position must be checked before the next follow.
        self._is_check_due = False
        # Set from the wait for memory until the input has arrived again.
        self._reservation: Reservation | None = None

    def wake(self) -> None:
        """Starts the inbox, or makes it act on `is_stopped`, `is_stale` or its follow's events."""
        if self.task is None and not (self._is_ended or self.context.is_ended):
            self.task = asyncio.create_task(self._run_steps())
        elif self.is_stopped:
            self.end_sleep()

    def cancel(self) -> None:
        """Ends the inbox at once, as its host ends."""
        self.is_stopped = self._is_ended = True
        self._close_follow()
        if self.task:
            self.task.cancel()

    def create_release(self) -> Transaction:
        return create_release(self.context.cursor_names, self.stream, self.context.host_id)

    async def _release_ownership(self) -> None:
        """If this fails, the next host claims the inbox after the handover's timeout."""
        if self.may_be_owner:
            with contextlib.suppress(TandemError):
                await self.context.commit_on_inbox(self.create_release())

    async def _run_steps(self) -> None:
        try:
            while not (self.is_stopped or self._is_ended):
                if not await self._try_step():
                    return
            if not self._is_ended:
                self._close_follow()
                await self._release_ownership()
                self._end_inbox(None)
        except (Exception, asyncio.CancelledError) as error:
            if not self.context.is_ended:
                self._listener.fail_host(error)
        finally:
            self.task = None

    async def _try_step(self) -> bool:
        """Returns False if the inbox must wait for its follow."""
        try:
            if self.is_stale:
                self.is_stale = False
                self._is_check_due |= self.last_submitted is not None
                self._close_follow()
            if self._follow:
                return await self._take_event(self._follow)
            await self._open_follow()
        except StaleFollowError:
            self._close_follow(MIN_WAIT_SECONDS)
        except TandemError as error:
            self._close_follow(self._report_error(error))
        return True

    async def _open_follow(self) -> None:
        delay_seconds, self.retry_delay_seconds = self.retry_delay_seconds, 0
        if delay_seconds:
            await self.sleep(delay_seconds)
        start = self.context.position_start
        if self._is_check_due and not self.is_stopped:
            start = await self._check_position()
            self._is_check_due = False
        if reservation := self._reservation:
            while not (reservation.is_granted or reservation.is_released or self.is_stopped):
                await self.sleep(None)
            asyncio.get_running_loop().call_later(_RESERVATION_SECONDS, reservation.release)
        if not self.is_stopped:
            self._follow = InputFollow(self.context, self.stream, start, self.wake)

    def _close_follow(self, min_delay_seconds: float = 0) -> None:
        if self._follow:
            self._follow.close()
        if self._reservation:
            self._reservation.release()
        self._follow = self._reservation = self.cursors = None
        self.skipped_end_offset = 0
        self.retry_delay_seconds = max(self.retry_delay_seconds, min_delay_seconds)

    async def _take_event(self, follow: InputFollow) -> bool:
        event = follow.take_event()
        if type(event) is Record:
            attempt = self._create_attempt(follow, event)
            # The attempt drops the input as soon as it needs it no longer.
            del event
            if attempt and not await attempt.consume_input():
                self._close_follow()
        elif type(event) is Ended:
            await self._on_follow_ended(event.error, follow.subscription.next_offset)
        elif type(event) is Opened:
            await self._on_follow_opened(follow, event.offset)
        elif event is None:
            return False
        return True

    def _create_attempt(self, follow: InputFollow, record: Record) -> Attempt | None:
        if record.offset < self.skipped_end_offset:
            return None
        if self.unanswered_offset is None:
            self.unanswered_offset = record.offset
        memory, byte_count = self.context.input_memory, get_input_bytes(record)
        awaited, self._reservation = self._reservation, None
        has_priority = awaited is not None or follow.taken_input_count % _INPUTS_PER_TURN != 0
        follow.taken_input_count += 1
        if awaited:
            awaited.release()
        if reservation := memory.try_reserve(byte_count, has_priority):
            return Attempt(self, follow, record, reservation)
        self._close_follow()
        self._reservation = memory.request_reservation(byte_count, self.end_sleep)
        return None

    async def _on_follow_opened(self, follow: InputFollow, offset: int) -> None:
        if follow.is_past_tail():
            self._is_check_due = True
            raise StaleFollowError
        if self.unanswered_offset is not None and self.unanswered_offset < offset:
            # Another host has answered that input, or it has expired.
            await self.read_state()
            self.unanswered_offset = None

    async def _on_follow_ended(self, error: TandemError, next_offset: int) -> None:
        if error.code in END_OF_STREAM_CODES:
            self._close_follow()
            if self.unanswered_offset is not None:
                await self.read_state()
            self._end_inbox(next_offset)
        elif error.code == ErrorCode.OFFSET_TRIMMED:
            if self.unanswered_offset is None and next_offset >= 0:
                self.unanswered_offset = next_offset
            self._is_check_due = True
            self._close_follow()
        else:
            raise error

    def _end_inbox(self, end_offset: int | None) -> None:
        self._is_ended = True
        self._listener.on_inbox_ended(self.stream, end_offset)

    async def _check_position(self) -> Position:
        """Moves the position to the first input that needs a reply. Returns the follow's start."""
        context = self.context
        connection_number = context.get_connection_number()
        state = await self.read_state()
        if state.is_deleted:
            return EARLIEST
        stored = InboxCursors.read_state(context.cursor_names, state)
        position = state.cursors.get(context.cursor_names.position, state.start_offset)
        corrected = min(max(position, state.first_offset), state.next_offset)
        last = self.last_submitted
        if last and stored.owner == context.host_id and corrected == position <= last.end_offset:
            # The records that have replaced lost inputs are newer than those inputs.
            start = Position.time(last.timestamp + 1)
            offset = await resolve_position(context, self.stream, start, COMMIT_TIMEOUT_SECONDS)
            corrected = corrected if offset is None else min(corrected, offset)
        if corrected != position:
            changed = InboxCursors(corrected, stored.owner)
            change = stored.create_change(context.cursor_names, self.stream, changed)
            # The warning comes first, because a commit with an unknown outcome is not repeated.
            if corrected > position:
                message = "offsets %d to %d of %r were trimmed before they were consumed"
                logger.warning(message, position, corrected - 1, self.stream)
            else:
                message = "position %d of %r is past the answered inputs, and moves back to %d"
                logger.warning(message, position, self.stream, corrected)
            await context.commit_on_inbox(change, connection_number)
        self.last_submitted = self.unanswered_offset = None
        return context.position_start

    def _report_error(self, error: TandemError) -> float:
        """Logs an error that needs attention, and returns the delay before the next try."""
        is_expected = error.code in (ErrorCode.CONDITION_FAILED, ErrorCode.CLIENT_CLOSED) or (
            error.code == ErrorCode.STREAM_DELETED and error.stream == self.stream
        )
        if error.code == ErrorCode.PERMISSION_DENIED and error.stream == self.stream:
            self._listener.fail_host(error)
        elif error.code == ErrorCode.HISTORY_CHANGED:
            self._is_check_due, self.unanswered_offset = True, None
            logger.warning("replies of %r may be lost or repeated: %s", self.stream, error)
        elif not (is_expected or is_transient(error)):
            logger.error("cannot consume %r, and will try again: %s", self.stream, error)
            return _ERROR_DELAY_SECONDS
        return MIN_WAIT_SECONDS
