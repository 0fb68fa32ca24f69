"""A host's heartbeats, and its view of the other hosts of its consumer group."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from ._group import GroupContext, is_transient, logger
from .errors import ErrorCode, TandemError
from .transaction import Transaction

_ROUND_SECONDS = 0.5
_RIGHTS_TIMEOUT_SECONDS = 2
# Stands for the empty prefix, which is no name. Only a grant on all names is likely to cover it.
_UNGRANTED_NAME = "~"


class Membership:
    def __init__(
        self, context: GroupContext, on_round: Callable[[], None], on_reverted: Callable[[], None]
    ) -> None:
        self.is_leaving = False
        self._context = context
        self._on_round = on_round
        self._stream = context.settings.get_members_stream()
        self._max_silent_rounds = math.ceil(context.settings.host_timeout / _ROUND_SECONDS)
        self._silent_rounds: dict[int, int] = {}
        self._heartbeat_count = 0
        self._on_reverted = on_reverted
        # The latest known value of this host's cursor, and the connection that has shown it.
        self._stored_value = self._stored_connection_number = 0
        self._is_round_due = asyncio.Event()

    async def run_rounds(self) -> None:
        """Ends only with an error that no later round can overcome."""
        await self._check_rights()
        while True:
            try:
                await self._run_round()
            except TandemError as error:
                if not is_transient(error):
                    raise
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ROUND_SECONDS):
                    await self._is_round_due.wait()
            self._is_round_due.clear()

    def start_leaving(self) -> None:
        self.is_leaving = True
        self._is_round_due.set()

    def create_removal(self, host_id: int) -> Transaction:
        return self._create_transaction().remove_cursor(self._stream, str(host_id))

    def _create_transaction(self) -> Transaction:
        return Transaction(sender=self._stream, ordered=False)

    async def _check_rights(self) -> None:
        """A grant covers all inboxes only if it covers the stream whose name is the prefix."""
        context = self._context
        stream = context.settings.prefix or _UNGRANTED_NAME
        probe = Transaction(sender=stream, ordered=False)
        probe.expect_cursor(stream, context.cursor_names.owner, -1)
        await context.core.connected_or_closed.wait()
        # The gateway refuses at once, but an unavailable partition delays any other result.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_RIGHTS_TIMEOUT_SECONDS):
                await asyncio.gather(
                    _raise_if_denied(context.stat_stream(stream)),
                    _raise_if_denied(context.commit(probe, timeout=_RIGHTS_TIMEOUT_SECONDS)),
                )

    async def _run_round(self) -> None:
        context = self._context
        await self._send_heartbeat()
        cursors = (await context.stat_stream(self._stream)).cursors
        members = {
            int(name): count for name, count in cursors.items() if count and _is_host_id(name)
        }
        self._silent_rounds = {
            host_id: self._silent_rounds[host_id] + 1
            if context.members.get(host_id) == count
            else 0
            for host_id, count in members.items()
        }
        for host_id, silent_count in self._silent_rounds.items():
            is_silent = silent_count >= self._max_silent_rounds and host_id != context.host_id
            if is_silent and await self._remove_member(host_id, members[host_id]):
                del members[host_id]
        context.members = members
        context.has_unconfirmed_member = any(
            host_id != context.host_id and self._silent_rounds[host_id] == context.round_count
            for host_id in members
        )
        context.round_count += 1
        self._on_round()

    async def _send_heartbeat(self) -> None:
        self._heartbeat_count += 1
        value = -self._heartbeat_count if self.is_leaving else self._heartbeat_count
        heartbeat = self._create_transaction()
        name = str(self._context.host_id)
        heartbeat.expect_cursor(self._stream, name, self._stored_value)
        try:
            await self._context.commit(heartbeat.set_cursor(self._stream, name, value))
            self._observe_value(value)
        except TandemError as error:
            if error.code == ErrorCode.CONDITION_FAILED:
                self._observe_value(error.actual_value)
                await self._send_heartbeat()
            elif error.code == ErrorCode.LIMIT_EXCEEDED:
                logger.warning("%s has no room for this host: %s", self._stream, error)
            else:
                raise

    def _observe_value(self, value: int) -> None:
        """A revert of all machines with their memory starts no history, but lowers the value."""
        number = self._context.get_connection_number()
        if abs(value) < abs(self._stored_value) and number != self._stored_connection_number:
            self._on_reverted()
        if value == 0 and self._context.removal_event:
            self._context.removal_event.set()
        self._stored_value, self._stored_connection_number = value, number

    async def _remove_member(self, host_id: int, count: int) -> bool:
        removal = self.create_removal(host_id).expect_cursor(self._stream, str(host_id), count)
        try:
            await self._context.commit(removal)
        except TandemError:
            return False
        logger.warning("host %d of %s has timed out", host_id, self._stream)
        return True


async def _raise_if_denied(operation: Awaitable[object]) -> None:
    try:
        await operation
    except TandemError as error:
        if error.code == ErrorCode.PERMISSION_DENIED:
            raise


def _is_host_id(name: str) -> bool:
    return name.isascii() and name.isdigit() and len(name) <= 16 and name[0] != "0"
