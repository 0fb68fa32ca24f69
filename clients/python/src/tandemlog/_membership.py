"""A host's heartbeats, and its view of the other hosts of its consumer group."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from ._group import GroupContext, is_transient, logger
from .errors import ErrorCode, TandemError
from .transaction import Transaction

_ROUND_SECONDS = 0.5


class Membership:
    def __init__(self, context: GroupContext, on_round: Callable[[], None]) -> None:
        self.is_leaving = False
        self._context = context
        self._on_round = on_round
        self._stream = context.settings.get_members_stream()
        self._max_silent_rounds = math.ceil(context.settings.host_timeout / _ROUND_SECONDS)
        self._silent_rounds: dict[int, int] = {}
        self._heartbeat_count = 0
        self._is_round_due = asyncio.Event()

    async def run_rounds(self) -> None:
        """Ends only with an error that no later round can overcome."""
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
        context.round_count += 1
        self._on_round()

    async def _send_heartbeat(self) -> None:
        self._heartbeat_count += 1
        value = -self._heartbeat_count if self.is_leaving else self._heartbeat_count
        heartbeat = self._create_transaction()
        heartbeat.set_cursor(self._stream, str(self._context.host_id), value)
        try:
            await self._context.commit(heartbeat)
        except TandemError as error:
            if error.code != ErrorCode.LIMIT_EXCEEDED:
                raise
            logger.warning("%s has no room for this host: %s", self._stream, error)

    async def _remove_member(self, host_id: int, count: int) -> bool:
        removal = self.create_removal(host_id).expect_cursor(self._stream, str(host_id), count)
        try:
            await self._context.commit(removal)
        except TandemError:
            return False
        logger.warning("host %d of %s has timed out", host_id, self._stream)
        return True


def _is_host_id(name: str) -> bool:
    return name.isascii() and name.isdigit() and len(name) <= 16 and name[0] != "0"
