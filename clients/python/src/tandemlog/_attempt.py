"""The claim and the attempt for one input, as docs/internals/consumer-groups.md defines them."""

import asyncio
import contextlib
import traceback

from ._attempt_memory import Reservation, get_input_bytes
from ._attempt_scheduler import AttemptSlot
from ._background_heartbeat import BackgroundHeartbeat, get_background_id
from ._group import COMMIT_TIMEOUT_SECONDS, has_transient_cause, is_transient, logger
from ._handler_exit import exit_listener
from ._inbox_cursors import InboxCursors
from ._inbox_state import MIN_WAIT_SECONDS, InboxState, InputId, StaleFollowError
from ._input_follow import NO_CONNECTION, InputFollow, resolve_position
from .errors import ErrorCode, TandemError
from .transaction import Transaction
from .values import Position, Record

_HANDOVER_ROUNDS = 60
_MAX_ISOLATED_ATTEMPTS = 2
_MAX_WAIT_SECONDS = 1
_MAX_RETRY_DELAY_SECONDS = 60
# A transaction that takes longer waits for an outage or a quota, and so is stalled.
_STALL_SECONDS = 5
_DISCARDED_REPLY_DELAY_SECONDS = 30
_HEARTBEAT_RETRY_SECONDS = 5
_MAX_ERROR_CHARACTERS = 1000
_MAX_COPIED_HEADER_BYTES = 60_000


