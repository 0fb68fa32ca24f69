"""A split on three or five replicas that lag, crash, reboot and return with old disks.

Each exchange between two nodes is atomic, so a leader can be stale, but no message is delayed.
There are no transactions: a record is acknowledged when its entry is committed.
"""

from __future__ import annotations

import copy
import random
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from tandem_model.state import Partition

MUTATIONS = (
    "child_always_has_proof",
    "child_inherits_proof_from_after_split",
    "child_never_has_proof",
    "no_empty_child",
    "no_retirement_notice",
    "notice_ignores_term",
    "install_omits_recent_changes",
    "install_before_flush",
    "cleaner_follows_map",
)
ROOT = Partition(0, range(4))


class ViolationError(Exception):
    pass


class Record(NamedTuple):
    stream: int
    id: int


class Entry(NamedTuple):
    term: int
    record: Record | None = None
    children: tuple[Partition, ...] = ()  # Not empty for SPLIT.


class Notice(NamedTuple):
    """Says that entry is the committed SPLIT of parent, and that its log has length entries."""

    parent: Partition
    length: int
    entry: Entry


@dataclass
class Replica:
    snapshot: frozenset[Record] | None  # None for an empty child, which does not campaign.
    log: list[Entry] = field(default_factory=list)
    term: int = 0
    is_flushed: bool = True

    def get_records(self, length: int | None = None) -> frozenset[Record]:
        return (self.snapshot or frozenset()) | {
            entry.record for entry in self.log[:length] if entry.record
        }

    def get_log_rank(self) -> tuple[int, int]:
        return self.log[-1].term if self.log else 0, len(self.log)

    def has_split_entry(self) -> bool:
        return any(entry.children for entry in self.log)


@dataclass
class Disk:
    replicas: dict[Partition, Replica]
    notices: dict[Partition, Notice] = field(default_factory=dict)  # Ancestors first.
    payloads: set[Record] = field(default_factory=set)  # What the shared log still has.


class Campaign(NamedTuple):
    term: int
    votes: dict[Node, tuple[int, bool]]  # The voter's start id, and whether it had proof.


@dataclass
class Leadership:
    term: int
    unanimous_starts: set[int]  # These count as if they had proof.
    counted_lengths: dict[Node, int] = field(default_factory=dict)
    proof_lengths: dict[int, int] = field(default_factory=dict)  # By start id.
    commit_length: int = 0

    def counts_node(self, node: Node, partition: Partition) -> bool:
        return partition in node.proofs or node.start_id in self.unanimous_starts


@dataclass(eq=False)
class Node:
    start_id: int
    disk: Disk = field(default_factory=lambda: Disk({ROOT: Replica(frozenset())}))
    old_disk: Disk | None = None
    has_old_disk: bool = False  # Until it has proof in every current partition.
    is_up: bool = True
    # The log length at which each replica gained proof. A reboot loses them.
    proofs: dict[Partition, int] = field(default_factory=lambda: {ROOT: 0})
    leaderships: dict[Partition, Leadership] = field(default_factory=dict)
    campaigns: dict[Partition, Campaign] = field(default_factory=dict)
    applied_lengths: dict[Partition, int] = field(default_factory=dict)
    staged_records: dict[Partition, frozenset[Record]] = field(default_factory=dict)


