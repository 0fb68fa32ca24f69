"""Sends transactions, interprets their results and enforces deadlines."""

import asyncio
import heapq
from collections import deque
from collections.abc import Iterable
from typing import cast

from . import _wire as wire
from ._chain import IN_FLIGHT, UNSENT, PendingCommit, SenderChain, Waiter
from ._commit_future import CommitFuture, RefusedFuture
from ._connection import GatewayConnection
from ._deadlines import CommitDeadlines
from ._gateway_outage import OUTAGE_CONDITION, GatewayOutage, is_gateway_refusal
from ._limits import COMMIT_OVERHEAD_BYTES
from ._retries import RetryScheduler
from ._sequences import SequenceTable
from ._stopped_senders import StoppedSenders
from ._wire import MalformedFrameError, Reader
from ._zstd import Compressor
from .errors import ErrorCode, TandemError, copy_error, create_timeout_message
from .settings import Settings
from .transaction import EncodedTransaction, Transaction
from .values import CommitResult

COMMITTED, DUPLICATE, KEY_MISMATCH, ABORTED, REFUSED, RESEND, EXPIRED = range(7)

_QUOTA_DEADLINE_MARGIN_SECONDS = 0.1


class CommitPipeline:
    def __init__(
        self, gateway: GatewayConnection, settings: Settings, compressor: Compressor | None
    ) -> None:
        self.window_bytes = 0
        # Identifies the current connection, or the next one while there is none.
        self.connection_number = 0
        # Set while the submission buffer is below its limit, so that any valid transaction fits.
        self.writable = asyncio.Event()
        self.writable.set()
        self.stopped_senders = StoppedSenders()
        # Set while every call has its result or has reached its timeout.
        self._calls_ended = asyncio.Event()
        self._calls_ended.set()
        self._waiter_count = 0
        self._gateway = gateway
        self._compressor = compressor
        self._loop = gateway.loop
        self._sequences = SequenceTable[PendingCommit](gateway)
        self._retries = RetryScheduler(self._queue_to_send, self._limit_outage_share)
        self._chains: dict[object, SenderChain] = {}
        self._deadlines = CommitDeadlines(self._list_commits, self._on_deadline)
        # Serves the chains in turn, so that one pipelining sender cannot keep the whole window.
        self._send_queue: deque[SenderChain] = deque()
        # A heap of the chains that had more to send after a turn, by their next ordinal. It
        # alternates with `_send_queue`, in which a busy sender would fall behind in an overload.
        self._age_queue: list[tuple[int, SenderChain]] = []
        self._is_turn_of_age = False
        # An ordered set. Other transactions can wait for those of unknown outcome, and fill the
        # window meanwhile, so a retransmission does not wait for the window.
        self._retransmitting_chains: dict[SenderChain, None] = {}
        # The chains with the backlog of an outage, and their part of `_charged_bytes`.
        self._backlog_queue: deque[SenderChain] = deque()
        self._backlog_bytes = 0
        self._fails_fast = settings.fail_fast
        self._buffer_limit_bytes = settings.submission_buffer_bytes
        self._buffer_bytes = 0
        self._submission_count = 0
        # Whether a commit has been answered during an outage, or has found the buffer full.
        self._has_other_demand = False
        self._charged_bytes = 0
        # Set from a refusal by the whole gateway until it has answered every transmission.
        self._cut_off_refusal: TandemError | None = None
        self._gateway_outage = GatewayOutage(
            self._loop,
            lambda: not gateway.is_ready and self._close_reason is None,
            lambda refusal: self._fail_waiting_commits(self._list_commits(), refusal),
        )
        self._close_reason: TandemError | None = None

    def submit_for_host(
        self, transaction: Transaction, timeout: float, connection_number: int | None
    ) -> asyncio.Future[CommitResult]:
        """Submits a consumer group's unordered transaction, even if the buffer is full.

        With `connection_number`, it is sent only on that connection, and otherwise ends as EXPIRED.
        After any error it starts again, so its conditions must prevent a second copy.
        """
        earlier = cast("PendingCommit | None", transaction._pending)
        if earlier and isinstance(earlier.outcome, TandemError):
            transaction._pending = None
        if connection_number not in (None, self.connection_number):
            return _create_refusal(_create_disconnection_error())
        future = self.submit(transaction, timeout, is_buffer_limited=False)
        if commit := cast("PendingCommit | None", transaction._pending):
            commit.is_bound_to_connection = connection_number is not None
        return future

    def submit(
        self, transaction: Transaction, timeout: float, *, is_buffer_limited: bool = True
    ) -> asyncio.Future[CommitResult]:
        try:
            commit = self._get_submission(transaction, is_buffer_limited)
            if self._close_reason and commit.outcome is None:
                raise copy_error(self._close_reason, is_outcome_known=False)
        except TandemError as error:
            return _create_refusal(copy_error(error, is_outcome_known=error.is_outcome_known))
        waiter = Waiter(CommitFuture(loop=self._loop), timeout, self._loop.time() + timeout)
        if commit.outcome is None:
            commit.waiters.append(waiter)
            self._waiter_count += 1
            self._calls_ended.clear()
            cause = commit.chain.last_error
            if cause and commit.chain.is_backing_off and self._should_fail_fast(cause):
                self._fail_waiting_commit(commit, cause)
                # A loop that retries at once must yield, or the chain would never be resumed.
                return _create_refusal(waiter.future.exception())
            self._deadlines.watch_deadline(commit, waiter.deadline)
        else:
            _notify_waiters([waiter], commit.outcome)
        return waiter.future

    def _get_submission(self, transaction: Transaction, is_buffer_limited: bool) -> PendingCommit:
        """Returns the earlier submission that this call retries, or else starts a new one."""
        content = transaction._encode_content(self._compressor)
        earlier = cast("PendingCommit | None", transaction._pending)
        error = earlier.outcome if earlier and isinstance(earlier.outcome, TandemError) else None
        if content.series and error and error.is_retryable:
            message = (
                "the transaction's series has stopped, so this object cannot be committed again;"
                " continue with a new series"
            )
            raise TandemError(
                ErrorCode.INVALID_REQUEST, message, is_outcome_known=error.is_outcome_known
            )
        if earlier and earlier.is_error_unreported and earlier.owner is self:
            # Its successors may have committed, which the caller must learn before it starts again.
            earlier.is_error_unreported = False
            return earlier
        if earlier and not earlier.can_start_again():
            if earlier.owner is self or (earlier.outcome is not None and not content.is_keyed):
                return earlier
            if not content.is_keyed:
                message = (
                    "the transaction is pending in another client; only a transaction with an"
                    " idempotency key can be retried through a different client"
                )
                raise TandemError(ErrorCode.INVALID_REQUEST, message, is_outcome_known=False)
        if self._close_reason:
            raise copy_error(self._close_reason, is_outcome_known=not content.is_keyed)
        position = earlier.gap_position if earlier else None
        try:
            self.stopped_senders.check_turn(content, position)
            self._reserve_buffer(content, is_buffer_limited)
        except TandemError:
            if content.series:
                content.series._is_stopped = True
            raise
        if position:
            self.stopped_senders.record_resubmission(content.sender)
        key = content.sender if content.is_ordered else object()
        chain = self._chains.get(key)
        if chain is None:
            chain = self._chains[key] = SenderChain(key, self._sequences)
        commit = transaction._pending = PendingCommit(self, content, chain)
        if earlier and not (error and error.is_outcome_known):
            commit.first_call_time = earlier.first_call_time
        commit.ordinal = self._submission_count
        self._submission_count += 1
        chain.append_commit(commit)
        if chain.failure_count:
            self._retries.outage_chains.update_chain(chain)
        self._queue_to_send(chain)
        return commit

    def _reserve_buffer(self, content: EncodedTransaction, is_buffer_limited: bool) -> None:
        if is_buffer_limited and not self.writable.is_set():
            self._has_other_demand = True
            message = f"submission_buffer_bytes ({self._buffer_limit_bytes}) are in use"
            raise TandemError(ErrorCode.OVERLOADED, message, is_outcome_known=not content.is_keyed)
        self._buffer_bytes += content.get_buffer_bytes()
        if self._buffer_bytes >= self._buffer_limit_bytes:
            self.writable.clear()

    def on_connected(self, window_bytes: int) -> None:
        self.window_bytes = window_bytes
        self._sequences.schedule_report()

    def on_window(self, reader: Reader) -> None:
        self.window_bytes = reader.read_varint()
        if partition := reader.read_tagged_fields().get(wire.WINDOW_PARTITION_TAG):
            self._retries.on_partition_available(Reader(partition).read_varint())

    def on_disconnected(self) -> None:
        self._charged_bytes = self._backlog_bytes = 0
        self._cut_off_refusal = None
        self.connection_number += 1
        for commit in self._list_commits():
            if commit.is_bound_to_connection:
                self._finish_commit(commit, _create_disconnection_error())
        for commit in self._sequences.unfinished.values():
            if commit.state == IN_FLIGHT:
                commit.chain.mark_unresolved(commit)
                self._queue_to_send(commit.chain)

    def measure_transaction(self, transaction: Transaction) -> int:
        """Encodes `transaction`, and returns what the submission buffer will be charged for it."""
        return transaction._encode_content(self._compressor).get_buffer_bytes()

    def has_unresolved_commits(self) -> bool:
        return any(commit.may_commit() for commit in self._sequences.unfinished.values())

    def on_result(self, reader: Reader) -> None:
        """Decodes a result before it changes any state, so that a malformed one changes none."""
        sequence, status = reader.read_varint(), reader.read_byte()
        commit = self._sequences.unfinished.get(sequence)
        if commit is None or commit.state != IN_FLIGHT:
            raise MalformedFrameError(f"sequence {sequence} has no unanswered transmission")
        refusal = None
        if status <= KEY_MISMATCH:
            self._on_offsets(commit, status, reader.read_int64(), reader.read_varints())
        elif status == ABORTED:
            self._gateway.statistics.aborts += 1
            self._on_aborted(commit, reader.read_error())
        elif status == REFUSED:
            refusal = self._gateway_outage.classify_refusal(reader.read_error())
            self._on_refused(commit, refusal)
        elif status == RESEND:
            self._schedule_resend(commit, None)
        elif status == EXPIRED:
            self._on_expired(commit)
        else:
            raise MalformedFrameError(f"COMMIT_RESULT has unknown status {status}")
        self._charged_bytes -= commit.charged_bytes
        if commit.is_backlog:
            self._backlog_bytes -= commit.charged_bytes
        self._queue_to_send(commit.chain)
        if refusal is None:
            self._gateway_outage.record_admission()
        elif is_gateway_refusal(refusal):
            # A node sends GOAWAY when it is cut off, which a client that connects later has missed.
            self._cut_off_refusal = refusal
        # Leaving earlier would turn the other refusals into unknown outcomes.
        if self._cut_off_refusal is not None and self._charged_bytes == 0:
            if self._fails_fast:
                self._gateway_outage.repeat_until_connected(self._cut_off_refusal)
            self._gateway.leave_cut_off_gateway(self._cut_off_refusal.message)
            self._cut_off_refusal = None
            self._gateway.defer_flush()

    def send_queued(self) -> None:
        gateway = self._gateway
        is_sendable = (
            self._can_retransmit()
            if self._retransmitting_chains
            else self._choose_queue() and self._can_send()
        )
        if not (is_sendable and gateway.clock.confirm_time(gateway.send_ping)):
            return
        for chain in list(self._retransmitting_chains):
            while chain.has_unresolved() and self._can_retransmit() and self._send_next(chain):
                pass
            if not self._can_retransmit():
                return
            del self._retransmitting_chains[chain]
        while (queue := self._choose_queue()) and self._can_send():
            chain = self._take_chain(queue)
            if self._send_turn(chain):
                self._queue_to_send(chain)
                self._queue_by_age(chain)

    def has_unfinished_calls(self) -> bool:
        return self._waiter_count > 0

    async def drain_calls(self, reason: TandemError) -> None:
        """Refuses new calls with `reason`, and waits for the others' results or timeouts."""
        self._close_reason = reason
        await self._calls_ended.wait()

    def close(self, reason: TandemError) -> None:
        """Abandons everything. No sequence is sent again, so a last FINISHED covers them all."""
        self._close_reason = reason
        for commit in self._list_commits():
            error = commit.create_abandon_error(reason)
            # The parent process still sends the transactions that were unsent at the fork.
            error.is_outcome_known &= not self._gateway.ownership.is_forked
            self._finish_commit(commit, error)
        self._sequences.send_report()

    def _on_offsets(
        self, commit: PendingCommit, status: int, timestamp: int, offsets: list[int]
    ) -> None:
        content = commit.content
        outcome: CommitResult | TandemError
        if status == KEY_MISMATCH:
            outcome = TandemError(
                ErrorCode.KEY_MISMATCH,
                f'sender "{content.sender}" has used this idempotency key for other content',
                content.sender,
                "idempotency_key",
                original_result=CommitResult(timestamp, offsets, True),
            )
        elif len(offsets) == content.stream_count:
            outcome = CommitResult(timestamp, content.convert_offsets(offsets), status == DUPLICATE)
        else:
            raise MalformedFrameError(f"{len(offsets)} offsets for {content.stream_count} streams")
        self._gateway.seen_timestamp = max(self._gateway.seen_timestamp, timestamp)
        self._finish_with_answer(commit, outcome)

    def _on_refused(self, commit: PendingCommit, error: TandemError) -> None:
        self._gateway.statistics.refusals += 1
        if error.code == ErrorCode.EXPIRED:
            self._expire_commit(commit, error)
            return
        if commit.is_retransmitted and not error.is_retryable:
            # Every further transmission would be refused too. An earlier one may have committed.
            self._finish_with_answer(commit, copy_error(error, is_outcome_known=False))
            return
        if not commit.is_retransmitted:
            # No partition has seen the sequence, so it need not hold the watermark.
            self._on_aborted(commit, error)
            return
        # A successor's refusal must not hide its cause.
        if error.code != ErrorCode.ABORTED or commit.chain.last_error is None:
            commit.chain.last_error = error
        commit.chain.window = 1
        self._schedule_resend(commit, error)
        self._fail_waiting_commits(commit.chain, error)

    def _fail_waiting_commits(self, commits: Iterable[PendingCommit], error: TandemError) -> None:
        if self._should_fail_fast(error):
            for waiting in list(commits):
                self._fail_waiting_commit(waiting, error)

    def _on_expired(self, commit: PendingCommit) -> None:
        self._sequences.reset_submit_time_if_far_ahead()
        message = (
            f"submit_micros {commit.submit_micros} is older than the retry window or a recovery"
        )
        if commit.is_retransmitted:
            self._expire_commit(commit, TandemError(ErrorCode.EXPIRED, message))
            return
        # The coordinator rejected the only copy, so the cluster time of this client is stale.
        if not commit.chain.has_aborted():
            self._gateway.send_ping()
        self._on_aborted(commit, TandemError(ErrorCode.UNAVAILABLE, message))

    def _expire_commit(self, commit: PendingCommit, cause: TandemError) -> None:
        """Ends `commit` with an unknown outcome.

        A keyed one can start again, so it keeps its position unless a caller learns of its end.
        """
        error = copy_error(cause, is_outcome_known=False)
        if not (commit.content.is_keyed and commit.content.keeps_position()) or commit.has_caller():
            self._finish_with_answer(commit, error)
        elif commit.next is None or commit.next.state == UNSENT:
            self._retries.on_progress(commit.chain)
            self._drop_commit(commit, error)
        else:
            # Successors in flight cannot be dropped. They abort, and the next attempt goes alone.
            self._on_aborted(commit, TandemError(ErrorCode.ABORTED, cause.message))

    def _on_aborted(self, commit: PendingCommit, error: TandemError) -> None:
        if error.code == ErrorCode.EXPIRED and commit.content.is_keyed:
            self._expire_commit(commit, error)
            return
        if not error.is_retryable:
            commit.is_denied = error.code == ErrorCode.PERMISSION_DENIED
            error.is_outcome_known = commit.is_failure_proven_by(error.code)
            self._finish_with_answer(commit, error)
            return
        if self._should_fail_fast(error):
            error.is_outcome_known = not commit.content.is_keyed
            self._finish_with_answer(commit, error)
            return
        chain = commit.chain
        if chain.has_aborted():
            # An abort that follows from an earlier one is progress towards renumbering.
            chain.window += 1
        else:
            chain.last_error = error
            self._retries.suspend_chain(chain, error)
        chain.mark_aborted(commit)
        if error.code == ErrorCode.QUOTA_EXCEEDED and commit.state == UNSENT:
            # A call this close to its deadline ends now, and not during the next attempt.
            self._deadlines.expire_early(commit, _QUOTA_DEADLINE_MARGIN_SECONDS)

    def _should_fail_fast(self, error: TandemError) -> bool:
        return self._fails_fast and (
            error.code in (ErrorCode.DISK_FULL, ErrorCode.QUOTA_EXCEEDED)
            or error.condition == OUTAGE_CONDITION
        )

    def _fail_waiting_commit(self, commit: PendingCommit, cause: TandemError) -> None:
        """Ends the calls of a transaction whose chain awaits an unavailable partition's outcome.

        One with a sequence stays in its chain, as after a timeout.
        """
        if commit.state == UNSENT:
            commit.is_error_unreported = not commit.has_caller()
            self._finish_commit(commit, commit.create_abandon_error(cause))
        elif commit.waiters:
            message = f"the commit may still take effect; the last error was: {cause.message}"
            error = TandemError(cause.code, message, is_outcome_known=False)
            self._finish_waiters(commit.waiters, error)

    def _schedule_resend(self, commit: PendingCommit, error: TandemError | None) -> None:
        chain = commit.chain
        chain.mark_unresolved(commit)
        self._retries.suspend_chain(chain, error)
        if chain.failure_count > 1:
            chain.window = 1

    def _finish_with_answer(
        self, commit: PendingCommit, outcome: CommitResult | TandemError
    ) -> None:
        commit.chain.window += 1
        self._retries.on_progress(commit.chain)
        self._has_other_demand = self._retries.has_outage()
        commit.is_error_unreported = isinstance(outcome, TandemError) and not commit.has_caller()
        self._finish_commit(commit, outcome)

    def _finish_commit(self, commit: PendingCommit, outcome: CommitResult | TandemError) -> None:
        commit.outcome = outcome
        if commit.is_abandoned():
            commit.chain.stop_series(commit)
        commit.chain.remove_commit(commit)
        if commit.chain.failure_count:
            self._retries.outage_chains.update_chain(commit.chain)
        if commit.chain.head is None:
            del self._chains[commit.chain.key]
        self._buffer_bytes -= commit.buffer_bytes
        if self._buffer_bytes < self._buffer_limit_bytes:
            self.writable.set()
        self._finish_waiters(commit.waiters, outcome)

    def _finish_waiters(self, waiters: list[Waiter], outcome: CommitResult | TandemError) -> None:
        self._waiter_count -= len(waiters)
        _notify_waiters(waiters, outcome)
        if self._waiter_count == 0:
            self._calls_ended.set()

    def _drop_commit(self, first: PendingCommit, error: TandemError) -> None:
        """Fails `first`, and its unsent successors if its sender now waits for it."""
        dropped = [first]
        while first.content.keeps_position() and (later := dropped[-1].next):
            dropped.append(later)
        for commit in reversed(dropped):
            commit.gap_position = self.stopped_senders.record_drop(commit.content)
        self._finish_commit(first, error)
        cause = TandemError(
            error.code if error.is_retryable else ErrorCode.ABORTED,
            f"an earlier transaction of its sender was dropped: {error.message}",
        )
        for commit in dropped[1:]:
            self._finish_commit(commit, commit.create_abandon_error(cause))

    def _queue_to_send(self, chain: SenderChain) -> None:
        if chain.has_unresolved() and not chain.is_backing_off:
            self._retransmitting_chains[chain] = None
            self._gateway.defer_flush()
        if chain.head and not chain.is_queued_to_send and not chain.is_backing_off:
            chain.is_queued_to_send = True
            (self._backlog_queue if chain.has_backlog() else self._send_queue).append(chain)
            self._gateway.defer_flush()

    def _choose_queue(self) -> deque[SenderChain]:
        """A backlog goes first, but leaves half of the window to the other senders."""
        if self._backlog_queue and 2 * self._backlog_bytes < self.window_bytes:
            return self._backlog_queue
        return self._send_queue

    def _queue_by_age(self, chain: SenderChain) -> None:
        ordinal = chain.get_next_ordinal()
        if ordinal is not None and not chain.is_queued_by_age and not chain.has_backlog():
            chain.is_queued_by_age = True
            heapq.heappush(self._age_queue, (ordinal, chain))

    def _take_chain(self, queue: deque[SenderChain]) -> SenderChain:
        self._is_turn_of_age = not self._is_turn_of_age
        if queue is self._send_queue and self._is_turn_of_age and self._age_queue:
            _, chain = heapq.heappop(self._age_queue)
            chain.is_queued_by_age = False
        else:
            chain = queue.popleft()
            chain.is_queued_to_send = False
        return chain

    def _can_send(self) -> bool:
        return self._charged_bytes < self.window_bytes and self._can_retransmit()

    def _can_retransmit(self) -> bool:
        return self._cut_off_refusal is None and self._gateway.is_writable()

    def _send_turn(self, chain: SenderChain) -> bool:
        """Returns whether `chain` may have more to send.

        Once half of the window is used, a turn is one transaction, because a burst of successors
        takes the cluster more rounds.
        """
        while self._send_next(chain):
            if 2 * self._charged_bytes >= self.window_bytes or not self._can_send():
                return True
        return False

    def _send_next(self, chain: SenderChain) -> bool:
        """Returns False if `chain` has nothing to send now."""
        commit = chain.poll_sendable()
        if commit and commit.is_cancelled:
            self._finish_commit(commit, commit.create_cancellation_error())
        elif commit:
            self._write_commit(commit)
        return commit is not None

    def _write_commit(self, commit: PendingCommit) -> None:
        sequence = commit.sequence
        previous_sequence = commit.get_previous_sequence()
        previous_distance = sequence - previous_sequence if previous_sequence else 0
        fields = wire.encode_varints(
            sequence, previous_distance, sequence - self._sequences.watermark
        ) + wire.INT64_PAIR.pack(commit.submit_micros, self._gateway.seen_timestamp)
        body = commit.content.body
        if commit.call_time and commit.first_call_time:
            repeat_millis = commit.call_time.get_millis_since(commit.first_call_time)
            streams = commit.content.list_append_streams()
            body += wire.encode_varints(
                commit.pending_millis, repeat_millis, len(streams), *streams
            )
        body += commit.content.tagged_fields
        commit.is_backlog = commit.chain.has_backlog()
        if commit.is_backlog:
            body += wire.encode_tagged_field(wire.BACKLOG_TAG, b"")
        if previous_sequence:
            distance = max(0, commit.submit_micros - commit.get_previous_submit_micros())
            body += wire.encode_tagged_field(wire.PREVIOUS_SUBMIT_TAG, wire.encode_varint(distance))
        self._gateway.send_frame(wire.COMMIT, fields, body)
        commit.charged_bytes = (
            len(fields) + len(body) + commit.content.saved_bytes + COMMIT_OVERHEAD_BYTES
        )
        self._charged_bytes += commit.charged_bytes
        if commit.is_backlog:
            self._backlog_bytes += commit.charged_bytes
        if commit.is_retransmitted:
            self._gateway.statistics.resends += 1

    def _limit_outage_share(self) -> None:
        """Fails the newest unsent transactions that wait for an outage, above half the buffer.

        While no other transaction needs the buffer, they may fill it and slow their producer down.
        """
        if not self._has_other_demand:
            return
        self._has_other_demand = False
        chains = self._retries.outage_chains
        dropped = chains.list_newest_unsent(chains.buffer_bytes - self._buffer_limit_bytes // 2)
        for commit in reversed(dropped):
            commit.gap_position = self.stopped_senders.record_drop(commit.content)
        for commit in dropped:
            message = "half of the submission buffer waits for unavailable partitions"
            code = ErrorCode.UNAVAILABLE
            if cause := commit.chain.last_error:
                message += f"; the last error was: {cause}"
                code = ErrorCode.DISK_FULL if cause.code == ErrorCode.DISK_FULL else code
            self._finish_commit(commit, commit.create_abandon_error(TandemError(code, message)))

    def _list_commits(self) -> list[PendingCommit]:
        return [commit for chain in self._chains.values() for commit in chain]

    def _on_deadline(self, commit: PendingCommit, expired: list[Waiter]) -> None:
        """Reports "failed" and drops the transaction, or reports "unknown" and keeps it."""
        cause = commit.chain.last_error if self._gateway.is_ready else self._gateway.last_error
        message = create_timeout_message("the commit", expired[0].timeout, cause)
        code = cause.code if cause and cause.is_retryable else ErrorCode.TIMEOUT
        error = commit.create_abandon_error(TandemError(code, message))
        # While it has a sequence, its successors can be in flight, and cannot be dropped with it.
        can_drop = commit.state == UNSENT or not commit.content.keeps_position()
        # A keyed transaction would otherwise be written after its caller has seen the refusal.
        is_over_quota = code == ErrorCode.QUOTA_EXCEEDED and commit.state == UNSENT
        if (error.is_outcome_known or is_over_quota) and not commit.waiters and can_drop:
            commit.waiters = expired
            self._drop_commit(commit, error)
            self._queue_to_send(commit.chain)
        else:
            message += "; it may still take effect"
            error = TandemError(ErrorCode.TIMEOUT, message, is_outcome_known=False)
            self._finish_waiters(expired, error)


def _create_disconnection_error() -> TandemError:
    message = "the connection on which the transaction was valid has closed"
    return TandemError(ErrorCode.EXPIRED, message, is_outcome_known=False)


def _create_refusal(error: BaseException | None) -> RefusedFuture:
    assert error is not None
    refusal = RefusedFuture(loop=asyncio.get_running_loop())
    refusal.set_exception(error)
    return refusal


def _notify_waiters(waiters: list[Waiter], outcome: CommitResult | TandemError) -> None:
    """Completes the futures that the application has not cancelled, and empties `waiters`."""
    for future, _, _ in waiters:
        if future.done():
            continue
        if isinstance(outcome, TandemError):
            future.set_exception(copy_error(outcome, is_outcome_known=outcome.is_outcome_known))
        else:
            future.set_result(outcome)
    waiters.clear()
