"""A leader's requests other than commits: reads, trims, deletes, follows and backups."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from tandem_model.state import (
    ABORT,
    STREAM_COUNT,
    Attempt,
    Backup,
    Follow,
    HistoryId,
    Read,
    Removal,
)

if TYPE_CHECKING:
    from tandem_model.leader import Leader

Action = Callable[[], object]
Predicate = Callable[[], bool]


class StreamRequests:
    def __init__(self, leader: Leader) -> None:
        self.leader, self.store, self.cluster = leader, leader.store, leader.cluster
        self.unconfirmed_waiters: list[tuple[Predicate, Action]] = []
        self.waiters: list[tuple[Predicate, Action]] = []
        self.handlers: dict[str, Callable[..., None]] = {
            "read": self.handle_read,
            "snapshot": self.handle_snapshot,
            "trim": self.handle_trim,
            "delete": self.handle_delete,
            "open_follow": self.open_follow,
            "fetch": self.serve_follow,
            "backup_checkpoint": self.handle_backup_checkpoint,
            "backup_clock": self.handle_backup_clock,
            "backup_rows": self.handle_backup_rows,
        }

    def wait_until(
        self, is_ready: Predicate, action: Action, needs_confirmation: bool = False
    ) -> None:
        (self.unconfirmed_waiters if needs_confirmation else self.waiters).append(
            (is_ready, action)
        )

    def confirm_leadership(self) -> None:
        self.waiters, self.unconfirmed_waiters = self.waiters + self.unconfirmed_waiters, []

    def run_ready_actions(self) -> None:
        for waiter in list(self.waiters):
            if waiter[0]():
                self.waiters.remove(waiter)
                waiter[1]()

    def wait_for_unpublished(
        self, stream: int, action: Action, needs_confirmation: bool = True
    ) -> None:
        """Run action once the transactions now pending on stream are published or aborted."""
        blockers = [attempt for attempt in self.leader.get_unpublished(stream) if True]
        self.wait_until(
            lambda: all(
                stream in attempt.offsets or self.leader.get_effective_outcome(attempt) == ABORT
                for attempt in blockers
            ),
            action,
            needs_confirmation,
        )

    def handle_read(self, read: Read, stream: int) -> None:
        def answer_read() -> None:
            read.clocks.setdefault(stream, self.leader.clock)
            if len(read.streams) == 1 and not read.end_offsets:
                read.end_offsets[stream] = len(self.leader.records[stream])
                read.cursors = dict((self.leader).cursors[stream])
            elif len(read.clocks) == len(read.streams) > 1:
                self.cluster.send_read(read)

        self.wait_for_unpublished(stream, answer_read, True)

    def handle_snapshot(self, read: Read, stream: int) -> None:
        leader, timestamp = self.leader, max(read.clocks.values())
        leader.clock = max(leader.clock, timestamp)
        self.wait_until(
            lambda: (
                (leader.ensure_ceiling(timestamp))
                and all(
                    leader.get_lower_bound(attempt)[0] > timestamp
                    for attempt in leader.get_unpublished(stream)
                )
            ),
            lambda: read.end_offsets.setdefault(
                stream, sum(record.timestamp <= timestamp for record in leader.records[stream])
            ),
        )

    def commit_removal(self, kind: str, value: object, action: Action) -> None:
        index = len(self.leader.log)
        self.cluster.count_path(
            f"{kind} appended behind unlogged publications", self.leader.pending_rows
        )
        self.leader.append_entry((kind, None, value))
        self.wait_until(lambda: index < self.leader.commit_count, action)

    def answer_removal(self, removal: Removal, is_rejected: bool = False) -> None:
        if removal.answer_step is None:
            removal.answer_step, removal.is_rejected = self.cluster.step, is_rejected
            removal.next_offset = len(self.leader.records[removal.stream])

    def handle_trim(self, removal: Removal, stream: int) -> None:
        def append_trim() -> None:
            assert removal.trim_offset is not None
            if removal.trim_offset > len(self.leader.records[stream]):
                self.answer_removal(removal, is_rejected=True)
            else:
                self.commit_removal(
                    "trim", (stream, removal.trim_offset), lambda: self.answer_removal(removal)
                )

        self.wait_for_unpublished(stream, append_trim)

    def handle_delete(self, removal: Removal, stream: int) -> None:
        def finish_delete() -> None:
            self.cluster.count_path(
                "delete committed before a publication", self.leader.get_unpublished(stream)
            )
            self.wait_for_unpublished(
                stream, lambda: self.answer_removal(removal), needs_confirmation=False
            )

        self.commit_removal("delete", stream, finish_delete)

    def get_history_id(self, stream: int) -> HistoryId:
        return self.cluster.recovery_counts[stream], self.store.epochs[stream]

    def open_follow(self, follow: Follow, stream: int) -> None:
        """Resolve the start of a new follow, and the target_offset of a new or resumed one."""

        def resolve_offsets() -> None:
            tail = len(self.leader.records[stream])
            if follow.next_offset is None:
                follow.next_offset = (
                    tail if follow.requested_offset is None else follow.requested_offset
                )
            if follow.start_offset is None:
                follow.start_offset, follow.history_id = (
                    follow.next_offset,
                    self.get_history_id(stream),
                )
            if follow.target_offset is None:
                follow.target_offset = tail
            self.serve_follow(follow, stream)

        self.wait_for_unpublished(stream, resolve_offsets, True)

    def serve_follow(self, follow: Follow, stream: int) -> None:
        """Send an opened follow up to two records, or end it, without confirming leadership."""
        records, history_id = self.leader.records[stream], self.get_history_id(stream)
        follow.is_resuming = False
        if follow.end_reason or follow.next_offset is None:
            return
        if history_id > follow.history_id or history_id < follow.history_id:
            follow.end_reason = "HISTORY_CHANGED"
        elif stream in self.store.deleted_streams:
            follow.end_reason = "STREAM_DELETED"
        elif follow.next_offset < self.store.first_offsets[stream]:
            follow.end_reason = "OFFSET_TRIMMED"
        else:
            batch = list(
                enumerate(records[follow.next_offset : follow.next_offset + 2], follow.next_offset)
            )
            self.cluster.count_path(
                "follow served by a deposed leader",
                batch and self.leader not in self.cluster.leaders,
            )
            self.cluster.count_path(
                "follow ahead of a new leader's tail",
                follow.records
                and follow.next_offset > len(records)
                and self.leader in self.cluster.leaders,
            )
            follow.records += batch
            follow.next_offset += len(batch)
            target_offset = follow.target_offset
            if (
                follow.caught_up_offset is None
                and target_offset is not None
                and follow.next_offset >= target_offset
            ):
                follow.caught_up_offset = follow.next_offset

    def finish_backup_phase(self, backup: Backup, phase: dict[int, Any], result: object) -> None:
        streams = backup.routes[self.leader.partition.streams.start].streams
        if streams.start not in phase:
            phase.update(dict.fromkeys(streams, result))
            if len(phase) == STREAM_COUNT:
                self.cluster.send_backup(backup)

    def handle_backup_checkpoint(self, backup: Backup, stream: int) -> None:
        def take_checkpoint() -> None:
            self.finish_backup_phase(
                backup,
                backup.checkpoints,
                (self.leader.commit_count, self.store.create_checkpoint()),
            )

        self.wait_until(lambda: True, take_checkpoint, True)

    def handle_backup_clock(self, backup: Backup, _stream: int) -> None:
        self.wait_until(
            lambda: True,
            lambda: self.finish_backup_phase(backup, backup.clocks, self.leader.clock),
            True,
        )

    def handle_backup_rows(self, backup: Backup, stream: int) -> None:
        """Add the rows up to the timestamp to the checkpoint, once their results are durable."""
        leader, timestamp = self.leader, max(backup.clocks.values())

        def is_complete(attempt: Attempt) -> bool:
            if leader.get_lower_bound(attempt)[0] > timestamp or leader.has_durable_result(attempt):
                return True
            streams = leader.get_local_streams(attempt.transaction)
            all(stream in attempt.offsets for stream in streams)
            return False

        def copy_rows() -> None:
            entry_count, checkpoint = backup.checkpoints[stream]
            store = checkpoint.create_checkpoint()
            for row in (
                row for entry in leader.log[entry_count : leader.commit_count] for row in entry.rows
            ):
                kind, _, value = row
                if (kind == "publish" and value[2] <= timestamp) or (
                    kind == "key" and value[0] <= timestamp
                ):
                    store.apply_row(row)
            self.cluster.count_path(
                "backup of a cursor that was overwritten since", store.cursors != self.store.cursors
            )
            self.finish_backup_phase(backup, backup.stores, store)

        if stream not in backup.stores:
            leader.clock = max(leader.clock, timestamp)
            self.wait_until(
                lambda: (
                    (leader.ensure_ceiling(timestamp))
                    and all(map(is_complete, leader.attempts.values()))
                ),
                copy_rows,
            )