class ReplicaCluster:
    def __init__(
        self, seed: int, mutation: str, path_counts: Counter[str], node_count: int
    ) -> None:
        self.random, self.mutation, self.path_counts = random.Random(seed), mutation, path_counts
        self.last_id = 0
        self.nodes = [Node(self.create_id()) for _ in range(node_count)]
        self.majority = node_count // 2 + 1
        self.elected_terms: set[tuple[Partition, int]] = set()
        self.partitions = [ROOT]  # After all committed splits.
        self.acknowledged: set[Record] = set()

    def create_id(self) -> int:
        self.last_id += 1
        return self.last_id

    def apply_notice(self, node: Node, notice: Notice) -> None:
        """Replace the parent by both children, in one durable write."""
        parent = node.disk.replicas.get(notice.parent)
        if parent is None:
            return
        has_entry = len(parent.log) >= notice.length and (
            parent.log[notice.length - 1] == notice.entry or self.mutation == "notice_ignores_term"
        )
        if not has_entry and self.mutation == "no_empty_child":
            return
        self.path_counts["children installed" if has_entry else "empty children created"] += 1
        self.path_counts["two splits skipped"] += parent.snapshot is None
        records = parent.get_records(notice.length)
        if self.mutation == "install_omits_recent_changes":
            records = node.staged_records.get(notice.parent, records)
        has_proof = self.inherits_proof(node, notice)
        for child in notice.entry.children:
            snapshot = frozenset(record for record in records if record.stream in child.streams)
            node.disk.replicas[child] = Replica(
                snapshot if has_entry else None,
                is_flushed=not has_entry or self.mutation != "install_before_flush",
            )
            if has_proof:
                node.proofs[child] = 0
        del node.disk.replicas[notice.parent]
        node.disk.notices[notice.parent] = notice
        node.leaderships.pop(notice.parent, None)

    def inherits_proof(self, node: Node, notice: Notice) -> bool:
        """With proof from after SPLIT, the node may have had the children on a newer disk."""
        if self.mutation in ("child_always_has_proof", "child_never_has_proof"):
            return self.mutation == "child_always_has_proof"
        if notice.parent not in node.proofs:
            return False
        is_earlier = node.proofs[notice.parent] < notice.length
        self.path_counts["proof from after SPLIT not inherited"] += not is_earlier
        return is_earlier or self.mutation == "child_inherits_proof_from_after_split"

    def contact_replica(self, source: Node, target: Node, partition: Partition) -> Replica | None:
        """Return the replica of target, after the two nodes have exchanged their notices."""
        if not target.is_up:
            return None
        for notice in list(source.disk.notices.values()):
            if partition.streams.start in notice.parent.streams:
                self.apply_notice(target, notice)
        if partition in target.disk.notices and self.mutation != "no_retirement_notice":
            self.apply_notice(source, target.disk.notices[partition])
        return target.disk.replicas.get(partition)

    def run_election(self, node: Node, partition: Partition, peers: list[Node]) -> None:
        replica = node.disk.replicas[partition]
        if replica.snapshot is None:
            return
        replica.term += 1
        node.leaderships.pop(partition, None)
        node.campaigns[partition] = Campaign(
            replica.term, {node: (node.start_id, partition in node.proofs)}
        )
        for peer in peers:
            self.request_vote(node, partition, peer)

    def request_vote(self, node: Node, partition: Partition, peer: Node) -> None:
        campaign, replica = node.campaigns.get(partition), node.disk.replicas.get(partition)
        if not campaign or not replica or replica.term != campaign.term:
            return
        other = self.contact_replica(node, peer, partition)
        if other and other.term >= replica.term:
            replica.term = other.term
        elif other:
            other.term = replica.term
            peer.leaderships.pop(partition, None)
            if replica.get_log_rank() >= other.get_log_rank():
                campaign.votes[peer] = peer.start_id, partition in peer.proofs
                self.count_votes(node, partition)

    def count_votes(self, node: Node, partition: Partition) -> None:
        term, votes = node.campaigns[partition]
        has_majority = sum(has_proof for _, has_proof in votes.values()) >= self.majority
        if has_majority or len(votes) == len(self.nodes):
            self.check_leader(node, partition)
            starts = set() if has_majority else {start_id for start_id, _ in votes.values()}
            node.leaderships[partition] = Leadership(term, starts)
            node.disk.replicas[partition].log.append(Entry(term))
            del node.campaigns[partition]

    def check_leader(self, node: Node, partition: Partition) -> None:
        replica = node.disk.replicas[partition]
        if (partition, replica.term) in self.elected_terms:
            raise ViolationError("a term has two leaders")
        self.elected_terms.add((partition, replica.term))
        if partition not in self.partitions:
            if not replica.has_split_entry():
                raise ViolationError("a retired partition serves again")
            return
        expected = {record for record in self.acknowledged if record.stream in partition.streams}
        if not expected <= replica.get_records() & node.disk.payloads:
            raise ViolationError("a new leader lacks an acknowledged record")

    def propose_entry(self, node: Node, partition: Partition, is_split: bool) -> None:
        replica, streams = node.disk.replicas[partition], partition.streams
        if partition not in node.leaderships or replica.has_split_entry():
            return
        if is_split and len(streams) > 1:
            halves = streams[: len(streams) // 2], streams[len(streams) // 2 :]
            children = tuple(Partition(self.create_id(), half) for half in halves)
            replica.log.append(Entry(replica.term, children=children))
        else:
            record = Record(self.random.choice(streams), self.create_id())
            replica.log.append(Entry(replica.term, record))
            node.disk.payloads.add(record)

    def replicate_log(self, node: Node, partition: Partition, peer: Node) -> None:
        """Send the whole log to peer, which may be the leader itself, and handle the response."""
        leadership = node.leaderships.get(partition)
        if not leadership or not (other := self.contact_replica(node, peer, partition)):
            return
        replica = node.disk.replicas[partition]
        if other.term > leadership.term:
            del node.leaderships[partition]
            return
        if peer is not node:
            peer.leaderships.pop(partition, None)
        peer.disk.payloads |= replica.get_records() - other.get_records()
        other.snapshot = replica.snapshot if other.snapshot is None else other.snapshot
        other.term, other.log = leadership.term, list(replica.log)
        peer.applied_lengths[partition] = leadership.commit_length
        if leadership.counts_node(peer, partition):
            leadership.counted_lengths[peer] = len(other.log)
        if partition not in peer.proofs and peer.start_id not in leadership.proof_lengths:
            replica.log.append(Entry(leadership.term))
            leadership.proof_lengths[peer.start_id] = len(replica.log)
        elif (
            partition not in peer.proofs
            and leadership.proof_lengths[peer.start_id] <= leadership.commit_length
        ):
            peer.proofs[partition] = leadership.proof_lengths[peer.start_id]
        self.advance_commit(node, partition)

    def advance_commit(self, node: Node, partition: Partition) -> None:
        leadership, replica = node.leaderships[partition], node.disk.replicas[partition]
        lengths = sorted(leadership.counted_lengths.values())
        if len(lengths) >= self.majority:
            leadership.commit_length = node.applied_lengths[partition] = lengths[-self.majority]
        for entry in replica.log[: leadership.commit_length]:
            if entry.record:
                self.acknowledged.add(entry.record)
            elif entry.children and partition in self.partitions:
                self.path_counts["split committed"] += 1
                self.partitions.remove(partition)
                self.partitions += entry.children

    def apply_entries(self, node: Node, partition: Partition) -> None:
        replica, length = node.disk.replicas[partition], node.applied_lengths.get(partition, 0)
        node.staged_records.setdefault(partition, replica.get_records(length))
        for index, entry in enumerate(replica.log[:length]):
            if entry.children:
                self.apply_notice(node, Notice(partition, index + 1, entry))

    def clean_log(self, node: Node) -> None:
        """Flush the store, and free the payloads to which none of its groups refers."""
        live_records: set[Record] = set()
        for partition, replica in node.disk.replicas.items():
            replica.is_flushed = True
            if partition in self.partitions or self.mutation != "cleaner_follows_map":
                live_records |= replica.get_records()
        node.disk.payloads &= live_records

    def restart_node(self, node: Node) -> None:
        node.start_id, node.campaigns = self.create_id(), {}
        node.leaderships, node.applied_lengths, node.staged_records = {}, {}, {}
        for replica in node.disk.replicas.values():
            if not replica.is_flushed:
                replica.snapshot = frozenset()

    def reboot_node(self, node: Node, restores_disk: bool) -> None:
        """At most one disk is old at a time, because two could be a majority."""
        for other in self.nodes:
            other.has_old_disk &= not all(each in other.proofs for each in self.partitions)
        if (
            restores_disk
            and node.old_disk
            and not any(other.has_old_disk for other in self.nodes if other is not node)
        ):
            self.path_counts["disk from before a split"] += len(node.old_disk.notices) < len(
                node.disk.notices
            )
            node.disk, node.has_old_disk = copy.deepcopy(node.old_disk), True
        node.proofs = {}
        self.restart_node(node)

    def inject_event(self, event: str) -> None:
        node = self.random.choice(self.nodes)
        partition = self.random.choice(list(node.disk.replicas))
        if event == "elect":
            peers = [peer for peer in self.nodes if peer is not node]
            self.run_election(
                node, partition, self.random.sample(peers, self.random.randint(1, len(peers)))
            )
        elif event in ("write", "split"):
            self.propose_entry(node, partition, is_split=event == "split")
        elif event == "replicate":
            for peer in node, self.random.choice(self.nodes):
                self.request_vote(node, partition, peer)
                self.replicate_log(node, partition, peer)
        elif event == "apply":
            self.apply_entries(node, partition)
        elif event == "clean":
            self.clean_log(node)
        elif event == "copy_disk":
            node.old_disk = copy.deepcopy(node.disk)
        elif event == "restart":
            self.restart_node(node)
        else:
            self.reboot_node(node, restores_disk=event == "restore_disk")

    def check_progress(self, description: str) -> None:
        """Require a new acknowledged record in every partition, from the nodes that are up."""
        nodes, first_id = [node for node in self.nodes if node.is_up], self.last_id
        for _ in range(60):
            node = self.random.choice(nodes)
            for partition in list(node.disk.replicas):
                self.run_replica(node, partition, nodes)
            streams = {record.stream for record in self.acknowledged if record.id > first_id}
            if all(streams.intersection(partition.streams) for partition in self.partitions):
                return
        raise ViolationError(f"a partition is unavailable {description}")

    def run_replica(self, node: Node, partition: Partition, nodes: list[Node]) -> None:
        self.propose_entry(node, partition, is_split=False)
        if leadership := node.leaderships.get(partition):
            counted = [peer for peer in nodes if leadership.counts_node(peer, partition)]
            if len(counted) < self.majority:
                del node.leaderships[partition]
        if not any(partition in other.leaderships for other in nodes):
            self.run_election(node, partition, [peer for peer in nodes if peer is not node])
        for peer in nodes:
            self.replicate_log(node, partition, peer)
        if partition in node.disk.replicas:
            self.apply_entries(node, partition)

    def run_random_schedule(self) -> None:
        choose = self.random.choice
        weights = {
            "elect": choose((3, 10)),
            "write": 10,
            "split": choose((1, 4)),
            "replicate": 30,
            "apply": choose((2, 10)),
            "clean": 1,
            "restart": 1,
        }
        has_reboots = self.random.random() < 0.7
        if has_reboots:
            weights |= {"copy_disk": 2, "restore_disk": 3, "reboot": choose((0, 1))}
        for event in self.random.choices(
            list(weights), list(weights.values()), k=self.random.randint(20, 400)
        ):
            self.inject_event(event)
        if not has_reboots:
            stopped = choose(self.nodes)
            stopped.is_up = False
            self.check_progress("although only one node is down, and none has rebooted")
            stopped.is_up = True
        self.check_progress("although every node is up")


def vote_twice_in_child(cluster: ReplicaCluster) -> None:
    """A voter of a child returns with an older disk, and regains proof in the parent."""
    leader, first_peer, second_peer, candidate, restored = cluster.nodes
    cluster.run_election(leader, ROOT, cluster.nodes[1:])
    restored.old_disk = copy.deepcopy(restored.disk)
    cluster.propose_entry(leader, ROOT, is_split=True)
    for peer in cluster.nodes:
        cluster.replicate_log(leader, ROOT, peer)
    child = cluster.partitions[0]
    cluster.apply_entries(candidate, ROOT)
    cluster.run_election(candidate, child, [restored])
    cluster.reboot_node(restored, restores_disk=True)
    for peer in restored, leader, first_peer, second_peer, restored:
        cluster.replicate_log(leader, ROOT, peer)
    cluster.request_vote(candidate, child, first_peer)
    cluster.apply_entries(second_peer, ROOT)
    cluster.run_election(second_peer, child, [restored, leader])


def run_seed(seed: int, mutation: str, path_counts: Counter[str]) -> str | None:
    """Return a violation, or None. An empty mutation keeps every rule. Seed 0 is scripted."""
    cluster = ReplicaCluster(seed, mutation, path_counts, node_count=3 if seed % 4 else 5)
    try:
        if seed == 0:
            vote_twice_in_child(cluster)
        cluster.run_random_schedule()
    except ViolationError as error:
        return str(error)
    return None
