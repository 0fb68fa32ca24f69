"""Adds splits to the random schedule of the commit protocol. It has no individual replicas."""

from __future__ import annotations

import random
from collections import Counter
from collections.abc import Collection
from dataclasses import replace

from tandem_model.cluster import Cluster
from tandem_model.splitting_leader import SplittingLeader
from tandem_model.state import ABORT, LogEntry, Row, Split

# Each mutation removes part of one rule. The values are the features that its detection needs.
MUTATIONS: dict[str, tuple[str, ...]] = {
    "vote_ignores_source_id": (),
    "vote_ignores_destination_id": (),
    "query_ignores_ids": (),
    "watermark_ignores_source_id": (),
    "unknown_peer_gets_no_vote": (),
    "peers_not_recomputed": (),
    "last_voter_ignores_split": (),
    "last_voter_trusts_stale_flag": (),
    "last_coordinator_sends_proposal": ("busier side",),
    "last_coordinator_inherits_flag": ("busier side",),
    "last_voter_ignores_withholding_peer": ("busier side",),
    "release_after_vote": ("releases",),
    "publish_behind_unlogged_outcome": ("data loss",),
    "split_with_transaction_in_doubt": (),
    "split_before_publication": (),
    "split_before_peers_are_durable": (),
    "serve_until_split_commits": (),
    "new_leader_serves_after_split": (),
    "child_drops_commit_result": (),
    "child_drops_fence": (),
    "child_drops_key": (),
    "child_drops_client_watermark": (),
    "child_drops_horizon": (),
    "child_drops_ceiling": (),
    "child_drops_failure_reason": ("failures", "removals"),
    "child_drops_trim": ("removals",),
    "child_drops_delete": ("removals",),
    "child_drops_recovery_count": ("follows", "data loss"),
    "child_drops_epoch": ("follows", "data loss"),
    "backup_continues_in_child": ("removals", "backups"),
}
FEATURES = ("failures", "agents", "removals", "follows", "backups", "busier side", "releases")


def drop_inherited_state(log: list[LogEntry], category: str) -> list[LogEntry]:
    """Return the log that a child inherits under the mutation child_drops_CATEGORY."""

    def filter_results(row: Row) -> Row:
        kind, transaction, value = row
        if kind != "split":
            return row
        results = {
            transaction_id: replace(result, failure=None)
            if category == "failure_reason"
            else result
            for transaction_id, result in value.results.items()
            if category != ("fence" if result.outcome == ABORT else "commit_result")
        }
        return kind, transaction, value._replace(results=results)

    return [
        LogEntry(
            0 if category == "ceiling" else entry.ceiling,
            entry.recovery_number,
            [filter_results(row) for row in entry.rows if row[0] != category],
        )
        for entry in log
    ]


class SplitCluster(Cluster):
    def __init__(
        self,
        seed: int,
        mutation: str,
        features: Collection[str],
        path_counts: Counter[str],
        range_width: int,
    ) -> None:
        super().__init__(seed, mutation, features, path_counts, range_width)
        self.split_rate = self.random.choice((0.005, 0.02))

    def replicate_entries(self, leader: SplittingLeader) -> None:
        """The children can start before the parent's leader learns that SPLIT is committed."""
        is_delayed = self.split_rate and leader.has_split_row and self.random.random() < 0.8
        if is_delayed or self.stalled_stream in leader.partition.streams:
            return
        old_count = leader.replicated_count
        super().replicate_entries(leader)
        for index in range(old_count, leader.replicated_count):
            for kind, _, value in leader.log[index].rows:
                if kind == "split":
                    self.count_path(
                        "split: committed by a later leader", index < leader.first_index
                    )
                    self.create_children(leader, value, leader.log[: index + 1])

    def create_children(self, parent: SplittingLeader, split: Split, log: list[LogEntry]) -> None:
        self.count_path("split: committed")
        if self.mutation == "child_drops_recovery_count":
            for stream in split.parent.streams:
                self.recovery_counts[stream] = 0
        elif self.mutation.startswith("child_drops_"):
            log = drop_inherited_state(log, self.mutation.removeprefix("child_drops_"))
        self.deposed_leaders.setdefault(split.parent, []).append(parent)
        self.replace_partitions(split.children)
        for child in split.children:
            self.start_leader(child, list(log), len(log))
        if self.split_rate:
            self.stalled_stream = self.random.choice(
                [None, None, *(child.streams.start for child in split.children)]
            )

    def inject_event(self) -> None:
        draining = [leader for leader in self.list_leaders() if leader.drain_boundary is not None]
        retired = [partition for partition in self.deposed_leaders if partition not in self.routes]
        leader = self.random.choice(self.leaders)
        if self.random.random() < self.split_rate:
            leader = self.random.choice(
                [leader] * 6 + self.deposed_leaders.get(leader.partition, [])
            )
            if leader.is_serving and not leader.has_split_row and len(leader.partition.streams) > 1:
                leader.drain_boundary = self.random.choice(leader.partition.streams[1:])
        elif draining and self.random.random() < 0.5:
            # A draining leader asks its peers at once. Otherwise few drains would finish.
            self.replicate_entries(leader)
            leader.run_timers()
            if leader.is_serving and not leader.is_retiring and leader is not draining[0]:
                leader.send_watermark(draining[0].partition.streams.start)
        elif retired and self.random.random() < 0.03:
            # Replicas that have not applied SPLIT yet can still commit the parent's entries.
            super().replicate_entries(self.deposed_leaders[self.random.choice(retired)][-1])
        elif self.random.random() < 0.08:
            # A client's earlier transmission reaches a gateway late.
            prepares = [
                message for message in self.sent_messages[-200:] if message.kind == "prepare"
            ]
            self.network += self.random.sample(prepares, min(2, len(prepares)))
        else:
            super().inject_event()

    def run_without_faults(self) -> None:
        self.route_refresh_rate, self.split_rate = 1, 0
        super().run_without_faults()


def select_features(seed: int, mutation: str) -> set[str]:
    """Return the workloads and faults that a seed adds to plain transactions, reads and splits."""
    if mutation:
        return set(MUTATIONS[mutation])
    generator = random.Random(f"features {seed}")
    probability = generator.choice((0, 0.4, 0.6, 0.8, 1))
    features = {feature for feature in FEATURES if generator.random() < probability}
    return features | {"data loss"} if seed % 3 == 0 else features


def run_seed(
    seed: int, features: Collection[str], mutation: str, path_counts: Counter[str]
) -> str | None:
    """Return a violation, or None. An empty mutation keeps every rule."""
    range_width = (6, 3, 3, 2)[seed % 4]
    return SplitCluster(seed, mutation, features, path_counts, range_width).run_random_schedule()
