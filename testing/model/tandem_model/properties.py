"""The properties of a finished schedule. Each function returns a violation, or None."""

from __future__ import annotations

from typing import TYPE_CHECKING

from tandem_model.state import (
    INBOX,
    OFFSET,
    STREAM_COUNT,
    Backup,
    Failure,
    Follow,
    Offsets,
    Read,
    Removal,
    Transaction,
)

if TYPE_CHECKING:
    from tandem_model.cluster import Cluster


def find_outage_violation(cluster: Cluster) -> str | None:
    """An outage may retain only the isolated partition's transactions, and those behind them."""
    blocked = {
        stream
        for leader in cluster.leaders
        for stream in leader.records
        if leader.get_unpublished(stream)
    }
    if any(
        leader.must_abort_alone(attempt)
        for leader in cluster.leaders
        for attempt in leader.attempts.values()
    ):
        return "an outage keeps a last voter's stream blocked"
    for attempt in (attempt for leader in cluster.leaders for attempt in leader.attempts.values()):
        request = attempt.transaction.request
        if not any(
            cluster.isolated_stream in cluster.routes[stream].streams for stream in request.streams
        ) and not (attempt.outcome and blocked & set(request.streams)):
            return "an unrelated outage keeps a transaction in memory or in doubt"
    return None


