"""One host's part in a consumer group."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Generator
from typing import Any, NoReturn, Self

from ._assignment import get_slot, list_assigned_slots
from ._core import ClientCore
from ._expiry_check import EXPIRY_CHECK_SLOT, ExpiryCheck
from ._group import GroupContext, GroupSettings, logger
from ._handler_exit import HostEndFuture, notify_exiting_handler
from ._inbox import Inbox
from ._membership import Membership
from ._watches import NameWatch
from .errors import TandemError
from .values import StreamSummary

_DRAIN_TIMEOUT_SECONDS = 30
_REMOVAL_TIMEOUT_SECONDS = 5
# Inboxes start and stop in turns of this size, so that heartbeats pass between the turns.
_WAKES_PER_TURN = 256
_TURN_INTERVAL_SECONDS = 0.005


class GroupMember:
    """Runs the handler for this host's share of a group's inboxes, from the moment it is created.

    Awaiting it, also in a task, waits until it is closed, and raises the error that has ended it.
    Cancelling that wait cancels the running handlers. `async with` closes it at the block's end.
    """

    def __init__(self, core: ClientCore, settings: GroupSettings) -> None:
        self._context = GroupContext(core, settings)
        self._watch = NameWatch(settings.prefix, self)
        self._membership = Membership(self._context, self._on_round, self._watch.on_history_changed)
        self._expiry_check = ExpiryCheck(self._context)
        self._inboxes: dict[str, Inbox] = {}
        self._wake_queue: deque[Inbox] = deque()
        self._is_turn_scheduled = False
        self._is_drained = asyncio.Event()
        self._releases: list[asyncio.Future[Any]] = []
        self._active_ids: frozenset[int] = frozenset()
        self._slots: frozenset[int] = frozenset()
        self._is_joined_or_ended = asyncio.Event()
        # Its result is the error that ends the host, or None if the host leaves.
        self._end = HostEndFuture(loop=core.gateway.loop)
        self._task = core.gateway.loop.create_task(self._run_host())
        self._task.add_done_callback(lambda _: self._is_joined_or_ended.set())
        self._waiter: Generator[Any, None, None] | None = None

    @property
    def host_count(self) -> int:
        """The number of hosts that share the inboxes, as this host has last seen it."""
        return len(self._active_ids)

    @property
    def inbox_count(self) -> int:
        """The number of streams that this host follows."""
        return len(self._inboxes)

    async def wait_joined(self) -> None:
        """Waits until the host is a member, and has found the streams that existed at its start."""
        await self._is_joined_or_ended.wait()
        if self._task.done():
            self._task.result()

    async def close(self) -> None:
        """Hands the inboxes over to the other hosts. It waits up to 30 s for running handlers."""
        self._request_end(None)
        await self._task

    async def __aenter__(self) -> Self:
        try:
            await self.wait_joined()
        except BaseException:
            self._task.cancel()
            raise
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *details: object) -> None:
        if error_type is None or issubclass(error_type, Exception):
            await self.close()
        else:
            self._task.cancel()

    def __await__(self) -> Generator[Any, None, None]:
        return self._task.__await__()

    # With `close` and `__await__`, these make it a coroutine for `asyncio.create_task`.
    def send(self, value: None) -> Any:
        self._waiter = self._waiter or self._task.__await__()
        return self._waiter.send(value)

    def throw(self, error: BaseException) -> NoReturn:
        self._task.cancel()
        raise error

    def on_stream_found(self, stream: StreamSummary, is_initial: bool) -> None:
        self._start_if_assigned(stream.name, is_initial)

    def on_stream_forgotten(self, stream: str) -> None:
        """An inbox ends by its own follow."""

    def on_listed(self) -> None:
        if self._context.host_id in self._active_ids:
            self._is_joined_or_ended.set()

    def on_history_changed(self) -> None:
        """A restore can move a position back, and leave the inbox's follow valid."""
        for inbox in self._inboxes.values():
            inbox.is_stale = True
            self._queue_wake(inbox)

    def on_watch_failed(self, error: TandemError) -> None:
        self._request_end(error)

    def on_inbox_ended(self, stream: str, end_offset: int | None) -> None:
        del self._inboxes[stream]
        if end_offset is None:
            self._start_if_assigned(stream, True)
        else:
            self._watch.mark_ended(stream, end_offset)
        if self._end.done() and not self._inboxes:
            self._is_drained.set()

    def fail_host(self, error: BaseException) -> None:
        self._request_end(error)

    def _request_end(self, error: BaseException | None) -> None:
        notify_exiting_handler()
        if not self._end.done():
            self._end.set_result(error)

    async def _run_host(self) -> None:
        context = self._context
        rounds = asyncio.create_task(self._membership.run_rounds())
        rounds.add_done_callback(self._on_task_done)
        context.core.watches.add_watch(self._watch)
        context.core.drain_listeners.add(self._on_client_closing)
        try:
            if error := await self._end:
                raise error
            self._membership.start_leaving()
            self._assign_slots(frozenset())
            if self._inboxes:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._is_drained.wait(), _DRAIN_TIMEOUT_SECONDS)
        finally:
            context.core.drain_listeners.discard(self._on_client_closing)
            context.core.watches.remove_watch(self._watch)
            rounds.cancel()
            self._expiry_check.cancel()
            self._cancel_inboxes()
            await asyncio.gather(*self._releases, return_exceptions=True)
            # If this fails, the other hosts remove the cursor after their timeout.
            removal = self._membership.create_removal(context.host_id)
            with contextlib.suppress(TandemError):
                await context.commit(removal, timeout=_REMOVAL_TIMEOUT_SECONDS)

    def _on_client_closing(self, error: TandemError) -> None:
        self._request_end(error)
        self._cancel_inboxes()
        self._is_drained.set()

    def _cancel_inboxes(self) -> None:
        """Releases the busy inboxes, so that their next host does not suspect their inputs."""
        self._context.is_ended = True
        commits = self._context.core.commits
        for inbox in self._inboxes.values():
            if inbox.task and inbox.may_be_owner:
                release = inbox.create_release()
                self._releases.append(
                    commits.submit_for_host(release, _REMOVAL_TIMEOUT_SECONDS, None)
                )
            inbox.cancel()
        self._inboxes.clear()
        self._wake_queue.clear()

    def _on_task_done(self, task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._request_end(error)

    def _on_round(self) -> None:
        context = self._context
        if context.input_memory.check_blocked():
            logger.warning(
                "inputs have waited for a minute, because running handlers hold"
                " delivery_budget_bytes"
            )
        if context.reply_memory.check_blocked() | context.retry_memory.check_blocked():
            logger.warning(
                "inputs have waited for a minute, because replies hold half of"
                " submission_buffer_bytes"
            )
        active_ids = frozenset(host_id for host_id, count in context.members.items() if count > 0)
        if active_ids != self._active_ids and not self._end.done():
            self._active_ids = active_ids
            self._assign_slots(list_assigned_slots(context.host_id, active_ids))
            if self._watch.has_caught_up:
                self.on_listed()
        self._expiry_check.on_round(EXPIRY_CHECK_SLOT in self._slots)

    def _assign_slots(self, slots: frozenset[int]) -> None:
        added_slots, has_removed_slots = slots - self._slots, not self._slots <= slots
        self._slots = slots
        for stream, inbox in self._inboxes.items() if has_removed_slots else ():
            if not inbox.is_stopped and get_slot(stream) not in slots:
                inbox.is_stopped = True
                self._queue_wake(inbox)
        for stream in self._watch.entries if added_slots else ():
            if get_slot(stream) in added_slots:
                self._start_if_assigned(stream, True)

    def _start_if_assigned(self, stream: str, is_initial: bool) -> None:
        is_assigned = get_slot(stream) in self._slots and self._context.settings.is_inbox(stream)
        if is_assigned and stream not in self._inboxes:
            inbox = self._inboxes[stream] = Inbox(self._context, stream, self, is_initial)
            self._queue_wake(inbox, has_priority=not is_initial)

    def _queue_wake(self, inbox: Inbox, *, has_priority: bool = False) -> None:
        """A new stream has priority over the inboxes that move, most of which are idle."""
        (self._wake_queue.appendleft if has_priority else self._wake_queue.append)(inbox)
        if not self._is_turn_scheduled:
            self._is_turn_scheduled = True
            self._context.core.gateway.loop.call_soon(self._wake_inboxes)

    def _wake_inboxes(self) -> None:
        for _ in range(min(len(self._wake_queue), _WAKES_PER_TURN)):
            self._wake_queue.popleft().wake()
        self._is_turn_scheduled = bool(self._wake_queue)
        if self._is_turn_scheduled:
            self._context.core.gateway.loop.call_later(_TURN_INTERVAL_SECONDS, self._wake_inboxes)
