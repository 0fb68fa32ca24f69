"""Counterexamples that random schedules reach too rarely. Seeds still vary the order of messages.

Each starts with two partitions, which own the streams 0 to 2 and 3 to 5.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable

from tandem_model.properties import Checker
from tandem_model.split_model import SplitCluster
from tandem_model.state import Message, Transaction

Script = Callable[[SplitCluster], None]


def deliver_messages(cluster: SplitCluster) -> None:
    while cluster.network:
        cluster.deliver_message()


def submit_request(
    cluster: SplitCluster, streams: tuple[int, ...], expected_values: dict[str, int] | None = None
) -> Transaction:
    client = cluster.clients[0]
    client.submit_request(
        cluster.create_request(client, streams, False, streams[0], expected_values)
    )
    deliver_messages(cluster)
    return client.get_chain(streams[0])[-1]


def commit_logs(cluster: SplitCluster, *streams: int) -> None:
    for leader in (cluster.leaders[stream] for stream in streams):
        leader.replicated_count = len(leader.log)
        leader.apply_committed_entries()
        leader.advance_state()


def split_first_partition(cluster: SplitCluster) -> None:
    """Give the streams 0 and 1 to one child and stream 2 to the other, if the parent is drained."""
    parent = cluster.leaders[0]
    parent.drain_boundary = 2
    parent.advance_state()
    while parent.has_split_row and parent in cluster.leaders:
        cluster.replicate_entries(parent)
    commit_logs(cluster, 0, 2)


def repeat_prepare(cluster: SplitCluster, transaction: Transaction, *streams: int) -> None:
    cluster.network += [Message(stream, "prepare", transaction, 0) for stream in streams]
    deliver_messages(cluster)
    commit_logs(cluster, *streams)


def split_coordinator_of_last_voter(cluster: SplitCluster) -> None:
    """Only a last voter has logged a transaction, to which the split adds a third partition."""
    cluster.isolated_stream = 0
    transaction = submit_request(cluster, (0, 2, 3))
    cluster.isolated_stream = None
    split_first_partition(cluster)
    repeat_prepare(cluster, transaction, 0, 2)


def delay_flag_past_split(cluster: SplitCluster) -> None:
    """A PREPARE for two partitions arrives after its receiver has learned that there are three."""
    old_routes, client, receiver = cluster.routes, cluster.clients[0], cluster.leaders[3]
    client.submit_request(cluster.create_request(client, (0, 2, 3)))
    prepare, cluster.network = cluster.network[-1], []
    split_first_partition(cluster)
    receiver.update_routes(0)
    receiver.receive_message(prepare._replace(destination=receiver.partition), old_routes)
    repeat_prepare(cluster, prepare.subject, 0, 2)


def query_from_unknown_child(cluster: SplitCluster) -> None:
    """A child asks a coordinator whose map still has the parent."""
    split_first_partition(cluster)
    transaction = submit_request(cluster, (3, 0, 2))
    commit_logs(cluster, 0, 2, 3)
    votes, cluster.network = cluster.network, []
    cluster.leaders[2].send_message(3, "query", transaction)
    deliver_messages(cluster)
    cluster.leaders[3].update_routes(2)
    cluster.network = votes
    deliver_messages(cluster)


def send_watermark_of_sibling(cluster: SplitCluster) -> None:
    """A new leader with the old map gets the watermark of the child that has no record."""
    coordinator = cluster.leaders[3]
    old_routes = list(coordinator.routes)
    split_first_partition(cluster)
    transaction, cluster.idle_entry_rate = submit_request(cluster, (3, 2)), 0.0
    cluster.run_without_faults()  # Both partitions publish, and neither logs its result.
    coordinator.append_entry(("client_watermark", None, (0, 1)))
    commit_logs(cluster, 3)
    cluster.elect_leader(3)
    commit_logs(cluster, 3)
    cluster.deposed_leaders, cluster.route_refresh_rate = {}, 0
    cluster.leaders[3].routes = old_routes
    cluster.leaders[0].clock += 5000
    cluster.leaders[0].append_entry()
    commit_logs(cluster, 0)
    cluster.leaders[0].send_watermark(3)
    deliver_messages(cluster)
    cluster.leaders[3].run_timers()
    cluster.route_refresh_rate = 1
    cluster.leaders[3].update_routes(2)
    cluster.elect_leader(2)
    commit_logs(cluster, 2)
    cluster.leaders[2].send_message(3, "query", transaction)


def fence_in_sibling(cluster: SplitCluster) -> None:
    """A query for the parent reaches the child that has no part of the transaction."""
    old_routes = cluster.routes
    split_first_partition(cluster)
    transaction, cluster.idle_entry_rate = submit_request(cluster, (3, 2)), 0.0
    cluster.leaders[3].update_routes(2)
    cluster.isolated_stream = 3
    commit_logs(cluster, 2, 3)
    deliver_messages(cluster)  # The child publishes, and its vote is lost.
    cluster.elect_leader(3)
    commit_logs(cluster, 3)
    cluster.isolated_stream, cluster.deposed_leaders = None, {}
    cluster.leaders[3].routes = list(old_routes)
    cluster.leaders[3].send_message(0, "query", transaction)
    for stream in 0, 3:
        deliver_messages(cluster)
        commit_logs(cluster, stream)


def split_before_peer_logs_result(cluster: SplitCluster) -> None:
    """A peer loses an unlogged outcome, and asks after the id has become obsolete."""
    submit_request(cluster, (2, 3))
    cluster.idle_entry_rate = 0.0
    cluster.run_without_faults()
    cluster.leaders[0].append_entry(("client_watermark", None, (0, 1)))
    commit_logs(cluster, 0)
    split_first_partition(cluster)
    cluster.network.clear()
    cluster.elect_leader(3)


def repeat_forgotten_prepare(cluster: SplitCluster) -> None:
    """A PREPARE that the parent has forgotten reaches a child before its first horizon row."""
    transaction, cluster.clients = submit_request(cluster, (2,)), {}
    cluster.run_without_faults()
    split_first_partition(cluster)
    repeat_prepare(cluster, transaction, 2)


def split_after_final_failure(cluster: SplitCluster) -> None:
    """A child reports a final failure and its successor's commit, whose results were lost."""
    submit_request(cluster, (2,), {"counter": -1})
    submit_request(cluster, (2,))
    commit_logs(cluster, 0)
    cluster.leaders[0].append_entry()
    commit_logs(cluster, 0)
    cluster.network.clear()
    split_first_partition(cluster)
    cluster.run_without_faults()