class Checker:
    """Compares what clients have seen with the final streams."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.stores = [
            cluster.leaders[stream].store for stream in range(STREAM_COUNT)
        ]  # By stream.
        self.streams = [store.records[stream] for stream, store in enumerate(self.stores)]
        self.epochs = [store.epochs[stream] for stream, store in enumerate(self.stores)]
        self.durable_streams = {
            stream for stream in range(STREAM_COUNT) if stream not in cluster.lost_streams
        }
        self.intact_streams = {stream for stream in self.durable_streams if not self.epochs[stream]}
        # values[stream][n] is the next offset and the cursors after n records.
        self.values = [self.list_values(stream) for stream in range(STREAM_COUNT)]
        self.committed = {
            record.request.id: record
            for records in self.streams
            for record in records
            if record.request.id not in cluster.exempt_requests
        }
        self.acknowledgement_steps = {
            request.id: step for step, request, _ in reversed(cluster.acknowledgements)
        }
        self.logged_failures = {
            transaction.request.id
            for leader in cluster.leaders
            for entry in leader.log
            for kind, transaction, value in entry.rows
            if kind == "prepare" and value.failure
        }

    def list_values(self, stream: int) -> list[dict[str, int]]:
        values = [{OFFSET: 0}]
        for record in self.streams[stream]:
            values.append(record.request.apply_effect(stream, values[-1]))
        return values

    def get_cursors(self, stream: int, record_count: int) -> dict[str, int]:
        return {
            name: value
            for name, value in self.values[stream][record_count].items()
            if name != OFFSET
        }

    def get_visible_count(self, stream: int, step: int) -> int:
        """Return the end offset of the transactions with a delivery on any stream before step."""
        return max(
            (
                offset + 1
                for offset, record in enumerate(self.streams[stream])
                if record.request.id in self.committed
                and self.cluster.delivery_steps[record.transaction_id] < step
            ),
            default=0,
        )

    def get_answered_removals(self, stream: int, step: int) -> list[Removal]:
        return [
            removal
            for removal in self.cluster.removals
            if removal.stream == stream
            and not removal.is_rejected
            and removal.answer_step is not None
            and removal.answer_step < step
        ]

    def find_violation(self) -> str | None:
        cluster = self.cluster
        if violation := self.find_stream_violation():
            return violation
        violations = [
            *map(self.find_read_violation, cluster.reads),
            self.find_release_violation(),
            self.find_order_violation(),
            *(self.find_failure_violation(*failure) for failure in cluster.failures),
            self.find_agent_violation(),
            *map(self.find_removal_violation, cluster.removals),
            *map(self.find_follow_violation, cluster.follows),
            *map(self.find_backup_violation, cluster.backups),
        ]
        return next(filter(None, violations), None)

    def find_stream_violation(self) -> str | None:
        cluster = self.cluster
        offsets: dict[int, Offsets] = {}
        for stream, records in enumerate(self.streams):
            for offset, record in enumerate(records):
                request = record.request
                is_duplicate = (
                    offsets.setdefault(request.id, {}).setdefault(stream, offset) != offset
                )
                if offset and records[offset - 1][:2] >= record[:2]:
                    return "stream is not sorted by commit timestamp"
                if request.id in cluster.exempt_requests:
                    continue
                if is_duplicate or self.committed[request.id] != record:
                    return "duplicate record, or two commit timestamps"
                if any(
                    self.values[stream][offset].get(name, 0) != value
                    for name, value in request.get_expected_values(stream).items()
                ):
                    return "a committed transaction's condition does not hold"
        failed_requests = cluster.failed_requests - cluster.repeated_requests
        for request_id, record in self.committed.items():
            if (
                set(offsets[request_id]) != set(record.request.streams)
                or request_id in failed_requests
            ):
                return "transaction is partly visible, or visible after a failure"
        for (stream, epoch, offset), delivered in cluster.deliveries.items():
            differs = delivered != set(self.streams[stream][offset : offset + 1])
            if len(delivered) > 1 or (differs and epoch == self.epochs[stream]):
                return "a delivery differs from the final stream without HISTORY_CHANGED"
            if differs and stream in self.durable_streams and delivered & set(self.streams[stream]):
                return "a recovery of another partition changed a delivered offset"
            cluster.count_path("delivery revoked with HISTORY_CHANGED", differs)
        key_results = [
            (
                0,
                record.request,
                self.stores[record.request.streams[0]].keys.get(request_id, (0, {}))[1],
            )
            for request_id, record in self.committed.items()
            if record.request.has_key
        ]
        for _, request, result in cluster.acknowledgements + key_results:
            if request.id not in cluster.exempt_requests and (
                request.id not in self.committed
                or any(
                    result.get(stream) != offsets[request.id].get(stream)
                    for stream in self.intact_streams & {*request.streams, *result}
                )
            ):
                return "offsets in an acknowledgement or key result differ from the streams"
        return None

    def find_read_violation(self, read: Read) -> str | None:
        for stream in self.intact_streams.intersection(read.streams):
            if (end_offset := read.end_offsets.get(stream)) is None:
                return "a read never finished"
            if end_offset < self.get_visible_count(stream, read.start_step):
                return "a read omits a transaction that was visible before it started"
            timestamp = max(read.clocks.values())
            if len(read.streams) > 1 and end_offset != sum(
                record.timestamp <= timestamp for record in self.streams[stream]
            ):
                return "a read of several streams is not a snapshot"
            if len(read.streams) == 1 and read.cursors != self.get_cursors(stream, end_offset):
                return "a read's cursors are not those at its end offset"
        return None

    def find_release_violation(self) -> str | None:
        if any(leader.attempts or leader.held for leader in self.cluster.leaders):
            return "transaction state was never resolved or released"
        return "EXPIRED within the retry window" if self.cluster.early_expiry_count else None

    def find_order_violation(self) -> str | None:
        cluster, committed = self.cluster, self.committed
        failed_requests = (cluster.failed_requests | self.logged_failures) - committed.keys()
        for submit_step, client_id, later in cluster.requests:
            for _, earlier_client_id, earlier in (
                cluster.requests[: later.id] if later.id in committed else ()
            ):
                if (
                    earlier.id in cluster.exempt_requests
                    or committed.get(earlier.id, committed[later.id]) < committed[later.id]
                ):
                    continue
                is_exempt = (
                    earlier.id in failed_requests
                    or {earlier.id, later.id} & cluster.unordered_requests
                )
                if (earlier_client_id, earlier.streams[0]) == (
                    client_id,
                    later.streams[0],
                ) and not is_exempt:
                    return "sender order violated"
                if self.acknowledgement_steps.get(earlier.id, submit_step) < submit_step and set(
                    earlier.streams
                ) & set(later.streams):
                    return "real-time order violated"
        return None

    def find_failure_violation(
        self, step: int, transaction: Transaction, failure: Failure
    ) -> str | None:
        """A final failure must also be possible if the sender sends one request at a time."""
        cluster, request, stream = self.cluster, transaction.request, failure.stream
        start_step = cluster.start_steps[transaction.id]
        if record := self.committed.get(request.id):
            if (
                record.transaction_id == transaction.id
                or cluster.delivery_steps[record.transaction_id] < start_step
            ):
                return "a repeat of a committed key got a failure"
            cluster.count_path("key committed although a concurrent repeat failed")
        if stream not in self.durable_streams:
            return None
        if failure.kind == "deleted":
            return (
                None
                if stream in self.stores[stream].deleted_streams
                else "STREAM_DELETED for a stream that exists"
            )
        if request.id in cluster.exempt_requests or request.id in cluster.unordered_requests:
            return None
        minimum_count, maximum_count = (
            0,
            len(self.streams[stream]),
        )  # Bounds for the records that precede the failure.
        for offset, (_, _, other) in enumerate(self.streams[stream]):
            submit_step, client_id, _ = cluster.requests[other.id]
            is_in_chain = (client_id, other.streams[0]) == (
                transaction.id[0],
                request.streams[0],
            ) and (other.id in self.committed and other.id not in cluster.unordered_requests)
            is_acknowledged = (
                other.id in self.committed
                and self.acknowledgement_steps.get(other.id, start_step) < start_step
            )
            if (is_in_chain and other.id < request.id) or is_acknowledged:
                minimum_count = max(minimum_count, offset + 1)
            elif is_in_chain or submit_step > step:
                maximum_count = min(maximum_count, offset)
        if all(
            values.get(failure.name, 0) != failure.actual_value
            for values in self.values[stream][minimum_count : maximum_count + 1]
        ):
            return "CONDITION_FAILED with a value that contradicts the sender's order"
        return None

    def find_agent_violation(self) -> str | None:
        """Inputs are answered once and in order. Only a deleted receiver may skip one."""
        cluster, next_input, previous_client_id = self.cluster, 0, None
        for record in self.streams[INBOX] if not cluster.lost_streams else ():
            if position := record.request.get_new_cursors(INBOX).get("position"):
                if position <= next_input:
                    return "an agent answered an input twice"
                if any(
                    receiver not in self.stores[receiver].deleted_streams
                    for receiver in map(cluster.get_receiver, range(next_input, position - 1))
                ):
                    return "an agent skipped an input"
                cluster.count_path("agent reply committed")
                cluster.count_path(
                    "agent reply committed after a takeover between two hosts",
                    any(
                        other.id == (record.transaction_id[0], record.transaction_id[1] - 1)
                        and previous_client_id != other.id[0]
                        and other.request.get_new_cursors(INBOX) == {"position": next_input}
                        for _, other, _ in cluster.failures
                    ),
                )
                next_input, previous_client_id = position, record.transaction_id[0]
        return None

    def find_removal_violation(self, removal: Removal) -> str | None:
        stream, store = removal.stream, self.stores[removal.stream]
        if removal.answer_step is None:
            return (
                "a trim or delete that is retried never finished"
                if removal is self.cluster.removals[-1]
                else None
            )
        if removal.is_rejected:
            return (
                "a trim of delivered records was rejected"
                if stream in self.intact_streams
                else None
            )
        if stream not in self.durable_streams:
            return None
        if removal.trim_offset is not None:
            return (
                "an acknowledged trim was undone"
                if store.first_offsets[stream] < removal.trim_offset
                else None
            )
        if stream not in store.deleted_streams or store.first_offsets[stream] != len(
            self.streams[stream]
        ):
            return "a deleted stream has records"
        if stream in self.intact_streams and removal.next_offset != len(self.streams[stream]):
            return "a stream's next offset changed after its delete was acknowledged"
        return None

    def find_follow_violation(self, follow: Follow) -> str | None:
        stream, store, records = (
            follow.stream,
            self.stores[follow.stream],
            self.streams[follow.stream],
        )
        self.cluster.count_path(
            f"follow ended with {follow.end_reason}"
            if follow.end_reason
            else "follow reached the final tail"
        )
        if any(
            offset != expected_offset
            for expected_offset, (offset, _) in enumerate(follow.records, follow.start_offset or 0)
        ):
            return "a follow has a gap or a duplicate"
        if follow.history_id != self.cluster.leaders[stream].requests.get_history_id(stream):
            return None if follow.end_reason else "a follow outlived a change of its history"
        if any(records[offset : offset + 1] != [record] for offset, record in follow.records):
            return "a follow received a revoked record without HISTORY_CHANGED"
        assert follow.start_offset is not None
        assert follow.next_offset is not None
        if not follow.end_reason and (
            follow.caught_up_offset is None or follow.next_offset < len(records)
        ):
            return "a follow never caught up"
        is_valid_reason = {
            "HISTORY_CHANGED": follow.history_id
            != (0, 0),  # A deposed leader can have the earlier id.
            "STREAM_DELETED": stream in store.deleted_streams,
            "OFFSET_TRIMMED": follow.next_offset < store.first_offsets[stream],
        }
        if follow.end_reason and not is_valid_reason[follow.end_reason]:
            return f"a follow ended with a false {follow.end_reason}"
        if stream not in self.intact_streams:
            return None
        visible_count = self.get_visible_count(stream, follow.start_step)
        if follow.requested_offset is None and follow.start_offset < visible_count:
            return "a follow from the tail starts before a record that was already visible"
        if follow.caught_up_offset is not None and follow.caught_up_offset < visible_count:
            return "CaughtUp precedes a record that was visible before the follow started"
        if follow.records and any(
            removal.trim_offset is None or follow.start_offset < removal.trim_offset
            for removal in self.get_answered_removals(stream, follow.start_step)
        ):
            return "a follow received a record that was removed before it started"
        return None

    def find_backup_violation(self, backup: Backup) -> str | None:
        if len(backup.stores) < STREAM_COUNT:
            return "a backup never finished"
        timestamp, causal_step = max(backup.clocks.values()), backup.start_step
        self.cluster.count_path("backup finished")
        for stream in sorted(self.intact_streams):
            copy = backup.stores[stream]
            records = [record for record in self.streams[stream] if record.timestamp <= timestamp]
            if copy.records[stream] != records:
                return "a backup's records are not those up to its timestamp"
            if copy.cursors[stream] != self.get_cursors(stream, len(records)):
                return "a backup's cursors are not those at its timestamp"
            if any(
                copy.keys.get(key) != (result if result[0] <= timestamp else None)
                for key, result in self.stores[stream].keys.items()
                if key in self.committed
            ):
                return "a backup's keys are not those up to its timestamp"
            is_deleted, first_offset = stream in copy.deleted_streams, copy.first_offsets[stream]
            if any(
                not is_deleted
                if removal.trim_offset is None
                else first_offset < removal.trim_offset
                for removal in self.get_answered_removals(stream, backup.start_step)
            ):
                return "a backup has records that were removed before it started"
            if (
                is_deleted or first_offset
            ):  # An application can remove records because it has seen another transaction.
                causal_step = max(
                    causal_step,
                    min(
                        removal.start_step
                        for removal in self.cluster.removals
                        if removal.stream == stream
                        and (
                            removal.trim_offset is None
                            if is_deleted
                            else (removal.trim_offset or 0) >= first_offset
                        )
                    ),
                )
        for record in self.committed.values():
            if (
                record.timestamp > timestamp
                and (step := self.cluster.delivery_steps[record.transaction_id]) < causal_step
            ):
                return "a backup omits a transaction that was visible before " + (
                    "it started"
                    if step < backup.start_step
                    else "a trim or delete that it includes"
                )
        return None
