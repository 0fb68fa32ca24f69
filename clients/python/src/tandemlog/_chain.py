"""A sender's unfinished transactions, and the rules for what to send next."""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

from ._clock import read_clocks
from ._sequences import SequenceTable
from ._stopped_senders import GapPosition
from ._stream_uses import StreamUses
from .errors import ErrorCode, TandemError, copy_error
from .transaction import EncodedTransaction
from .values import CommitResult

# It has no sequence, so nothing of it can commit.
UNSENT = 0
IN_FLIGHT = 1
# The outcome is unknown, and the sequence has to be sent again.
UNRESOLVED = 2
# The sequence can never commit, but successors still name it as their predecessor.
ABORTED = 3

_MAX_WINDOW = 1 << 29
# The final errors that precede the check of a key, which an earlier copy may have committed.
_KEY_UNCHECKED_CODES = (ErrorCode.EXPIRED, ErrorCode.PERMISSION_DENIED)


class Waiter(NamedTuple):
    future: asyncio.Future[CommitResult]
    timeout: float
    deadline: float


class PendingCommit:
    """One submission of a transaction, across all the sequences that it takes."""

    __slots__ = (
        "abandoned_predecessor",
        "abandoned_submit_micros",
        "buffer_bytes",
        "call_time",
        "chain",
        "charged_bytes",
        "content",
        "first_call_time",
        "gap_position",
        "is_backlog",
        "is_bound_to_connection",
        "is_cancelled",
        "is_denied",
        "is_error_unreported",
        "is_retransmitted",
        "next",
        "ordinal",
        "outcome",
        "owner",
        "pending_millis",
        "previous",
        "sequence",
        "state",
        "submit_micros",
        "waiters",
    )

    def __init__(self, owner: object, content: EncodedTransaction, chain: SenderChain) -> None:
        self.owner = owner
        self.content = content
        self.chain = chain
        # Its index in the order of this client's submissions.
        self.ordinal = 0
        self.state = UNSENT
        self.sequence = 0
        self.submit_micros = 0
        self.buffer_bytes = content.get_buffer_bytes()
        self.charged_bytes = 0
        # Whether the transmission in flight belongs to the backlog of an outage.
        self.is_backlog = False
        # When this submission began, and when the first one did that may have committed the key.
        self.call_time = self.first_call_time = read_clocks() if content.is_keyed else None
        # The time from `call_time` to the assignment of the current sequence.
        self.pending_millis = 0
        # The sequence of a removed predecessor that stopped its series, or 0. A retransmission
        # names it, because a delayed copy of the series' next transaction may be chained to this.
        self.abandoned_predecessor = self.abandoned_submit_micros = 0
        self.is_retransmitted = False
        # Whether it ends as EXPIRED when the connection closes, and is not sent on the next one.
        self.is_bound_to_connection = False
        # Whether its series stopped at an earlier transaction, so that it must not be sent again.
        self.is_cancelled = content.series is not None and content.series.is_stopped
        # Whether a missing right has ended it before any of its transmissions could commit.
        self.is_denied = False
        self.outcome: CommitResult | TandemError | None = None
        # Whether `outcome` is a final error that arrived while no call waited for it.
        self.is_error_unreported = False
        # Its position in its sender's order, once it is dropped.
        self.gap_position: GapPosition | None = None
        self.waiters: list[Waiter] = []
        self.previous: PendingCommit | None = None
        self.next: PendingCommit | None = None

    def get_previous_sequence(self) -> int:
        """Returns the sequence that a transmission names as its predecessor, or 0."""
        return self.abandoned_predecessor or (self.previous.sequence if self.previous else 0)

    def get_previous_submit_micros(self) -> int:
        """Returns the submit time of `get_previous_sequence`, if that is not 0."""
        if self.abandoned_predecessor or not self.previous:
            return self.abandoned_submit_micros
        return self.previous.submit_micros

    def is_abandoned(self) -> bool:
        """Returns whether it has failed with an error that stops its series."""
        if self.is_denied or not isinstance(self.outcome, TandemError):
            return False
        return self.outcome.is_retryable or not self.outcome.is_outcome_known

    def may_commit(self) -> bool:
        return self.state in (IN_FLIGHT, UNRESOLVED)

    def has_caller(self) -> bool:
        """Returns whether a call waits for it whose future the application has not cancelled."""
        return not all(waiter.future.done() for waiter in self.waiters)

    def can_start_again(self) -> bool:
        """Returns whether it failed so that a new submission cannot write a second copy."""
        return isinstance(self.outcome, TandemError) and (
            self.outcome.is_outcome_known
            or (self.content.is_keyed and self.outcome.code in _KEY_UNCHECKED_CODES)
            or (self.content.is_keyed and self.outcome.is_retryable)
        )

    def is_failure_proven_by(self, code: ErrorCode) -> bool:
        """Returns whether a final error shows that no copy of the transaction was written."""
        is_key_unchecked = self.content.is_keyed and code in _KEY_UNCHECKED_CODES
        return code != ErrorCode.HISTORY_CHANGED and not is_key_unchecked

    def create_cancellation_error(self) -> TandemError:
        """An earlier transmission can have committed only if an expired predecessor has."""
        code = ErrorCode.EXPIRED if self.state == UNRESOLVED else ErrorCode.ABORTED
        return self.create_abandon_error(TandemError(code, "the transaction's series has stopped"))

    def create_abandon_error(self, cause: TandemError) -> TandemError:
        """A keyed transaction stays unknown, because an earlier run may have committed its key."""
        may_commit = self.may_commit() or self.content.is_keyed
        return copy_error(cause, is_outcome_known=not may_commit)


