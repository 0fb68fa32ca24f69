"""A partition's leader: the commit protocol."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from tandem_model.state import (
    ABORT,
    CLOCK_SKEWS,
    MIXED,
    OFFSET,
    RETRY_WINDOW,
    STREAM_COUNT,
    Attempt,
    Failure,
    LogEntry,
    Message,
    Partition,
    Prepare,
    Record,
    Request,
    Routes,
    Row,
    Store,
    Transaction,
    TransactionId,
    Vote,
)
from tandem_model.stream_requests import StreamRequests

if TYPE_CHECKING:
    from tandem_model.cluster import Cluster


class Leader:
    """One term's leader. It never learns that it was deposed, but then commits no entry."""

    def __init__(
        self, cluster: Cluster, partition: Partition, log: list[LogEntry], commit_count: int
    ) -> None:
        self.cluster, self.partition, self.log = cluster, partition, log
        self.random, self.mutation = cluster.random, cluster.mutation
        self.first_index, self.commit_count, self.replicated_count = len(log), 0, commit_count
        self.recovery_number = (
            cluster.recovery_number
            if cluster.may_lose_data(partition)
            else max((entry.recovery_number for entry in log), default=0)
        )
        self.store, self.is_serving, self.clock_skew = (
            Store(STREAM_COUNT),
            False,
            self.random.choice(CLOCK_SKEWS),
        )
        self.clock = max((entry.ceiling for entry in log), default=0)
        self.records: dict[int, list[Record]] = {}
        self.cursors: dict[
            int, dict[str, int]
        ] = {}  # Like records, this includes unlogged publications.
        self.set_intents: set[tuple[int, str]] = (
            set()
        )  # (stream, cursor) whose set has conflicted with a check
        self.attempts: dict[TransactionId | None, Attempt] = {}
        self.held: dict[TransactionId, Transaction] = {}
        self.votes: dict[tuple[TransactionId, int], Vote] = {}
        self.peer_watermarks: list[tuple[int, set[TransactionId]]] = [(0, set())] * STREAM_COUNT
        self.pending_rows: list[Row] = []
        self.routes = list(
            cluster.choose_routes()
        )  # This node's partition map, which can be stale.
        if self.routes[partition.streams.start] != partition:
            self.routes = list(cluster.routes)
        self.last_voter_ids: set[TransactionId] = set()
        self.requests = StreamRequests(self)
        self.append_entry()

    def get_wall_time(self) -> int:
        return self.cluster.time + self.clock_skew

    def append_entry(self, *new_rows: Row) -> None:
        rows, self.pending_rows = self.pending_rows, []
        for row in (rows := [*rows, *new_rows]):
            self.apply_to_overlay(len(self.log), *row)
        self.log.append(
            LogEntry(
                max(self.clock, self.get_wall_time() + self.cluster.ceiling_margin),
                self.recovery_number,
                rows,
            )
        )

    def apply_to_overlay(
        self, index: int, kind: str, transaction: Transaction | None, value: Any
    ) -> None:
        if transaction and kind == "prepare":
            proposal, recovery_number, predecessor_timestamp, failure = value
            row_count = len(self.get_local_streams(transaction))
            row_count += self.needs_key_row(transaction)
            self.attempts[transaction.id] = Attempt(
                transaction,
                proposal,
                recovery_number,
                index,
                index,
                row_count,
                outcome=ABORT if proposal == ABORT else None,
                failure=failure,
            )
            if predecessor_timestamp and (predecessor := self.attempts.get(transaction.previous)):
                predecessor.has_logged_outcome = True
                if predecessor.outcome is None and predecessor.has_logged_outcome:
                    predecessor.outcome = predecessor_timestamp
        if not transaction or not (attempt := self.attempts.get(transaction.id)):
            return
        attempt.last_row_index = index
        attempt.missing_row_count -= kind in ("publish", "key")
        attempt.has_key_row |= kind == "key"
        attempt.has_logged_outcome |= kind in ("decide", "publish")
        if attempt.first_outcome_index is None and kind in ("decide", "publish"):
            attempt.first_outcome_index = index
        if kind == "decide":
            (attempt.outcome, attempt.recovery_number, attempt.failure), attempt.outcome_index = (
                value,
                index,
            )
        elif kind == "publish":
            attempt.offsets[value[0]], attempt.outcome = value[1:]

    def apply_committed_entries(self) -> None:
        for entry in self.log[self.commit_count : self.replicated_count]:
            self.store.ceiling = max(self.store.ceiling, entry.ceiling)
            for row in entry.rows:
                self.store.apply_row(row)
        self.commit_count = self.replicated_count
        if not self.is_serving and self.commit_count > self.first_index - (False):
            self.rebuild_overlay()

    def rebuild_overlay(self) -> None:
        self.is_serving = True
        self.records = {
            stream: list(self.store.records[stream]) for stream in self.partition.streams
        }
        self.cursors = {stream: dict(self.store.cursors[stream]) for stream in self.records}
        low_water_index, older_ids = self.store.mark
        for index, entry in enumerate(self.log):
            for kind, transaction, value in entry.rows:
                if transaction and (index >= low_water_index or transaction.id in older_ids):
                    self.apply_to_overlay(index, kind, transaction, value)
                elif (
                    kind == "prepare"
                    and value.predecessor_timestamp
                    and (predecessor := self.attempts.get(transaction.previous))
                    and (not predecessor.has_logged_outcome)
                ):
                    predecessor.outcome, predecessor.has_logged_outcome = (
                        value.predecessor_timestamp,
                        True,
                    )

    def get_local_streams(self, transaction: Transaction) -> list[int]:
        return [stream for stream in transaction.request.streams if stream in self.records]

    def is_coordinator(self, transaction: Transaction) -> bool:
        return transaction.request.streams[0] in self.partition.streams

    def get_peers(self, transaction: Transaction) -> tuple[int, ...]:
        """Return the streams of the partitions with which this one exchanges votes."""
        streams = transaction.request.streams
        if not self.is_coordinator(transaction):
            return streams[:1]
        return tuple(stream for stream in streams if stream not in self.partition.streams)

    def get_routes(self, subject: object) -> Routes:
        return self.routes

    def find_attempt(self, transaction_id: TransactionId | None) -> Attempt | None:
        return self.attempts.get(transaction_id)

    def is_last_voter(self, attempt: Attempt) -> bool:
        """Return whether this leader withholds its vote, and so may abort by itself."""
        return attempt.transaction.id in self.last_voter_ids or (
            self.mutation == "last_coordinator_inherits_flag"
            and self.is_coordinator(attempt.transaction)
            and attempt.prepare_index < self.first_index
        )

    def must_abort_alone(self, attempt: Attempt) -> bool:
        """Return whether a withheld vote blocks the record of a committed transaction."""
        return (
            attempt.outcome is None
            and self.is_last_voter(attempt)
            and any(
                (other.outcome or 0) > attempt.proposal
                for stream in self.get_local_streams(attempt.transaction)
                for other in self.get_unpublished(stream)
            )
        )

    def needs_key_row(self, transaction: Transaction) -> bool:
        return transaction.request.has_key and self.is_coordinator(transaction)

    def is_obsolete(self, transaction: Transaction) -> bool:
        client_id, sequence = transaction.id
        return (
            sequence < self.store.client_watermarks.get(client_id, 0)
            or transaction.submit_time < self.store.horizon
        )

    def get_effective_outcome(self, attempt: Attempt) -> int | None:
        return attempt.outcome if attempt.outcome_index < self.commit_count else None

    def has_durable_result(self, attempt: Attempt) -> bool:
        return (
            attempt.outcome == ABORT or attempt.missing_row_count <= 0
        ) and attempt.last_row_index < self.commit_count

    def get_lower_bound(self, attempt: Attempt) -> tuple[int, TransactionId]:
        return self.get_effective_outcome(attempt) or attempt.proposal, attempt.transaction.id

    def is_unpublished(self, attempt: Attempt, stream: int) -> bool:
        return (
            stream not in attempt.offsets
            and stream in attempt.transaction.request.streams
            and attempt.proposal != ABORT
            and self.get_effective_outcome(attempt) != ABORT
        )

    def get_unpublished(self, stream: int) -> list[Attempt]:
        return [
            attempt for attempt in self.attempts.values() if self.is_unpublished(attempt, stream)
        ]

    def get_published_values(self, stream: int) -> dict[str, int]:
        return self.cursors.get(stream, {}) | {OFFSET: len(self.records.get(stream, ()))}

    def check_transaction(
        self, transaction: Transaction, predecessor: Attempt | None
    ) -> tuple[bool, Failure | None]:
        """Return whether the vote is yes and, if it is a final no, the reason."""
        request, streams = transaction.request, self.get_local_streams(transaction)
        results = [self.check_stream(request, stream, predecessor) for stream in streams]
        failure = next((failure for _, failure in results if failure), None)
        if self.needs_key_row(transaction):
            if request.id in self.store.keys:
                return False, Failure("duplicate", request.streams[0])
            if any(
                other.transaction.request is request and other.outcome != ABORT
                for other in self.attempts.values()
            ):
                return False, None
        return all(is_yes for is_yes, _ in results), failure

    def get_condition_state(
        self, stream: int, predecessor: Attempt | None
    ) -> tuple[dict[str, int], list[Request]]:
        """Return stream's values after all logged timestamps, and the other pending requests."""
        values, unlogged_requests = self.get_published_values(stream), []
        pending = [attempt for attempt in self.get_unpublished(stream) if attempt.outcome != ABORT]
        pending.sort(
            key=lambda attempt: (attempt.outcome or attempt.proposal, attempt.transaction.id)
        )
        for (
            attempt
        ) in pending:  # The entry that is being appended logs the timestamp of predecessor.
            is_logged = attempt.has_logged_outcome or attempt is predecessor
            if attempt.outcome and is_logged:
                values = attempt.transaction.request.apply_effect(stream, values)
            else:
                unlogged_requests.append(attempt.transaction.request)
        return values, unlogged_requests

    def check_stream(
        self, request: Request, stream: int, predecessor: Attempt | None
    ) -> tuple[bool, Failure | None]:
        if stream in self.store.deleted_streams:
            return False, Failure("deleted", stream)
        expected_values, new_cursors = (
            request.get_expected_values(stream),
            request.get_new_cursors(stream),
        )
        values, unlogged_requests = self.get_condition_state(stream, predecessor)
        changed_names = {
            name for other in unlogged_requests for name in other.get_changed_names(stream)
        }
        checked_names = {
            name
            for other in unlogged_requests
            for name in other.get_expected_values(stream)
            if True
        }
        has_conflict = bool(
            changed_names & expected_values.keys()
            or checked_names & request.get_changed_names(stream)
            or any(
                (stream, name) in self.set_intents
                for name in expected_values.keys() - new_cursors.keys()
            )
        )
        for name, expected_value in expected_values.items():
            if values.get(name, 0) != expected_value and (name not in changed_names):
                return False, Failure("condition", stream, name, values.get(name, 0))
        if not has_conflict:
            self.set_intents -= {(stream, name) for name in new_cursors}
            self.cluster.count_path(
                "condition passed on an unpublished effect",
                any(
                    self.get_published_values(stream).get(name, 0) != value
                    for name, value in expected_values.items()
                ),
            )
        else:
            self.set_intents |= {(stream, name) for name in checked_names & new_cursors.keys()}
        return not has_conflict, None

    def send_message(
        self, destination: int | None, kind: str, subject: object, value: object = None
    ) -> None:
        route = None if destination is None else self.get_routes(subject)[destination]
        self.cluster.send_message(
            Message(destination, kind, subject, value, self.partition, route, self.recovery_number)
        )

    def raise_recovery_number(self, number: int) -> None:
        if number > self.recovery_number:
            self.votes, self.peer_watermarks = {}, [(0, set())] * STREAM_COUNT
            self.recovery_number = number

    def handle_message(
        self, kind: str, subject: Any, value: Any, source: int, recovery_number: int
    ) -> None:
        self.raise_recovery_number(recovery_number)
        is_stale = recovery_number < self.recovery_number
        if kind in ("vote", "watermark") and is_stale:
            self.cluster.count_path("message from before a recovery discarded")
        elif kind == "watermark":
            self.peer_watermarks[source] = max(
                value, self.peer_watermarks[source], key=lambda pair: pair[0]
            )
        elif kind == "release":
            self.cluster.count_path("participant released", subject.id in self.last_voter_ids)
            self.last_voter_ids.discard(subject.id)
            if attempt := self.attempts.get(subject.id):
                attempt.needs_report = True
        elif kind in self.requests.handlers:
            self.requests.handlers[kind](subject, value)
        elif kind == "vote" and recovery_number > self.log[self.commit_count - 1].recovery_number:
            if (
                recovery_number > self.log[-1].recovery_number
            ):  # A deposed leader cannot commit this entry.
                self.append_entry()
            self.cluster.count_path("vote discarded until its recovery number is committed")
        elif kind == "vote":
            self.votes[subject.id, source] = value[0]
            if (attempt := self.attempts.get(subject.id)) and self.is_coordinator(subject):
                attempt.offsets, attempt.needs_report = attempt.offsets | dict(value[1]), True
        elif attempt := self.attempts.get(
            subject.id
        ):  # A repeated "prepare" or a "query" repeats the reports.
            attempt.last_reports, attempt.needs_report = {}, True
            is_peer_withholding = kind == "query" and value
            if is_peer_withholding and self.mutation != "last_voter_ignores_withholding_peer":
                self.cluster.count_path("both sides withheld votes", self.is_last_voter(attempt))
                self.last_voter_ids.discard(subject.id)
        elif self.is_obsolete(subject):
            if kind == "query":
                self.send_message(source, "vote", subject, (Vote(ABORT, self.recovery_number), {}))
            elif self.is_coordinator(subject):
                self.send_message(None, "expired", subject)
        elif kind == "prepare":
            self.held[subject.id] = subject
            self.pending_rows.append(("client_watermark", None, (subject.id[0], value)))
        elif subject.id not in self.held:
            self.append_fence(subject)

    def append_fence(
        self,
        transaction: Transaction,
        failure: Failure | None = None,
        predecessor_timestamp: int | None = None,
    ) -> None:
        if not self.is_obsolete(transaction):
            self.append_entry(
                (
                    "prepare",
                    transaction,
                    Prepare(ABORT, self.recovery_number, predecessor_timestamp, failure),
                )
            )

    def abort_attempt(self, attempt: Attempt) -> None:
        self.append_entry(("decide", attempt.transaction, Vote(ABORT, self.recovery_number)))

    def is_aborted_by(self, transaction: Transaction, predecessor: Attempt | None) -> bool:
        """Return whether predecessor is unknown, or has an abort that cascades to transaction."""
        return not predecessor or (predecessor.outcome == ABORT and not predecessor.failure)

    def prepare_if_ready(self, transaction: Transaction) -> None:
        previous = transaction.previous if self.is_coordinator(transaction) else None
        predecessor = self.find_attempt(previous)
        is_waiting = predecessor is not None and predecessor.outcome is None
        awaits_vote = (
            self.partition.streams.start in self.cluster.holding_receivers
            and transaction.id in self.last_voter_ids
            and not self.is_coordinator(transaction)
        )
        if (
            previous in self.held
            or (is_waiting)
            or (awaits_vote and (transaction.id, transaction.request.streams[0]) not in self.votes)
        ):
            return
        del self.held[transaction.id]
        is_cascade = previous and self.is_aborted_by(transaction, predecessor)
        if self.is_obsolete(transaction) or is_cascade:
            return self.append_fence(transaction)
        predecessor_timestamp = (
            predecessor.outcome if predecessor and predecessor.outcome != ABORT else None
        )
        is_yes, failure = self.check_transaction(transaction, predecessor)
        if is_cascade or not is_yes:
            logs_timestamp = failure
            return self.append_fence(
                transaction, failure, predecessor_timestamp if logs_timestamp else None
            )
        self.clock = max(self.clock + 1, self.get_wall_time(), transaction.causal_timestamp + 1)
        proposal = self.clock
        if "releases" in self.cluster.features and not self.is_coordinator(transaction):
            lead = self.random.choice((0, self.random.randint(0, self.cluster.ceiling_margin)))
            proposal = max(proposal, self.get_wall_time() + lead)
            self.cluster.count_path("proposal above the clock", proposal > self.clock)
        self.append_entry(
            (
                "prepare",
                transaction,
                Prepare(proposal, self.recovery_number, predecessor_timestamp),
            )
        )
        if predecessor and predecessor.failure:
            self.cluster.count_path(f"successor of a final failure: {predecessor.failure.kind}")
        self.cluster.count_path(
            "successor of an unpublished predecessor", predecessor and not predecessor.offsets
        )
        self.cluster.count_path("receiver logged a decided PREPARE", awaits_vote)
        self.decide_outcome(
            self.attempts[transaction.id], must_log=awaits_vote
        )  # A successor can follow at once.

    def combine_votes(self, attempt: Attempt) -> Vote | None:
        """Return the combination of all votes, or None while one is missing."""
        transaction = attempt.transaction
        votes = [self.votes.get((transaction.id, peer)) for peer in self.get_peers(transaction)]
        is_mixed = any(vote.recovery_number != attempt.recovery_number for vote in votes if vote)
        values = [attempt.proposal] + [vote.value for vote in votes if vote]
        value = ABORT if ABORT in values else all(votes) and max(values)
        failure = next((vote.failure for vote in votes if vote and vote.failure), None)
        return (
            Vote(value, MIXED if is_mixed else attempt.recovery_number, failure) if value else None
        )

    def decide_outcome(self, attempt: Attempt, must_log: bool = False) -> None:
        if attempt.outcome is not None or not (vote := self.combine_votes(attempt)):
            return
        if (
            vote.recovery_number == MIXED
            and vote.value != ABORT
            and any(
                last[:2] > (vote.value, attempt.transaction.id)
                for stream in self.get_local_streams(attempt.transaction)
                for last in self.records[stream][-1:]
            )
        ):
            vote = vote._replace(value=self.clock + 1)
            self.cluster.count_path("mixed commit raised above a published record")
        self.clock = max(self.clock, vote.value)
        if vote.value == ABORT or vote.recovery_number == MIXED or must_log:
            ends_follows = (
                vote.recovery_number == MIXED and attempt.prepare_index < self.first_index
            )
            epoch_rows = [
                ("epoch", None, stream)
                for stream in self.get_local_streams(attempt.transaction)
                if ends_follows
            ]
            self.append_entry(("decide", attempt.transaction, vote), *epoch_rows)
            self.cluster.count_path(
                "no vote for a committed, forgotten id",
                vote.value == ABORT
                and not self.cluster.recovery_number
                and attempt.transaction.id in self.cluster.delivery_steps,
            )
        else:
            attempt.outcome = vote.value

    def ensure_ceiling(self, timestamp: int) -> bool:
        """Return whether a committed ceiling covers timestamp. Append one if none does."""
        if self.clock >= timestamp > max(self.store.ceiling, self.log[-1].ceiling):
            self.append_entry()
            self.cluster.count_path("entry appended only for its ceiling")
        return timestamp <= self.store.ceiling

    def ensure_last_outcome(self, stream: int) -> bool:
        """Return whether no recovery can abort stream's last record. Otherwise log its row."""
        attempt = self.records[stream] and self.attempts.get(
            self.records[stream][-1].transaction_id
        )
        if not attempt or not self.get_peers(attempt.transaction):
            return True
        if attempt.first_outcome_index is None:
            self.append_entry()
        is_committed = (attempt.first_outcome_index or 0) < self.commit_count
        self.cluster.count_path("record waited for the outcome before it", not is_committed)
        return is_committed or self.mutation == "publish_behind_unlogged_outcome"

    def publish_records(self, stream: int, unpublished: list[Attempt]) -> None:
        for attempt in sorted(unpublished, key=self.get_lower_bound):
            timestamp, transaction = self.get_effective_outcome(attempt), attempt.transaction
            if timestamp is None or not (self.ensure_ceiling(timestamp)):
                return
            if not self.ensure_last_outcome(stream):
                return
            offset = attempt.offsets[stream] = len(self.records[stream])
            self.records[stream].append(Record(timestamp, transaction.id, transaction.request))
            self.cursors[stream].update(transaction.request.get_new_cursors(stream))
            self.pending_rows.append(("publish", transaction, (stream, offset, timestamp)))
            self.cluster.record_delivery(self, stream, offset)

    def send_reports(self, attempt: Attempt) -> None:
        """Send each peer the vote and offsets, and the client the result, if they have changed."""
        transaction, outcome = attempt.transaction, self.get_effective_outcome(attempt)
        reports: dict[int | None, tuple[str, object]] = {}
        withholds_vote = not outcome and self.is_last_voter(attempt)
        if self.mutation == "last_coordinator_sends_proposal" and self.is_coordinator(transaction):
            withholds_vote = False
        peers, routes = self.get_peers(transaction), self.get_routes(transaction)
        # Each of several participants needs all other votes, and so waits for the outcome.
        sends_proposal = attempt.outcome is None and len({routes[peer] for peer in peers}) == 1
        for peer in peers if outcome or (sends_proposal and not withholds_vote) else ():
            vote = Vote(outcome or attempt.proposal, attempt.recovery_number, attempt.failure)
            reports[peer] = (
                "vote",
                (vote, [item for item in attempt.offsets.items() if item[0] in self.records]),
            )
        if outcome == ABORT and self.is_coordinator(transaction):
            original = self.store.keys.get(transaction.request.id)
            is_failed = attempt.failure and attempt.failure.kind != "duplicate"
            reports[None] = (
                ("failed", attempt.failure)
                if is_failed
                else ("duplicate" if original else "aborted", original)
            )
        elif outcome and self.is_coordinator(transaction):
            missing = [
                stream for stream in transaction.request.streams if stream not in attempt.offsets
            ]
            result = outcome, dict(attempt.offsets)
            # After a commit, a no vote means that the peer has forgotten or lost its offsets.
            if all(self.votes.get((transaction.id, peer), (0,))[0] == ABORT for peer in missing):
                reports[None] = "expired" if missing else "committed", result
                if self.needs_key_row(transaction) and not attempt.has_key_row:
                    attempt.has_key_row = True
                    self.pending_rows.append(("key", transaction, result))
                    self.cluster.count_path(
                        "key result from a later leader", attempt.prepare_index < self.first_index
                    )
        for destination, report in reports.items():
            if attempt.last_reports.get(destination) != report:
                self.send_message(destination, report[0], transaction, report[1])
        attempt.last_reports.update(reports)

    def advance_state(self) -> None:
        for attempt in self.attempts.values():
            self.decide_outcome(attempt)
        for transaction_id in sorted(self.held):
            self.prepare_if_ready(self.held[transaction_id])
        unpublished: dict[int, list[Attempt]] = {}
        for attempt in self.attempts.values():
            for stream in attempt.transaction.request.streams:
                if stream in self.records and self.is_unpublished(attempt, stream):
                    unpublished.setdefault(stream, []).append(attempt)
        for stream in sorted(unpublished):
            self.publish_records(stream, unpublished[stream])
        for attempt in self.attempts.values():
            if attempt.needs_report and (attempt.prepare_index < self.commit_count):
                self.send_reports(attempt)
                attempt.needs_report = not self.has_durable_result(attempt)
        self.requests.run_ready_actions()

    def send_watermark(self, peer: int) -> None:
        unfinished = [
            attempt
            for attempt in self.attempts.values()
            if attempt.proposal != ABORT
            and any(
                other in self.routes[peer].streams for other in self.get_peers(attempt.transaction)
            )
            and not self.has_durable_result(attempt)
        ]
        self.clock = max(self.clock, self.get_wall_time())
        timestamp = min(self.clock, self.store.ceiling)
        if self.random.random() < 0.5:
            timestamp = min([timestamp] + [attempt.proposal - 1 for attempt in unfinished])
        exceptions = {
            attempt.transaction.id for attempt in unfinished if attempt.proposal <= timestamp
        }
        self.send_message(peer, "watermark", None, (timestamp, exceptions))

    def is_settled(self, attempt: Attempt) -> bool:
        transaction = attempt.transaction
        if not attempt.outcome or not self.has_durable_result(attempt):
            return False
        watermarks = (self.peer_watermarks[peer] for peer in self.get_peers(transaction))
        return attempt.outcome == ABORT or all(
            (
                attempt.outcome <= timestamp and transaction.id not in exceptions
                for timestamp, exceptions in watermarks
            )
        )

    def release_participants(self) -> None:
        """Take the last vote of held PREPAREs, and let their participants vote first."""
        transactions = list(self.held.values())
        if self.mutation == "release_after_vote":
            transactions += [attempt.transaction for attempt in self.attempts.values()]
        for transaction in transactions:
            if self.is_coordinator(transaction) and self.random.random() < 0.5:
                self.last_voter_ids.add(transaction.id)
                for peer in self.get_peers(transaction):
                    self.send_message(peer, "release", transaction)

    def run_timers(self) -> None:
        self.apply_committed_entries()
        if not self.is_serving:
            return
        if "releases" in self.cluster.features:
            self.release_participants()
        if self.set_intents and self.random.random() < 0.3:
            self.set_intents = set()
        for transaction_id in [held_id for held_id in self.held if self.random.random() < 0.3]:
            self.append_fence(self.held.pop(transaction_id))
            self.cluster.count_path("timeout of a held PREPARE")
        for attempt in list(self.attempts.values()):
            transaction = attempt.transaction
            if self.is_settled(attempt) and self.is_obsolete(transaction):
                del self.attempts[transaction.id]
            elif self.must_abort_alone(attempt) and self.random.random() < 0.5:
                self.cluster.count_path(
                    "coordinator aborted alone", self.is_coordinator(transaction)
                )
                self.cluster.count_path("successor aborted alone", transaction.previous)
                self.abort_attempt(attempt)
            elif (
                attempt.outcome is None
                or (self.is_coordinator(transaction) and None not in attempt.last_reports)
                or (attempt.offsets and self.random.random() < 0.2)
            ):  # A redundant query must be harmless.
                is_withholding = (
                    not {"busier side", "releases"}.isdisjoint(self.cluster.features)
                    and attempt.outcome is None
                    and self.is_last_voter(attempt)
                )
                for peer in self.get_peers(transaction):
                    self.send_message(peer, "query", transaction, is_withholding)
        if self.random.random() < self.cluster.idle_entry_rate:
            index = self.random.choice(
                (self.random.randint(self.store.mark[0], len(self.log)), len(self.log))
            )
            older_ids = {
                attempt.transaction.id
                for attempt in self.attempts.values()
                if attempt.prepare_index < index
            }
            self.append_entry(
                ("mark", None, (index, older_ids)),
                ("horizon", None, self.get_wall_time() - RETRY_WINDOW),
            )
        if peers := [
            stream for stream in range(STREAM_COUNT) if stream not in self.partition.streams
        ]:
            self.send_watermark(self.random.choice(peers))
        self.advance_state()