# By the mutation that each detects.
SCRIPTS: dict[str, Script] = {
    "last_voter_ignores_split": split_coordinator_of_last_voter,
    "peers_not_recomputed": split_coordinator_of_last_voter,
    "last_voter_trusts_stale_flag": delay_flag_past_split,
    "unknown_peer_gets_no_vote": query_from_unknown_child,
    "query_ignores_ids": fence_in_sibling,
    "watermark_ignores_source_id": send_watermark_of_sibling,
    "split_before_peers_are_durable": split_before_peer_logs_result,
    "child_drops_horizon": repeat_forgotten_prepare,
    "child_drops_failure_reason": split_after_final_failure,
}


def run_script(script: Script, seed: int, mutation: str, path_counts: Counter[str]) -> str | None:
    """Run script, crash every client and every deposed leader, and return a violation or None."""
    cluster = SplitCluster(seed, mutation, (), path_counts, range_width=3)
    cluster.loss_rate = cluster.result_loss_rate = 0.0
    cluster.idle_entry_rate, cluster.ceiling_margin, cluster.holding_receivers = 1.0, 1000, []
    cluster.run_without_faults()
    script(cluster)
    cluster.clients, cluster.idle_entry_rate, cluster.deposed_leaders = {}, 1.0, {}
    cluster.run_without_faults()
    return Checker(cluster).find_violation()