class Attempt:
    __slots__ = (
        "_background_heartbeat",
        "_batch",
        "_context",
        "_end_position",
        "_follow",
        "_has_exited",
        "_has_isolation_ended",
        "_inbox",
        "_input_id",
        "_is_checking_input",
        "_isolation_timer",
        "_offset",
        "_reservations",
        "_reserved_reply_bytes",
        "_slot",
        "_slot_release",
    )

    def __init__(
        self, inbox: InboxState, follow: InputFollow, record: Record, reservation: Reservation
    ) -> None:
        self._inbox = inbox
        self._context = inbox.context
        self._follow = follow
        self._offset = record.offset
        self._input_id = InputId(record.offset + 1, record.timestamp)
        # The position after the batch's last input. Most attempts never need it.
        self._end_position: Position | None = None
        self._batch = [record]
        self._reservations = [reservation]
        self._slot: AttemptSlot | None = None
        self._slot_release: asyncio.Task[None] | None = None
        self._isolation_timer: asyncio.Task[None] | None = None
        self._has_isolation_ended = self._has_exited = False
        # It stays set after an error of that check, which says nothing about the reply.
        self._is_checking_input = False
        self._reserved_reply_bytes = 0
        self._background_heartbeat: BackgroundHeartbeat | None = None

    async def consume_input(self) -> bool:
        """Returns whether the position is past the input, so that the follow can go on."""
        inbox = self._inbox
        cursors, inbox.cursors = inbox.cursors, None
        try:
            if cursors is None or cursors.position != self._offset:
                cursors = await self._claim_inbox()
            if cursors:
                await self._run_as_owner(cursors)
        finally:
            self._drop_inputs()
            await self._release_slot(has_counts=self._isolation_timer is not None)
        is_consumed = self._offset < inbox.skipped_end_offset
        if is_consumed:
            inbox.unanswered_offset = inbox.exhausted_input = None
            inbox.postponement_count = inbox.discarded_reply_bytes = 0
            inbox.has_reply_stalled = inbox.has_heartbeat_failed = False
        return is_consumed

    async def _claim_inbox(self) -> InboxCursors | None:
        """Returns None if the input has been consumed, or the inbox is stopped."""
        inbox, context = self._inbox, self._context
        wait_seconds, first_round = MIN_WAIT_SECONDS, context.round_count
        while not inbox.is_stopped:
            connection_number = context.get_connection_number()
            state = await inbox.read_state()
            stored = InboxCursors.read_state(context.cursor_names, state)
            position = state.cursors.get(context.cursor_names.position, state.start_offset)
            if state.is_deleted or self._offset > position:
                raise StaleFollowError
            # An expiry has removed the position that was past the earlier inputs.
            inbox.skipped_end_offset = max(position, state.start_offset)
            if self._offset < inbox.skipped_end_offset:
                return None
            has_live_owner = stored.owner != context.host_id and stored.owner in context.members
            is_handover = has_live_owner and context.round_count - first_round < _HANDOVER_ROUNDS
            if is_handover or self._is_owner_blocked(stored) or self._awaits_other_suspects(stored):
                await inbox.sleep(wait_seconds)
                wait_seconds = min(2 * wait_seconds, _MAX_WAIT_SECONDS)
                continue
            claimed = await self._commit_claim(stored, connection_number)
            # An expiry also leaves these cursors at 0, so only another read can exclude one.
            if not stored.position == stored.owner == 0:
                return claimed
        return None

    def _is_owner_blocked(self, stored: InboxCursors) -> bool:
        """Returns whether the owner runs an isolated attempt, which may block its heartbeats."""
        return (
            stored.get_counts_at(self._offset).suspect_attempts > 0
            and stored.owner != self._context.host_id
            and get_background_id(stored.owner) in self._context.members
        )

    def _awaits_other_suspects(self, stored: InboxCursors) -> bool:
        """A silent member may be a dead predecessor, whose suspects are scheduled with this one."""
        context, counts = self._context, stored.get_counts_at(self._offset)
        return (
            context.has_unconfirmed_member
            and stored.owner != 0
            and stored.owner not in context.members
            and counts.suspect_attempts > 0
            and counts.isolated_attempts < _MAX_ISOLATED_ATTEMPTS
        )

    async def _commit_claim(
        self, stored: InboxCursors, connection_number: int
    ) -> InboxCursors | None:
        """Returns None if the inbox is stopped, or the input has become a dead letter."""
        inbox, context, names = self._inbox, self._context, self._context.cursor_names
        counts = stored.get_counts_at(self._offset)
        is_takeover = (
            stored.owner not in (0, context.host_id) and stored.owner not in context.members
        )
        if is_takeover and counts.isolated_attempts >= _MAX_ISOLATED_ATTEMPTS:
            reason = f"its host died during {counts.isolated_attempts} attempts that ran alone"
            await self._commit_dead_letter(stored, reason)
            return None
        if is_takeover or (counts.failures and stored.owner != context.host_id):
            inbox.unbatched_end_offset = self._offset + context.settings.max_batch_size
        claimed = InboxCursors(self._offset, context.host_id).with_counts(counts.failures)
        if is_takeover:
            slot = await self._acquire_slot(counts.suspect_attempts + 1)
            isolated_attempts = counts.isolated_attempts + slot.is_isolated
            claimed = claimed.with_counts(counts.failures, slot.level, isolated_attempts)
        if inbox.is_stopped:
            return None
        if claimed != stored:
            claim = stored.create_change(names, inbox.stream, claimed)
            claim.expect_cursor(inbox.stream, names.failures, stored.failures)
            if is_takeover:
                claim.expect_cursor(inbox.stream, names.isolated_attempts, stored.isolated_attempts)
                claim.expect_cursor(context.settings.get_members_stream(), str(stored.owner), 0)
            inbox.may_be_owner = True
            await context.commit_on_inbox(claim, connection_number)
        if self._has_isolation_ended:
            # The isolation has ended before the claim, so the next claim must remove its count.
            raise StaleFollowError
        return claimed

    async def _acquire_slot(self, level: int) -> AttemptSlot:
        """Returns once the slot is granted, or the inbox is stopped."""
        inbox = self._inbox
        if level > 0 and inbox.has_heartbeat_failed:
            # An isolated slot would stop the other inboxes at each further failure.
            await self._start_background_heartbeat()
        slot = self._slot = self._context.attempts.request_slot(level, inbox.end_sleep)
        while not (slot.is_granted or inbox.is_stopped):
            await inbox.sleep(None)
        if slot.is_granted and slot.is_isolated:
            logger.warning("%s was in progress when several hosts died, and runs alone", self)
            end_time = asyncio.get_running_loop().time() + slot.get_period_seconds()
            if not self._background_heartbeat:
                await self._start_background_heartbeat()
            self._isolation_timer = asyncio.create_task(self._end_isolation_at(slot, end_time))
        return slot

    async def _start_background_heartbeat(self) -> None:
        """Without those heartbeats, a handler that blocks would count as this host's death."""
        self._background_heartbeat = BackgroundHeartbeat(self._context)
        if not await self._background_heartbeat.start():
            self._inbox.has_heartbeat_failed = True
            self._inbox.retry_delay_seconds = _HEARTBEAT_RETRY_SECONDS
            logger.warning("%s waits for a second connection for heartbeats", self)
            raise StaleFollowError

    async def _end_isolation_at(self, slot: AttemptSlot, end_time: float) -> None:
        removal_event = self._context.removal_event = asyncio.Event()
        # The higher level lets the other suspects run first, even if this handler hangs.
        suspect_attempts = slot.level + 1
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(end_time):
                # A handler that blocks gets this host removed, but keeps its inbox.
                while await removal_event.wait() and await self._is_owner():
                    removal_event.clear()
                suspect_attempts = 0
        self._has_isolation_ended = True
        await self._withdraw_counts(suspect_attempts)

    async def _is_owner(self) -> bool:
        context = self._context
        try:
            state = await context.stat_stream(self._inbox.stream)
        except TandemError:
            return False
        return state.cursors.get(context.cursor_names.owner) == context.host_id

    def _release_stalled_slot(self, slot: AttemptSlot) -> None:
        """The handler has returned, so this input is no suspect, and prevents no isolation."""
        if not slot.is_isolated:
            self._context.attempts.release_slot(slot)
        if slot.level > 0:
            self._slot_release = asyncio.create_task(self._release_slot(has_counts=True))

    async def _release_slot(self, *, has_counts: bool) -> None:
        context = self._context
        try:
            if self._isolation_timer:
                self._isolation_timer.cancel()
            is_ending = context.is_ended or self._has_exited
            if has_counts and self._inbox.cursors is None and not is_ending:
                await self._withdraw_counts(0)
        finally:
            if self._background_heartbeat:
                self._background_heartbeat.stop()
            if self._slot:
                context.attempts.release_slot(self._slot)

    async def _withdraw_counts(self, suspect_attempts: int) -> None:
        """Records that this host has survived the input, even if it is no longer the owner."""
        stream, names = self._inbox.stream, self._context.cursor_names
        withdrawal = Transaction(sender=stream, ordered=False)
        withdrawal.expect_cursor(stream, names.position, self._offset)
        withdrawal.remove_cursor(stream, names.isolated_attempts)
        if suspect_attempts == 0:
            withdrawal.remove_cursor(stream, names.suspect_attempts)
        else:
            withdrawal.set_cursor(stream, names.suspect_attempts, suspect_attempts)
        with contextlib.suppress(TandemError):
            await self._context.commit(withdrawal)

    async def _run_as_owner(self, cursors: InboxCursors) -> None:
        inbox, settings = self._inbox, self._context.settings
        if inbox.exhausted_input and inbox.exhausted_input[0] == self._input_id:
            await self._commit_dead_letter(cursors, inbox.exhausted_input[1])
            return
        if cursors.failures >= settings.max_attempts:
            await self._commit_dead_letter(cursors, f"{cursors.failures} attempts have failed")
            return
        if inbox.discarded_reply_bytes:
            await self._reserve_reply_memory()
        if self._slot is None:
            await self._acquire_slot(0)
        if inbox.is_stopped:
            return
        last_id = self._extend_batch()
        answered = InboxCursors(last_id.end_offset, cursors.owner)
        outcome = await self._call_handler(cursors, answered)
        if outcome is None:
            return
        if isinstance(outcome, BaseException):
            failure = outcome
        else:
            try:
                await self._commit_outcome(outcome, answered, last_id)
                return
            except TandemError as error:
                is_closed = error.code == ErrorCode.CLIENT_CLOSED
                if is_transient(error) or is_closed or self._is_checking_input:
                    raise
                failure = error
        if has_transient_cause(failure):
            inbox.postponement_count += 1
            inbox.retry_delay_seconds = self._get_retry_delay(inbox.postponement_count)
            logger.warning("%s waits for the cluster: %r", self, failure)
            return
        inbox.unbatched_end_offset = max(inbox.unbatched_end_offset, answered.position)
        if answered.position == self._offset + 1:
            await self._record_failure(cursors, failure)

    async def _reserve_reply_memory(self) -> None:
        """Returns once there is room for the reply that was discarded, or the inbox is stopped."""
        inbox, context = self._inbox, self._context
        self._reserved_reply_bytes, inbox.discarded_reply_bytes = inbox.discarded_reply_bytes, 0
        memory = context.retry_memory if inbox.has_reply_stalled else context.reply_memory
        reservation = memory.request_reservation(self._reserved_reply_bytes, inbox.end_sleep)
        self._reservations.append(reservation)
        while not (reservation.is_granted or inbox.is_stopped):
            await inbox.sleep(None)

    def _extend_batch(self) -> InputId:
        """Adds the received inputs that may share the transaction, and returns the last id."""
        is_unbatched = self._offset < self._inbox.unbatched_end_offset
        max_count = 1 if is_unbatched else self._context.settings.max_batch_size
        while len(self._batch) < max_count and (record := self._follow.peek_input()):
            reservation = self._context.input_memory.try_reserve(get_input_bytes(record), True)
            if reservation is None:
                break
            while self._follow.take_event() is not record:
                pass
            self._batch.append(record)
            self._reservations.append(reservation)
        last = self._batch[-1]
        return InputId(last.offset + 1, last.timestamp)

    async def _call_handler(
        self, cursors: InboxCursors, answered: InboxCursors
    ) -> Transaction | BaseException | None:
        """Returns the reply, why the handler has failed, or None if the reply was discarded.

        The handler has a task of its own, which it may cancel.
        """
        try:
            reply = await asyncio.create_task(self._handle_batch(cursors, answered))
        except (SystemExit, KeyboardInterrupt, GeneratorExit):
            # These end the process or this coroutine, and so are no failure of the attempt.
            raise
        except BaseException as error:
            _raise_if_cancelling()
            return error
        _raise_if_cancelling()
        return reply

    async def _handle_batch(
        self, cursors: InboxCursors, answered: InboxCursors
    ) -> Transaction | None:
        """Charges the reply before any other handler can run, so that none accumulate."""
        reply = cursors.create_change(self._context.cursor_names, self._inbox.stream, answered)
        exit_listener.set(self._record_exit)
        try:
            for record in self._batch:
                await self._context.settings.handler(record, reply)
        except SystemExit:
            self._record_exit()
            raise
        return reply if self._try_charge_reply(reply) else None

    def _record_exit(self) -> None:
        """This input kills the host, so the orderly end that follows must leave its counts."""
        # A task that a handler has started can outlast the attempt.
        if self._batch:
            self._has_exited, self._inbox.may_be_owner = True, False

    def _try_charge_reply(self, reply: Transaction) -> bool:
        context = self._context
        reply_bytes = context.core.commits.measure_transaction(reply)
        if reply_bytes <= self._reserved_reply_bytes:
            return True
        excess_bytes = reply_bytes - self._reserved_reply_bytes
        if reservation := context.reply_memory.try_reserve(excess_bytes, True):
            self._reservations.append(reservation)
            return True
        if not context.has_discarded_reply:
            context.has_discarded_reply = True
            logger.warning(
                "replies exceed half of submission_buffer_bytes, so some handlers will run again"
            )
        self._inbox.discarded_reply_bytes = reply_bytes
        return False

    async def _record_failure(self, cursors: InboxCursors, failure: BaseException) -> None:
        inbox = self._inbox
        failure_count = cursors.failures + 1
        is_last = failure_count >= self._context.settings.max_attempts
        # The last failure is not stored, but this transaction shows that the host is the owner.
        failed = cursors.with_counts(cursors.failures if is_last else failure_count)
        await self._commit_for_input(
            cursors.create_change(self._context.cursor_names, inbox.stream, failed)
        )
        logger.warning("attempt %d at %s failed", failure_count, self, exc_info=failure)
        if is_last:
            reason = "".join(traceback.format_exception_only(failure)).strip()
            inbox.exhausted_input = self._input_id, reason[:_MAX_ERROR_CHARACTERS]
        else:
            inbox.retry_delay_seconds = self._get_retry_delay(failure_count)

    def _get_retry_delay(self, attempt_count: int) -> float:
        delay = self._context.settings.retry_delay
        return min(delay * (1 << min(attempt_count - 1, 30)), max(delay, _MAX_RETRY_DELAY_SECONDS))

    async def _commit_dead_letter(self, cursors: InboxCursors, reason: str) -> None:
        context, stream = self._context, self._inbox.stream
        advanced = InboxCursors(self._offset + 1, context.host_id)
        letter = cursors.create_change(context.cursor_names, stream, advanced)
        headers = _create_dead_letter_headers(self._batch[0], reason)
        letter.append(context.settings.dead_letter_stream, self._batch[0].data, headers=headers)
        self._inbox.may_be_owner = True
        await self._commit_outcome(letter, advanced, self._input_id)
        logger.error("moved %s to %r: %r", self, context.settings.dead_letter_stream, reason)

    async def _commit_outcome(
        self, transaction: Transaction, advanced: InboxCursors, last_id: InputId
    ) -> None:
        inbox = self._inbox
        inbox.last_submitted = last_id
        await self._commit_for_input(transaction)
        inbox.cursors, inbox.skipped_end_offset = advanced, advanced.position

    async def _commit_for_input(self, transaction: Transaction) -> None:
        """Sends `transaction` only on connections on which the stream still has the inputs."""
        inbox, context = self._inbox, self._context
        checked_number = self._follow.get_checked_connection_number()
        timeout, stalled_bytes = _STALL_SECONDS, 0
        try:
            while True:
                connection_number = context.get_connection_number()
                try:
                    self._is_checking_input = checked_number != connection_number or inbox.is_stale
                    if self._is_checking_input:
                        position = self._get_end_position()
                        await resolve_position(context, inbox.stream, position, timeout)
                        self._is_checking_input = False
                    await context.commit_on_inbox(transaction, connection_number, timeout)
                    return
                except TandemError as error:
                    if error.is_retryable and not stalled_bytes:
                        self._end_position = self._get_end_position()
                        self._drop_inputs()
                        if self._slot:
                            self._release_stalled_slot(self._slot)
                        timeout = COMMIT_TIMEOUT_SECONDS
                        stalled_bytes = transaction._encode_content().get_buffer_bytes()
                        has_room = context.free_stalled_bytes > 0
                        context.free_stalled_bytes -= stalled_bytes
                        if not has_room:
                            inbox.discarded_reply_bytes = stalled_bytes
                            inbox.has_reply_stalled = True
                            inbox.retry_delay_seconds = _DISCARDED_REPLY_DELAY_SECONDS
                            raise
                    elif error.code != ErrorCode.EXPIRED and (
                        inbox.is_stopped or not error.is_retryable
                    ):
                        raise
                checked_number = NO_CONNECTION
                await inbox.sleep(MIN_WAIT_SECONDS)
        finally:
            context.free_stalled_bytes += stalled_bytes

    def _get_end_position(self) -> Position:
        return self._end_position or self._batch[-1].next_position

    def _drop_inputs(self) -> None:
        self._batch = []
        for reservation in self._reservations:
            reservation.release()

    def __str__(self) -> str:
        return f"offset {self._offset} of {self._inbox.stream!r}"


def _raise_if_cancelling() -> None:
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError


def _create_dead_letter_headers(record: Record, reason: str) -> dict[str, str]:
    header_bytes = sum(len((name + value).encode()) + 6 for name, value in record.headers.items())
    return {
        **(record.headers if header_bytes <= _MAX_COPIED_HEADER_BYTES else {}),
        "dead-letter-stream": record.stream,
        "dead-letter-offset": str(record.offset),
        "dead-letter-sender": record.sender,
        "dead-letter-error": reason.encode(errors="replace").decode(),
    }