class SenderChain:
    """Transactions in submission order; those with a sequence come first.

    An aborted one keeps its sequence until no other can still commit: a successor that is sent
    again must name it, or the successor could overtake it. See journal/decisions/client-retries.md.
    """

    __slots__ = (
        "_backlog_end_ordinal",
        "_send_cursor",
        "_sequences",
        "_state_counts",
        "_stream_uses",
        "buffer_bytes",
        "failure_count",
        "head",
        "is_backing_off",
        "is_queued_by_age",
        "is_queued_to_send",
        "key",
        "last_error",
        "probed_cause",
        "tail",
        "window",
    )

    def __init__(self, key: object, sequences: SequenceTable[PendingCommit]) -> None:
        self.key = key
        self.head: PendingCommit | None = None
        # The limit of transmissions in flight. One more per answer doubles it in each round trip.
        self.window = _MAX_WINDOW
        self.is_queued_to_send = False
        self.is_queued_by_age = False
        self.is_backing_off = False
        self.failure_count = 0
        self.last_error: TandemError | None = None
        # The cause that this chain's next answer tests, for the chains that still wait on it.
        self.probed_cause: tuple[ErrorCode, int] | None = None
        # What its transactions are charged against the submission buffer.
        self.buffer_bytes = 0
        # The transactions with lower ordinals have waited for an outage.
        self._backlog_end_ordinal = 0
        self._sequences = sequences
        self.tail: PendingCommit | None = None
        # Everything before this transaction is in flight or aborted.
        self._send_cursor: PendingCommit | None = None
        self._state_counts = [0, 0, 0, 0]
        # None until a transaction checks a stream other than the sender.
        self._stream_uses: StreamUses | None = None

    def __iter__(self) -> Iterator[PendingCommit]:
        commit = self.head
        while commit:
            yield commit
            commit = commit.next

    def has_aborted(self) -> bool:
        return self._state_counts[ABORTED] > 0

    def has_unresolved(self) -> bool:
        return self._state_counts[UNRESOLVED] > 0

    def mark_backlog(self) -> None:
        """Records that all its present transactions have waited for an outage."""
        self._backlog_end_ordinal = self.tail.ordinal + 1 if self.tail else 0

    def has_backlog(self) -> bool:
        return self.head is not None and self.head.ordinal < self._backlog_end_ordinal

    def get_next_ordinal(self) -> int | None:
        """Returns the ordinal of the next transaction to send, or of an earlier one."""
        commit = self._send_cursor
        if commit and commit.state == IN_FLIGHT:
            commit = commit.next
        return commit.ordinal if commit else None

    def append_commit(self, commit: PendingCommit) -> None:
        self.buffer_bytes += commit.buffer_bytes
        self._state_counts[UNSENT] += 1
        commit.previous = self.tail
        if self.tail:
            self.tail.next = commit
        else:
            self.head = commit
        self.tail = commit
        self._send_cursor = self._send_cursor or commit

    def poll_sendable(self) -> PendingCommit | None:
        """Returns the next transaction that may be sent now, marked as in flight.

        A cancelled one is returned unchanged, and the caller removes it.
        """
        commit = self._send_cursor
        while commit and commit.state in (IN_FLIGHT, ABORTED):
            commit = commit.next
        self._send_cursor = commit
        if commit and commit.is_cancelled:
            return commit
        if commit is None or self.is_backing_off:
            return None
        # The head ignores the window, because the transactions that fill it may be waiting for it.
        if self._state_counts[IN_FLIGHT] >= self.window and commit is not self.head:
            return None
        if commit.state == UNRESOLVED:
            commit.is_retransmitted = True
        elif self.has_aborted() or self._conflicts_with_predecessor(commit):
            return None
        else:
            self._sequences.assign_sequence(commit)
            self._count_stream_uses(commit, 1)
        self._set_state(commit, IN_FLIGHT)
        return commit

    def mark_unresolved(self, commit: PendingCommit) -> None:
        self._set_state(commit, UNRESOLVED)
        cursor = self._send_cursor
        if cursor is None or cursor.state == UNSENT or commit.sequence < cursor.sequence:
            self._send_cursor = commit

    def mark_aborted(self, commit: PendingCommit) -> None:
        self._set_state(commit, ABORTED)
        self._renumber_if_resolved()

    def remove_commit(self, commit: PendingCommit) -> None:
        self.buffer_bytes -= commit.buffer_bytes
        self._release_sequence(commit)
        self._state_counts[UNSENT] -= 1
        if self._send_cursor is commit:
            self._send_cursor = commit.next
        if commit.previous:
            commit.previous.next = commit.next
        else:
            self.head = commit.next
        if commit.next:
            commit.next.previous = commit.previous
            if not commit.next.abandoned_predecessor:
                stops_series = commit.content.series and commit.is_abandoned()
                commit.next.abandoned_predecessor = (
                    commit.sequence if stops_series else commit.abandoned_predecessor
                )
                commit.next.abandoned_submit_micros = (
                    commit.submit_micros if stops_series else commit.abandoned_submit_micros
                )
        else:
            self.tail = commit.previous
        commit.previous = commit.next = None
        self._renumber_if_resolved()

    def stop_series(self, commit: PendingCommit) -> None:
        """Stops the series of `commit`, if it has one, and cancels its later transactions."""
        series = commit.content.series
        if series and not commit.is_cancelled:
            series._is_stopped = True
            later = commit.next
            while later:
                later.is_cancelled |= later.content.series is series
                later = later.next

    def _conflicts_with_predecessor(self, commit: PendingCommit) -> bool:
        """All the predecessors of `commit` have a sequence."""
        if self._stream_uses is None:
            if not commit.content.checked_streams:
                return False
            self._stream_uses = StreamUses()
            earlier = commit.previous
            while earlier:
                self._count_stream_uses(earlier, 1)
                earlier = earlier.previous
        return self._stream_uses.conflicts_with(commit.content)

    def _count_stream_uses(self, commit: PendingCommit, delta: int) -> None:
        if self._stream_uses:
            self._stream_uses.count_transaction(commit.content, delta)

    def _renumber_if_resolved(self) -> None:
        counts = self._state_counts
        if counts[ABORTED] and not counts[IN_FLIGHT] and not counts[UNRESOLVED]:
            for commit in self:
                if not counts[ABORTED]:
                    break
                self._release_sequence(commit)
            self._send_cursor = self.head
            self.window = 1

    def _release_sequence(self, commit: PendingCommit) -> None:
        if commit.state != UNSENT:
            self._sequences.finish_sequence(commit.sequence)
            self._count_stream_uses(commit, -1)
            self._set_state(commit, UNSENT)

    def _set_state(self, commit: PendingCommit, state: int) -> None:
        self._state_counts[commit.state] -= 1
        self._state_counts[state] += 1
        commit.state = state
