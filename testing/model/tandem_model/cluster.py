"""The network, the faults, and the random schedule."""

from __future__ import annotations

import random
from collections import Counter
from collections.abc import Collection

from tandem_model.clients import AgentHost, Client
from tandem_model.leader import Leader
from tandem_model.properties import Checker, find_outage_violation
from tandem_model.splitting_leader import SplittingLeader
from tandem_model.state import (
    OFFSET,
    RETRY_WINDOW,
    STREAM_COUNT,
    Backup,
    Failure,
    Follow,
    LogEntry,
    Message,
    Offsets,
    Partition,
    Read,
    Record,
    Removal,
    Request,
    Routes,
    Transaction,
    TransactionId,
)


class Cluster:
    # The share of retries that wait for a timer. Without backoff, conflicts can repeat forever.
    backoff_rate = 0.5
    commit_timeout_rate = 0.05  # The share of an agent's retryable aborts that end with TIMEOUT.

    def __init__(
        self,
        seed: int,
        mutation: str,
        features: Collection[str],
        path_counts: Counter[str],
        range_width: int,
    ) -> None:
        self.random, self.mutation, self.features, self.path_counts = (
            random.Random(seed),
            mutation,
            features,
            path_counts,
        )
        choose = self.random.choice
        self.step = self.time = self.recovery_number = self.early_expiry_count = 0
        self.recovery_counts = [0] * STREAM_COUNT
        first_lost = self.random.randrange(STREAM_COUNT)
        lost_range = range(
            max(0, first_lost - 1), min(STREAM_COUNT, first_lost + choose((1, 2, 3)))
        )
        self.lost_streams = list(lost_range) if "data loss" in features else []
        self.holding_receivers = self.random.sample(range(STREAM_COUNT), choose((0, 0, 1, 3)))
        self.ceiling_margin, self.idle_entry_rate, self.stall_rate = (
            choose((3, 100)),
            choose((0.1, 0.7)),
            choose((0, 0.5)),
        )
        self.stream_counts, self.has_one_sender = (
            choose(((1, 1, 2), (2,), (1, 2, 2, 3, 4))),
            choose((False, False, True)),
        )
        self.loss_rate, self.result_loss_rate = choose((0.0, 0.05, 0.25)), choose((0.0, 0.0, 0.7))
        self.conditions = choose(
            ([""], ["", "key"], ["", "", "", "key", "offset", "check", "increment"])
        )
        self.weights = {
            "submit": 8,
            "resend": 4,
            "timer": choose((4, 8)),
            "replicate": choose((15, 50)),
            "elect": choose((0.7, 2, 4)),
            "isolate": choose((0, 1)),
            "read": choose((0.5, 3)),
            "repeat_key": 1,
            "crash_client": choose((0.2, 1.5)),
            "jump_time": choose((0, 0.2)),
            "lose_data": choose((0.2, 1)),
            "replay": choose((2, 12)),
        }
        self.route_refresh_rate = choose((0.05, 0.3, 1))
        self.agent_checks: tuple[str, ...] = ()
        self.deletable_streams: list[int] = []
        self.configure_features()
        self.next_partition_id = 0
        partitions = [
            self.create_partition(range(start, start + range_width))
            for start in range(0, STREAM_COUNT, range_width)
        ]
        self.routes = [partition for partition in partitions for _ in partition.streams]
        self.earlier_routes: list[Routes] = []
        leaders = {partition: SplittingLeader(self, partition, [], 0) for partition in partitions}
        self.leaders = [leaders[partition] for partition in self.routes]  # By stream.
        self.deposed_leaders: dict[Partition, list[SplittingLeader]] = {}
        self.isolated_stream: int | None = None  # Its partition receives no messages.
        self.stalled_stream: int | None = None  # Its leader is deposed before it commits an entry.
        self.clients = {client_id: self.create_client(client_id) for client_id in range(3)}
        self.network: list[Message] = []
        self.sent_messages: list[Message] = []  # Lost messages included.
        self.requests: list[tuple[int, int, Request]] = []  # (step, client_id, request)
        self.reads: list[Read] = []
        self.removals: list[Removal] = []
        self.follows: list[Follow] = []
        self.backups: list[Backup] = []
        self.acknowledgements: list[tuple[int, Request, Offsets]] = []
        self.failures: list[
            tuple[int, Transaction, Failure]
        ] = []  # The final failures that clients have received.
        self.deliveries: dict[tuple[int, int, int], set[Record]] = {}  # By (stream, epoch, offset).
        self.start_steps: dict[TransactionId, int] = {}
        self.delivery_steps: dict[TransactionId, int] = {}
        self.failed_requests: set[int] = set()
        self.exempt_requests: set[int] = (
            set()
        )  # Data loss may leave these partly visible or duplicated.
        self.repeated_requests: set[int] = set()  # Submitted twice with one key.
        self.unordered_requests: set[int] = set()  # Expired or repeated: exempt from sender order.

    def configure_features(self) -> None:
        choose = self.random.choice
        if (
            "failures" in self.features or "agents" in self.features
        ) and self.random.random() < 0.5:  # Fewer faults, longer chains.
            self.loss_rate, self.result_loss_rate, self.stall_rate = (
                choose((0.0, 0.02)),
                choose((0.0, 0.3)),
                0,
            )
            self.weights |= {
                "elect": choose((0.3, 1)),
                "isolate": 0,
                "timer": 2,
                "crash_client": 0.2,
                "read": 0.5,
                "replay": 2,
            }
        if "failures" in self.features:
            self.conditions = choose(
                (
                    ["", "", "key", "offset", "check", "increment", "set"],
                    ["", "offset"],
                    ["", "increment"],
                    ["set", "set", "check"],
                    ["", "", "key", "key increment"],
                    ["", "", "mismatch"],
                )
            )
        if "agents" in self.features:
            self.agent_checks = choose((("epoch", "position"), ("epoch",), ("position",)))
            self.weights["submit"] = 16
        if "removals" in self.features:
            self.deletable_streams = self.random.sample(range(1, STREAM_COUNT), choose((1, 2)))
            self.weights |= {"trim": choose((0.5, 3)), "delete": choose((0.2, 1))}
        if "follows" in self.features:
            self.weights |= {"open_follow": 1.5, "fetch": 8, "reconnect": choose((0.5, 3))}
        if "backups" in self.features:
            self.weights["backup"] = 2

    def create_client(self, client_id: int) -> Client:
        if "agents" in self.features and self.random.random() < 0.7:
            return AgentHost(self, client_id)
        return Client(self, client_id)

    def count_path(self, name: str, is_reached: object = True) -> None:
        self.path_counts[name] += bool(is_reached)

    def record_delivery(self, leader: Leader, stream: int, offset: int) -> None:
        record, key = leader.records[stream][offset], (stream, leader.store.epochs[stream], offset)
        self.count_path("delivery by a deposed leader", leader not in self.leaders)
        self.count_path("offset delivered again by another leader", key in self.deliveries)
        self.deliveries.setdefault(key, set()).add(record)
        self.delivery_steps.setdefault(record.transaction_id, self.step)
        for follow in self.follows:
            if (follow.stream, follow.next_offset) == (
                stream,
                offset,
            ) and self.random.random() < 0.8:
                leader.requests.serve_follow(follow, stream)

    def create_partition(self, streams: range) -> Partition:
        self.next_partition_id += 1
        return Partition(self.next_partition_id - 1, streams)

    def choose_routes(self) -> Routes:
        is_stale = (
            self.earlier_routes and self.route_refresh_rate < 1 and self.random.random() < 0.15
        )
        return self.random.choice(self.earlier_routes[-2:]) if is_stale else self.routes

    def list_leaders(self) -> list[SplittingLeader]:
        return list(dict.fromkeys(self.leaders))

    def may_lose_data(self, partition: Partition) -> bool:
        return set(partition.streams) <= set(self.lost_streams)

    def send_message(self, message: Message) -> None:
        self.sent_messages.append(message)
        if self.random.random() >= max(
            self.loss_rate, self.result_loss_rate if message.stream is None else 0
        ):
            self.network.append(message)

    def send_read(self, read: Read) -> None:
        kind = "snapshot" if len(read.clocks) == len(read.streams) else "read"
        for stream in sorted(set(read.streams) - set(read.end_offsets)):
            self.send_message(Message(stream, kind, read, stream))

    def send_removal(self, removal: Removal) -> None:
        if removal.answer_step is None:
            kind = "delete" if removal.trim_offset is None else "trim"
            self.send_message(Message(removal.stream, kind, removal, removal.stream))

    def send_follow(self, follow: Follow) -> None:
        if not follow.end_reason and (
            follow.next_offset is None or follow.target_offset is follow.caught_up_offset is None
        ):
            self.send_message(Message(follow.stream, "open_follow", follow, follow.stream))
        if not follow.end_reason and follow.next_offset is not None:
            self.send_message(Message(follow.stream, "fetch", follow, follow.stream))

    def send_backup(self, backup: Backup) -> None:
        """Send the first unfinished phase to the partitions that have not answered it."""
        for kind, phase in (
            ("backup_checkpoint", backup.checkpoints),
            ("backup_clock", backup.clocks),
            ("backup_rows", backup.stores),
        ):
            if missing_streams := [stream for stream in range(STREAM_COUNT) if stream not in phase]:
                for stream in missing_streams:
                    self.send_message(Message(stream, kind, backup, stream))
                return

    def deliver_message(self) -> None:
        message = self.network.pop(self.random.randrange(len(self.network)))
        if message.stream is None:
            return self.deliver_result(message.kind, message.subject, message.value)
        gateway_routes = self.choose_routes()
        destination = message.destination or gateway_routes[message.stream]
        deposed = self.deposed_leaders.get(destination)
        leader = (
            self.random.choice(deposed)
            if deposed and self.random.random() < 0.2
            else self.leaders[message.stream]
        )
        if self.isolated_stream not in leader.partition.streams:
            leader.receive_message(message._replace(destination=destination), gateway_routes)

    def deliver_result(self, kind: str, transaction: Transaction, value: object) -> None:
        if (client := self.clients.get(transaction.id[0])) and transaction.id in client.in_flight:
            client.handle_result(kind, transaction, value)

    def replicate_entries(self, leader: SplittingLeader) -> None:
        """Commit a prefix that ends in the leader's own term, and confirm its leadership."""
        minimum_count = max(leader.replicated_count, leader.first_index + 1)
        leader.replicated_count = self.random.choice(
            (len(leader.log), self.random.randint(minimum_count, len(leader.log)))
        )
        leader.requests.confirm_leadership()
        if (
            self.random.random() < 0.9
        ):  # Otherwise the leader learns of the commit at its next timer.
            leader.apply_committed_entries()
            leader.advance_state()

    def start_leader(self, partition: Partition, log: list[LogEntry], commit_count: int) -> None:
        leader = SplittingLeader(self, partition, log, commit_count)
        for stream in partition.streams:
            self.leaders[stream] = leader

    def elect_leader(self, stream: int) -> None:
        current = self.leaders[stream]
        count, earlier = (
            current.replicated_count,
            [*self.deposed_leaders.get(current.partition, []), current],
        )
        log = self.random.choice(
            [
                leader.log
                for leader in earlier
                if not count
                or (len(leader.log) >= count and leader.log[count - 1] is current.log[count - 1])
            ]
        )
        length = self.random.choice((count, self.random.randint(count, len(log)), len(log)))
        self.count_path("election kept part of a tail", count < length < len(log))
        self.deposed_leaders[current.partition] = earlier[-3:]
        self.start_leader(current.partition, log[:length], count)

    def replace_partitions(self, partitions: Collection[Partition]) -> None:
        """Retire the partitions that overlap the new ones, and fail the running backups."""
        self.earlier_routes.append(self.routes)
        owners = {stream: partition for partition in partitions for stream in partition.streams}
        self.routes = [owners.get(stream, old) for stream, old in enumerate(self.routes)]
        if self.mutation != "backup_continues_in_child":
            self.backups = [backup for backup in self.backups if len(backup.stores) == STREAM_COUNT]

    def recover_with_data_loss(self, stream: int, lost_entry_count: int) -> None:
        """Truncate the committed log. A survivor that lacks a SPLIT reinstates the parent."""
        leader = self.leaders[stream]
        log = leader.log[: leader.replicated_count][:-lost_entry_count]
        lost_splits = [
            value
            for entry in leader.log[len(log) :]
            for kind, _, value in entry.rows
            if kind == "split"
        ]
        partition = lost_splits[0].parent if lost_splits else leader.partition
        if not self.may_lose_data(partition):
            return
        if partition != leader.partition:
            self.count_path("split: parent reinstated by a recovery")
            self.replace_partitions([partition])
        self.recovery_number += 1
        for lost_stream in partition.streams:
            self.recovery_counts[lost_stream] += 1
        self.deposed_leaders = {
            other: leaders
            for other, leaders in self.deposed_leaders.items()
            if set(other.streams).isdisjoint(partition.streams)
        }
        self.start_leader(partition, log, len(log))
        self.deliveries = {
            key: records
            for key, records in self.deliveries.items()
            if key[0] not in partition.streams
        }
        # The lost nodes also led other partitions.
        for other_stream in self.random.sample(range(STREAM_COUNT), 2):
            self.elect_leader(other_stream)

    def get_receiver(self, input_index: int) -> int:
        return 1 + input_index % (STREAM_COUNT - 1)

    def get_delivered_count(self, stream: int) -> int:
        return max(
            (offset + 1 for other, _, offset in self.deliveries if other == stream), default=0
        )

    def create_read(self, streams: list[int]) -> Read:
        self.reads.append(Read(streams, self.step))
        return self.reads[-1]

    def create_request(
        self,
        client: Client,
        streams: tuple[int, ...],
        has_key: bool = False,
        condition_stream: int | None = None,
        expected_values: dict[str, int] | None = None,
        new_cursors: dict[str, int] | None = None,
    ) -> Request:
        request = Request(
            len(self.requests),
            streams,
            has_key,
            condition_stream,
            tuple((expected_values or {}).items()),
            tuple((new_cursors or {}).items()),
        )
        self.requests.append((self.step, client.client_id, request))
        return request

    def create_random_request(self, client: Client) -> Request:
        streams = tuple(
            self.random.sample(range(STREAM_COUNT), self.random.choice(self.stream_counts))
        )
        streams = tuple(dict.fromkeys((0, *streams[1:]))) if self.has_one_sender else streams
        condition = self.random.choice(self.conditions)
        stream = streams[0] if self.random.random() < 0.7 else streams[-1]
        values = self.leaders[stream].get_published_values(stream)
        for other in client.get_unfinished_requests():  # It assumes that they will commit.
            values = other.apply_effect(stream, values | other.get_expected_values(stream))
        counter = values.get("counter", 0)
        expected_values, new_cursors = {
            "offset": ({OFFSET: values[OFFSET]}, {}),
            "check": ({"counter": counter}, {}),
            "mismatch": ({"counter": -1}, {}),
            "increment": ({"counter": counter}, {"counter": counter + 1}),
            "set": ({}, {"counter": len(self.requests) % 3}),
        }.get(condition.removeprefix("key "), ({}, {}))
        return self.create_request(
            client, streams, condition.startswith("key"), stream, expected_values, new_cursors
        )

    def inject_event(self) -> None:
        client, stream = (
            self.random.choice(list(self.clients.values())),
            self.random.randrange(STREAM_COUNT),
        )
        event = self.random.choices(list(self.weights), list(self.weights.values()))[0]
        if event == "submit" and len(client.get_unfinished_requests()) < 4:
            if isinstance(client, AgentHost):
                if client.is_owner or self.random.random() < 0.3:
                    client.submit_next_request()
            else:
                client.submit_request(self.create_random_request(client))
        elif event == "repeat_key" and (
            keyed := [request for _, _, request in self.requests[-8:] if request.has_key]
        ):
            if not isinstance(client, AgentHost):
                self.unordered_requests.add((request := self.random.choice(keyed)).id)
                self.repeated_requests.add(request.id)
                client.submit_request(request)
        elif event == "resend":
            client.run_backoff_timers()
            if client.in_flight:
                client.send_prepares(self.random.choice(list(client.in_flight.values())))
        elif event == "timer":
            deposed = [
                leader
                for leaders in self.deposed_leaders.values()
                for leader in leaders
                if stream in leader.partition.streams
            ]
            self.random.choice([self.leaders[stream]] * 6 + deposed[-3:]).run_timers()
        elif event == "replicate" and stream != self.stalled_stream:
            self.replicate_entries(self.leaders[stream])
        elif (
            event == "replay" and self.sent_messages
        ):  # A duplicate, or a lost message that arrives late.
            self.network.append(
                self.random.choice(self.sent_messages[-self.random.choice((20, 500)) :])
            )
        elif event == "elect":
            self.elect_leader(
                stream := stream if self.stalled_stream is None else self.stalled_stream
            )
            self.stalled_stream = stream if self.random.random() < self.stall_rate else None
        elif event == "lose_data" and self.lost_streams:
            self.recover_with_data_loss(
                self.random.choice(self.lost_streams), self.random.randint(1, 16)
            )
        elif event == "isolate":
            self.isolated_stream = self.random.choice((None, None, stream))
        elif event == "crash_client":
            self.clients[max(self.clients) + 1] = self.create_client(max(self.clients) + 1)
            del self.clients[client.client_id]
        else:
            self.inject_stream_request(event)
        self.time += (
            RETRY_WINDOW if event == "jump_time" else event not in ("replicate", "replay", "fetch")
        )

    def inject_stream_request(self, event: str) -> None:
        open_follows = [follow for follow in self.follows if not follow.end_reason]
        if event == "read":
            self.create_read(self.random.sample(range(STREAM_COUNT), self.random.randint(1, 3)))
            for read in self.reads[-2:]:
                self.send_read(read)
        elif event in ("trim", "delete"):
            stream = self.random.choice(
                range(STREAM_COUNT) if event == "trim" else self.deletable_streams
            )
            trim_offset = max(0, self.get_delivered_count(stream) - self.random.choice((0, 0, 3)))
            self.removals.append(
                Removal(stream, trim_offset if event == "trim" else None, self.step)
            )
            self.send_removal(self.removals[-1])
        elif event == "open_follow":
            stream = self.random.randrange(STREAM_COUNT)
            offset = self.random.choice(
                (None, 0, self.random.randint(0, self.get_delivered_count(stream)))
            )
            self.follows.append(Follow(stream, offset, self.step))
            self.send_follow(self.follows[-1])
        elif event == "fetch" and open_follows:
            self.send_follow(self.random.choice(open_follows[-self.random.choice((3, 100)) :]))
        elif event == "reconnect":
            for follow in open_follows:
                follow.target_offset, follow.is_resuming = None, True
        elif event == "backup":
            if not self.backups or self.backups[-1].stores or self.random.random() < 0.2:
                self.backups.append(Backup(self.step, self.routes))
            self.send_backup(self.random.choice(self.backups[-2:]))

    def resend_stream_requests(self) -> None:
        for read in self.reads:
            self.send_read(read)
        for removal in self.removals[-1:]:  # The other unanswered removals are abandoned.
            self.send_removal(removal)
        for follow in self.follows:
            self.send_follow(follow)
        for backup in self.backups:
            self.send_backup(backup)

    def has_lagging_follow(self) -> bool:
        return any(
            not follow.end_reason
            and (follow.next_offset or 0)
            < len(self.leaders[follow.stream].records.get(follow.stream, ()))
            for follow in self.follows
        )

    def run_without_faults(self) -> None:
        """Run until all clients have results or, without clients, until all state has expired."""
        for iteration in range(300 if self.isolated_stream is None else 100):
            self.step, self.time = self.step + 1, self.time + (0 if self.clients else RETRY_WINDOW)
            for client in self.clients.values():
                for transaction in client.in_flight.values():
                    client.send_prepares(transaction)
                client.run_backoff_timers()
            if self.isolated_stream is None:
                self.resend_stream_requests()
            for leader in [
                leader
                for leader in self.list_leaders()
                if self.stalled_stream not in leader.partition.streams
            ]:
                self.replicate_entries(leader)
                leader.run_timers()
                while self.network:
                    self.deliver_message()
            unfinished = [
                bool(client.get_unfinished_requests()) for client in self.clients.values()
            ] or [
                bool(leader.attempts or leader.held or not leader.is_serving)
                for leader in self.leaders
            ]
            if iteration > 8 and not any(unfinished) and not self.has_lagging_follow():
                return

    def run_random_schedule(self) -> str | None:
        ends_with_outage = self.random.random() < 0.3
        for step in range(3000):
            self.step = step
            if ends_with_outage and self.step == 2000:
                self.isolated_stream, self.weights["isolate"] = STREAM_COUNT - 1, 0
            if self.random.random() < len(self.network) / (len(self.network) + 4):
                self.deliver_message()
            else:
                self.inject_event()
        self.loss_rate, self.result_loss_rate, self.idle_entry_rate, self.stalled_stream = (
            0.0,
            0.0,
            1.0,
            None,
        )
        self.deposed_leaders = {}
        if ends_with_outage:
            self.clients = {}
            self.run_without_faults()
            if violation := find_outage_violation(self):
                return violation
        self.isolated_stream = None
        self.run_without_faults()
        if any(client.get_unfinished_requests() for client in self.clients.values()):
            return "a client that retries got no result"
        self.clients = {}
        self.run_without_faults()
        return Checker(self).find_violation()
