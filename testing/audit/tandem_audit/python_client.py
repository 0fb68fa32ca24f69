"""Records the product's Python client. Only this module imports product code."""

import asyncio
import functools
import itertools
import time

import tandemlog

from .connection import Endpoint
from .history import (
    COMMITTED,
    DUPLICATE,
    FAILED,
    UNKNOWN,
    Follow,
    History,
    Read,
    StreamChange,
    StreamState,
    Submission,
)
from .wire import RETRYABLE_ERRORS


class PythonClient:
    def __init__(self, endpoint: Endpoint, history: History) -> None:
        self.pending: dict[int, Submission] = {}
        self._history = history
        self._client = tandemlog.Client(
            endpoint.addresses,
            credential=endpoint.credential,
            tls=endpoint.ca_file,
            placement_key="k1",
        )

    def submit(self, submission: Submission) -> None:
        self._history.add_submission(submission, "python")
        transaction = tandemlog.Transaction(idempotency_key=submission.key or None)
        for stream, data in submission.list_records():
            transaction.append(stream, data)
        self.pending[id(submission)] = submission
        future = self._client.commit(transaction)
        future.add_done_callback(functools.partial(self._record_result, submission))

    def _record_result(
        self, submission: Submission, future: asyncio.Future[tandemlog.CommitResult]
    ) -> None:
        del self.pending[id(submission)]
        submission.result_time = time.monotonic()
        try:
            result = future.result()
        except tandemlog.TandemError as error:
            submission.status = FAILED if error.is_outcome_known else UNKNOWN
            submission.error = error.code.name
            self._client.discard_failed(submission.sender)
        else:
            submission.status = DUPLICATE if result.is_duplicate else COMMITTED
            submission.timestamp, submission.offsets = result.timestamp, list(result.offsets)

    async def record_follows(self, streams: list[str]) -> None:
        follow_ids = self._history.add_permanent_follows(streams)
        with self._client.follow_many(streams, 0) as records:
            async for record in records:
                self._record_delivery(follow_ids[record.stream], record)

    def _record_delivery(self, follow_id: int, record: tandemlog.Record) -> None:
        fields = (record.offset, record.timestamp, str(record.transaction_id), record.sender)
        self._history.add_delivery(follow_id, time.monotonic(), fields, record.data)

    async def read_last_records(self, streams: list[str]) -> None:
        start_time = time.monotonic()
        try:
            reader = self._client.read(streams, tandemlog.Position.last(1))
            records = [each async for each in reader]
        except tandemlog.TandemError as error:
            if error.code.name in RETRYABLE_ERRORS:
                return
            raise
        last_records = {each.stream: (each.offset, each.timestamp) for each in records}
        self._history.add_read(start_time, streams, last_records)

    async def read_from_earliest(self, streams: list[str]) -> None:
        read = Read("python", time.monotonic(), {stream: [] for stream in streams})
        try:
            async for record in self._client.read(streams):
                read.add_record(record.stream, record.offset, record.timestamp)
        except tandemlog.TandemError as error:
            read.error = error.code.name
        self._history.finish_read(read)

    async def follow_until_caught_up(self, stream: str) -> None:
        follow = Follow(stream, "last", 5, time.monotonic())
        follow_id = self._history.add_follow(follow)
        reconnect_count = self._client.statistics.reconnects
        with self._client.follow(stream, tandemlog.Position.last(follow.start_value)) as records:
            async for event in records.iterate_events():
                if isinstance(event, tandemlog.Opened):
                    follow.start_offset, follow.opened_time = event.offset, time.monotonic()
                elif isinstance(event, tandemlog.Record):
                    self._record_delivery(follow_id, event)
                elif isinstance(event, tandemlog.CaughtUp):
                    follow.has_caught_up = True
                    break
                else:
                    raise RuntimeError(f"a follow of {stream} received {event}")
        follow.resume_count = self._client.statistics.reconnects - reconnect_count

    async def apply_change(self, change: StreamChange, is_append: bool) -> bool:
        """Returns False if the outcome is unknown."""
        self._history.stream_changes.append(change)
        try:
            if is_append:
                self._client.discard_failed(change.stream)
                await self._client.commit(tandemlog.Transaction().append(change.stream, b"x"))
            elif change.is_deleted:
                await self._client.delete(change.stream)
            else:
                await self._client.trim(change.stream, change.first_offset)
        except tandemlog.TandemError as error:
            if error.code.name in RETRYABLE_ERRORS:
                return False
            raise
        change.end_time = time.monotonic()
        return True

    async def record_streams(self, streams: list[str]) -> list[StreamState]:
        """Records all records of untrimmed `streams` as deliveries, and returns their states."""
        states = {stream: StreamState(stream, 0, 0, 0) for stream in streams}
        follow_ids = {
            stream: self._history.add_follow(Follow(stream, "offset", 0, time.monotonic()))
            for stream in streams
        }
        async for record in self._client.read(streams):
            self._record_delivery(follow_ids[record.stream], record)
            states[record.stream].next_offset += 1
        return list(states.values())

    def copy_inputs_to_senders(self, prefix: str, group: str) -> tandemlog.GroupMember:
        async def copy_to_sender(record: tandemlog.Record, reply: tandemlog.Transaction) -> None:
            reply.append(record.sender, record.data)

        return self._client.consume(prefix, group=group, handler=copy_to_sender)

    async def send_inputs(self, senders_by_inbox: dict[str, str]) -> None:
        """Runs until cancelled."""
        for number, (inbox, sender) in enumerate(itertools.cycle(senders_by_inbox.items())):
            await self._client.commit(
                tandemlog.Transaction(sender=sender).append(inbox, str(number))
            )
            await asyncio.sleep(0.01)

    async def read_consumed_streams(
        self, senders_by_inbox: dict[str, str], group: str
    ) -> tuple[list[list[str]], list[list[str]]]:
        """Returns one snapshot of the inboxes and their senders, once `group` has no lag in it."""
        streams = [*senders_by_inbox, *senders_by_inbox.values()]
        while True:
            states = await self._client.stat_many(streams)
            if all(
                states[inbox].cursors.get(group, 0) == states[inbox].next_offset
                for inbox in senders_by_inbox
            ):
                break
            await asyncio.sleep(0.2)
        texts: dict[str, list[str]] = {stream: [] for stream in streams}
        async for record in self._client.read(streams):
            if record.offset < states[record.stream].next_offset:
                texts[record.stream].append(record.text)
        lists = list(texts.values())
        return lists[: len(senders_by_inbox)], lists[len(senders_by_inbox) :]

    async def close(self) -> None:
        await self._client.close()
