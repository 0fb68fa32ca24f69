"""Consumes one stream of a consumer group, as docs/internals/consumer-groups.md defines."""

import asyncio
import contextlib
import traceback
from typing import NamedTuple

from ._group import GroupContext, is_transient, logger
from ._permits import Permit
from .errors import ErrorCode, TandemError
from .follow import Follow
from .transaction import Transaction
from .values import EARLIEST, Position, Record

_HANDOVER_ROUNDS = 60
_MAX_TAKEOVERS = 3
_MIN_WAIT_SECONDS = 0.1
_MAX_WAIT_SECONDS = 1
_ERROR_DELAY_SECONDS = 5
_MAX_RETRY_DELAY_SECONDS = 60
_MAX_ERROR_CHARACTERS = 1000
_MAX_COPIED_HEADER_BYTES = 60_000


class _Cursors(NamedTuple):
    position: int
    owner: int
    failures: int
    takeovers: int


class _StaleFollowError(Exception):
    """The follow is past the position, or its stream is deleted."""


class Inbox:
    __slots__ = (
        "_context",
        "_cursors",
        "_follow",
        "_later_inputs",
        "_may_be_owner",
        "_skipped_end_offset",
        "_sleep",
        "_takeover_permit",
        "_unbatched_end_offset",
        "is_stopped",
        "stream",
    )

    def __init__(self, context: GroupContext, stream: str) -> None:
        self.stream = stream
        self.is_stopped = False
        self._context = context
        self._follow: Follow | None = None
        # As of this host's latest commit as the owner. None if they must be read.
        self._cursors: _Cursors | None = None
        self._may_be_owner = False
        self._skipped_end_offset = 0
        # The inputs below this offset join no batch, because one of them may have failed.
        self._unbatched_end_offset = 0
        # The inputs after the current one that were taken from the follow for a batch.
        self._later_inputs: list[Record] = []
        self._sleep: asyncio.Future[None] | None = None
        self._takeover_permit: Permit | None = None

    def stop(self) -> None:
        """Makes `run` return after the running attempt."""
        self.is_stopped = True
        if self._follow:
            self._follow.close()
        self._end_sleep()

    async def run(self) -> int | None:
        """Returns the end offset of a stream that has ended, or None after `stop`."""
        start = cursor_start = Position.cursor(self._context.settings.group)
        while not self.is_stopped:
            self._cursors, self._skipped_end_offset, self._later_inputs = None, 0, []
            try:
                with Follow(self._context.core.follows, self.stream, start, False) as self._follow:
                    self._follow._consumer.ends_at_expiry = True
                    start = cursor_start
                    async for record in self._follow:
                        await self._consume_input(record)
                        while self._later_inputs:
                            await self._consume_input(self._later_inputs.pop(0))
                    if not self.is_stopped:
                        end_offset = self._follow.next_offset
                        return -1 if end_offset is None else end_offset
            except _StaleFollowError:
                await self._wait(_MIN_WAIT_SECONDS)
            except TandemError as error:
                if error.code == ErrorCode.OFFSET_TRIMMED:
                    start = EARLIEST
                else:
                    await self._report_error(error)
        if self._may_be_owner:
            await self._release_inbox()
        return None

    async def _consume_input(self, record: Record) -> None:
        """Returns once the position is past `record`, or the inbox is stopped."""
        wait_seconds, first_round = _MIN_WAIT_SECONDS, self._context.round_count
        while not self.is_stopped and record.offset >= self._skipped_end_offset:
            cursors, self._cursors = self._cursors, None
            try:
                if cursors is None or cursors.position != record.offset:
                    is_overdue = self._context.round_count - first_round >= _HANDOVER_ROUNDS
                    with await self._context.claim_permits.acquire():
                        cursors = await self._claim_inbox(record, is_overdue)
                if cursors and not self.is_stopped:
                    self._cursors = await self._run_attempt(record, cursors)
                    self._skipped_end_offset = (self._cursors or cursors).position
                    first_round = self._context.round_count
            except TandemError as error:
                await self._report_error(error)
            finally:
                if self._takeover_permit:
                    self._takeover_permit.release()
                    self._takeover_permit = None
            if record.offset < self._skipped_end_offset:
                return
            if self._cursors:
                delay = self._context.settings.retry_delay
                max_delay = max(delay, _MAX_RETRY_DELAY_SECONDS)
                await self._wait(min(delay * 2 ** min(self._cursors.failures - 1, 30), max_delay))
            else:
                await self._wait(wait_seconds)
                wait_seconds = min(2 * wait_seconds, _MAX_WAIT_SECONDS)

    async def _claim_inbox(self, record: Record, is_overdue: bool) -> _Cursors | None:
        """Returns None if `record` has been consumed, or another host must release the inbox."""
        if self.is_stopped:
            return None
        context = self._context
        state = await context.stat_stream(self.stream)
        names = self._get_cursor_names()
        stored = _Cursors(*(state.cursors.get(name, 0) for name in names))
        self._may_be_owner |= stored.owner == context.host_id
        if state.is_deleted or record.offset > max(stored.position, state.first_offset):
            raise _StaleFollowError
        # An expiry has removed the position that was past the earlier inputs.
        self._skipped_end_offset = max(stored.position, state.start_offset)
        if record.offset < self._skipped_end_offset:
            return None
        has_other_owner = stored.owner not in (0, context.host_id)
        is_takeover = has_other_owner and stored.owner not in context.members
        if is_takeover or stored.failures:
            self._unbatched_end_offset = record.offset + context.settings.max_batch_size
        if has_other_owner and not (is_takeover or is_overdue):
            return None
        claimed = stored._replace(owner=context.host_id, takeovers=stored.takeovers + is_takeover)
        if record.offset > stored.position:
            claimed = _Cursors(record.offset, context.host_id, 0, 0)
        if claimed == stored:
            return stored
        claim = self._create_transaction(stored, claimed)
        claim.expect_cursor(self.stream, names[2], stored.failures)
        if is_takeover:
            claim.expect_cursor(context.settings.get_members_stream(), str(stored.owner), 0)
            if claimed.takeovers == _MAX_TAKEOVERS:
                self._takeover_permit = await context.last_takeover_permits.acquire()
        if self.is_stopped:
            return None
        self._may_be_owner = True
        await self._commit(claim)
        if 0 < stored.position < record.offset:
            message = "offsets %d to %d of %r were trimmed before they were consumed"
            logger.warning(message, stored.position, record.offset - 1, self.stream)
        # An expiry also leaves these cursors at 0, so only another read shows if one came first.
        if stored.position == stored.owner == 0:
            return await self._claim_inbox(record, is_overdue)
        return claimed

    async def _run_attempt(self, record: Record, cursors: _Cursors) -> _Cursors | None:
        """Returns the cursors after a reply, a failure or a dead letter; None if a batch fails."""
        settings = self._context.settings
        advanced = _Cursors(record.offset + 1, cursors.owner, 0, 0)
        failure = None
        if cursors.takeovers > _MAX_TAKEOVERS:
            reason = f"its host died or timed out during {_MAX_TAKEOVERS} attempts"
        elif cursors.failures >= settings.max_attempts:
            reason = f"{cursors.failures} attempts have failed"
        else:
            batch = await self._create_batch(record)
            answered = advanced._replace(position=record.offset + len(batch))
            failure = await self._try_reply(batch, self._create_transaction(cursors, answered))
            if failure is None:
                return answered
            self._unbatched_end_offset = max(self._unbatched_end_offset, answered.position)
            if len(batch) > 1:
                return None
            reason = "".join(traceback.format_exception_only(failure)).strip()
        subject = f"offset {record.offset} of {self.stream!r}"
        if failure is not None and cursors.failures + 1 < settings.max_attempts:
            failed = cursors._replace(failures=cursors.failures + 1, takeovers=0)
            await self._commit(self._create_transaction(cursors, failed))
            logger.warning("attempt %d at %s failed", failed.failures, subject, exc_info=failure)
            return failed
        letter = self._create_transaction(cursors, advanced)
        headers = _create_dead_letter_headers(record, reason)
        await self._commit(letter.append(settings.dead_letter_stream, record.data, headers=headers))
        message = "moved %s to %r: %r"
        logger.error(message, subject, settings.dead_letter_stream, reason, exc_info=failure)
        return advanced

    async def _create_batch(self, record: Record) -> list[Record]:
        """Returns `record`, and the received inputs that may share its transaction."""
        is_unbatched = record.offset < self._unbatched_end_offset
        later_count = 0 if is_unbatched else self._context.settings.max_batch_size - 1
        follow = self._follow
        while len(self._later_inputs) < later_count and follow and follow._subscription.records:
            self._later_inputs.append(await anext(follow))
        return [record, *self._later_inputs[:later_count]]

    async def _try_reply(self, batch: list[Record], reply: Transaction) -> BaseException | None:
        """Returns why the attempt has failed. Raises an error that is not the inputs' fault."""
        try:
            for record in batch:
                await self._context.settings.handler(record, reply)
        except Exception as error:
            return error
        except asyncio.CancelledError as error:
            # The handler may only have awaited something that was cancelled.
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            return error
        try:
            await self._commit(reply)
        except TandemError as error:
            if is_transient(error) or error.code == ErrorCode.CLIENT_CLOSED:
                raise
            return error
        return None

    async def _release_inbox(self) -> None:
        """If this fails, the next host claims the inbox after the handover's timeout."""
        name = self._get_cursor_names()[1]
        release = Transaction(sender=self.stream, ordered=False)
        release.expect_cursor(self.stream, name, self._context.host_id)
        with contextlib.suppress(TandemError):
            await self._commit(release.set_cursor(self.stream, name, 0))

    def _get_cursor_names(self) -> tuple[str, str, str, str]:
        """Returns them in the order of the fields of `_Cursors`."""
        group = self._context.settings.group
        return group, f"{group}/owner", f"{group}/failures", f"{group}/takeovers"

    def _create_transaction(self, expected: _Cursors, changed: _Cursors) -> Transaction:
        names = self._get_cursor_names()
        transaction = Transaction(sender=self.stream, ordered=False)
        transaction.expect_cursor(self.stream, names[0], expected.position)
        transaction.expect_cursor(self.stream, names[1], expected.owner)
        for name, old_value, new_value in zip(names, expected, changed, strict=True):
            if new_value != old_value:
                transaction.set_cursor(self.stream, name, new_value)
        return transaction

    async def _commit(self, transaction: Transaction) -> None:
        """Committing the same object again is a retry, never a second copy."""
        while True:
            try:
                with await self._context.commit_permits.acquire():
                    return await self._context.commit(transaction)
            except TandemError as error:
                if self.is_stopped or not error.is_retryable:
                    raise
            await self._wait(_MIN_WAIT_SECONDS)

    async def _report_error(self, error: TandemError) -> None:
        is_expected = error.code in (ErrorCode.CONDITION_FAILED, ErrorCode.CLIENT_CLOSED) or (
            error.code == ErrorCode.STREAM_DELETED and error.stream == self.stream
        )
        if error.code == ErrorCode.HISTORY_CHANGED:
            logger.warning("replies of %r may be lost or repeated: %s", self.stream, error)
        elif not (is_expected or is_transient(error)):
            logger.error("cannot consume %r, and will try again: %s", self.stream, error)
            await self._wait(_ERROR_DELAY_SECONDS)
        await self._wait(_MIN_WAIT_SECONDS)

    async def _wait(self, seconds: float) -> None:
        """Sleeps, but no longer than until `stop`."""
        if not self.is_stopped:
            loop = asyncio.get_running_loop()
            self._sleep = loop.create_future()
            timer = loop.call_later(seconds, self._end_sleep)
            try:
                await self._sleep
            finally:
                timer.cancel()

    def _end_sleep(self) -> None:
        if self._sleep and not self._sleep.done():
            self._sleep.set_result(None)


def _create_dead_letter_headers(record: Record, reason: str) -> dict[str, str]:
    header_bytes = sum(len((name + value).encode()) + 6 for name, value in record.headers.items())
    return {
        **(record.headers if header_bytes <= _MAX_COPIED_HEADER_BYTES else {}),
        "dead-letter-stream": record.stream,
        "dead-letter-offset": str(record.offset),
        "dead-letter-sender": record.sender,
        "dead-letter-error": reason[:_MAX_ERROR_CHARACTERS].encode(errors="replace").decode(),
    }
