"""A leader's part of a split: the drain, the inherited results, and changes of its map."""

from __future__ import annotations

from dataclasses import replace
from typing import TYPE_CHECKING

from tandem_model.leader import Leader
from tandem_model.state import (
    ABORT,
    STREAM_COUNT,
    Attempt,
    Failure,
    LogEntry,
    Message,
    Partition,
    Routes,
    Split,
    Transaction,
    TransactionId,
    Vote,
)

if TYPE_CHECKING:
    from tandem_model.cluster import Cluster

GATEWAY = -1  # The source stream of a message from a gateway.
DRAIN_TIMEOUT_RATE = 0.05  # Per timer.


class SplittingLeader(Leader):
    """A child's log starts with its parent's, which stands for the snapshot at SPLIT."""

    def __init__(
        self, cluster: Cluster, partition: Partition, log: list[LogEntry], commit_count: int
    ) -> None:
        splits: list[Split] = [
            value for entry in log for kind, _, value in entry.rows if kind == "split"
        ]
        self.has_split_row = any(split.parent == partition for split in splits)
        self.is_retiring = (
            self.has_split_row and cluster.mutation != "new_leader_serves_after_split"
        )
        self.results = next((split.results for split in splits if partition in split.children), {})
        self.drain_boundary: int | None = None
        self.outdated_routes: dict[TransactionId | None, Routes] = {}  # Only for a mutation.
        super().__init__(cluster, partition, log, commit_count)

    def check_transaction(
        self, transaction: Transaction, predecessor: Attempt | None
    ) -> tuple[bool, Failure | None]:
        if self.drain_boundary is not None:
            self.cluster.count_path("split: PREPARE refused by a drain")
            return False, None
        return super().check_transaction(transaction, predecessor)

    def is_drained(self, attempt: Attempt) -> bool:
        """Return whether a RESULT row can replace attempt. An abort precedes SPLIT in the log."""
        if attempt.outcome == ABORT:
            return True
        if attempt.outcome is None:
            return self.mutation == "split_with_transaction_in_doubt"
        if self.mutation == "split_before_publication":
            return True
        transaction = attempt.transaction
        if (
            self.is_coordinator(transaction)
            and None not in attempt.last_reports
            and not self.is_obsolete(transaction)
        ):
            return False  # The client's result lacks offsets.
        if self.mutation == "split_before_peers_are_durable":
            return self.has_durable_result(attempt)
        return self.is_settled(attempt)

    def append_split(self, boundary: int) -> None:
        streams, create_partition = self.partition.streams, self.cluster.create_partition
        children = (
            create_partition(range(streams.start, boundary)),
            create_partition(range(boundary, streams.stop)),
        )
        results = self.results | {
            attempt.transaction.id: replace(attempt)
            for attempt in self.attempts.values()
            if attempt.outcome
        }
        self.append_entry(
            ("mark", None, (len(self.log) + 1, set())),
            ("split", None, Split(self.partition, children, results)),
        )
        self.drain_boundary, self.has_split_row = None, True
        self.is_retiring = self.mutation != "serve_until_split_commits"

    def find_attempt(self, transaction_id: TransactionId | None) -> Attempt | None:
        """Include the inherited results, until their ids are obsolete."""
        result = self.results.get(transaction_id) if transaction_id else None
        if result and not self.is_obsolete(result.transaction):
            return result
        return super().find_attempt(transaction_id)

    def repeat_result(self, result: Attempt) -> None:
        self.cluster.count_path("split: answer from an inherited result")
        for peer in set(self.get_peers(result.transaction)) - result.offsets.keys():
            self.votes[result.transaction.id, peer] = Vote(ABORT, self.recovery_number)
        self.send_reports(replace(result, last_reports={}))

    def get_routes(self, subject: object) -> Routes:
        if isinstance(subject, Transaction):
            return self.outdated_routes.get(subject.id, self.routes)
        return self.routes

    def update_routes(self, stream: int) -> None:
        """Learn the current owner of stream, and of as few other streams as a valid map needs."""
        current, streams = self.cluster.routes, {stream}
        if current[stream] == self.routes[stream]:
            return
        for _ in range(STREAM_COUNT):
            streams = {
                other
                for known in streams
                for routes in (current, self.routes)
                for other in routes[known].streams
            }
        if not streams.isdisjoint(self.partition.streams):
            return  # A deposed leader stops when it learns of its own split.
        for transaction in [
            *(attempt.transaction for attempt in self.attempts.values()),
            *self.held.values(),
        ]:
            if not streams.isdisjoint(self.get_peers(transaction)):
                self.recompute_peers(transaction)
        self.votes = {key: vote for key, vote in self.votes.items() if key[1] not in streams}
        for changed in streams:
            self.routes[changed], self.peer_watermarks[changed] = current[changed], (0, set())

    def recompute_peers(self, transaction: Transaction) -> None:
        if self.mutation == "peers_not_recomputed":
            self.outdated_routes.setdefault(transaction.id, list(self.routes))
        if attempt := self.attempts.get(transaction.id):
            attempt.last_reports, attempt.needs_report = {}, True
            if attempt.outcome is None:
                self.cluster.count_path("split: transaction in doubt at a peer")
                self.cluster.count_path(
                    "split: withheld vote released", self.is_last_voter(attempt)
                )
        if self.mutation != "last_voter_ignores_split":
            self.last_voter_ids.discard(transaction.id)

    def record_votes_last_flag(self, transaction: Transaction, gateway_routes: Routes) -> None:
        """The flag counts only if the gateway and this leader assume the same coordinator."""
        streams = transaction.request.streams
        has_flag = (
            not transaction.previous
            and not self.is_coordinator(transaction)
            and len({gateway_routes[stream] for stream in streams}) == 2
        )
        if "busier side" in self.cluster.features:
            # Each transmission can name another side, whether or not it has a predecessor.
            has_flag = self.random.random() < 0.6 and (
                self.is_coordinator(transaction)
                or len({gateway_routes[stream] for stream in streams}) == 2
            )
        if has_flag and transaction.id not in self.attempts and transaction.id not in self.held:
            is_current = gateway_routes[streams[0]] == self.routes[streams[0]]
            self.cluster.count_path("split: flag of another map ignored", not is_current)
            if is_current or self.mutation == "last_voter_trusts_stale_flag":
                self.last_voter_ids.add(transaction.id)

    def is_destination(self, message: Message) -> bool:
        if (
            message.kind.startswith("backup")
            and self.mutation != "backup_continues_in_child"
            and self.partition not in message.subject.routes
        ):
            return False
        return message.destination == self.partition or self.mutation in (
            f"{message.kind}_ignores_destination_id",
            f"{message.kind}_ignores_ids",
        )

    def find_source_streams(self, message: Message) -> list[int]:
        """Return the streams for which message counts: none if its source is not in the map."""
        kind, source = message.kind, message.source
        if source is None:
            return [GATEWAY]
        known_source = self.get_routes(message.subject)[source.streams.start]
        is_fence = kind == "vote" and message.value[0].value == ABORT
        if source != known_source and not (
            self.mutation == f"{kind}_ignores_source_id"
            or (self.mutation == "query_ignores_ids" and is_fence)
        ):
            self.cluster.count_path("split: message from an unknown or retired id dropped")
            if self.mutation == "unknown_peer_gets_no_vote" and kind == "query":
                value: object = Vote(ABORT, self.recovery_number), {}
                self.cluster.send_message(
                    Message(
                        source.streams.start,
                        "vote",
                        message.subject,
                        value,
                        self.partition,
                        source,
                        self.recovery_number,
                    )
                )
            return []
        return [
            stream
            for stream in known_source.streams
            if kind == "watermark" or stream in message.subject.request.streams
        ]

    def receive_message(self, message: Message, gateway_routes: Routes) -> None:
        if not self.is_serving or self.is_retiring or not self.is_destination(message):
            return
        kind, subject, sources = message.kind, message.subject, self.find_source_streams(message)
        if (
            sources
            and kind in ("prepare", "query")
            and subject.id in self.results
            and (result := self.find_attempt(subject.id))
        ):
            self.raise_recovery_number(message.recovery_number)
            return self.repeat_result(result)
        if kind == "prepare":
            self.record_votes_last_flag(subject, gateway_routes)
        for source in sources[:1] if kind == "query" else sources:
            self.handle_message(kind, subject, message.value, source, message.recovery_number)
        self.advance_state()

    def advance_state(self) -> None:
        if self.is_serving and not self.is_retiring:
            super().advance_state()
            if self.drain_boundary is not None and all(
                map(self.is_drained, self.attempts.values())
            ):
                self.append_split(self.drain_boundary)

    def run_timers(self) -> None:
        if self.is_retiring:
            return
        for stream in range(STREAM_COUNT):
            if self.random.random() < self.cluster.route_refresh_rate:
                self.update_routes(stream)
        if self.drain_boundary is not None and self.random.random() < DRAIN_TIMEOUT_RATE:
            self.cluster.count_path("split: drain timed out")
            self.drain_boundary = None
        super().run_timers()
