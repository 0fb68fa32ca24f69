"""Warns of the inboxes that have expired with unanswered inputs, even while no host ran."""

import asyncio

from ._group import GROUP_STREAM_PREFIX, GroupContext, is_transient, logger
from ._listing import list_expired_page
from .errors import ErrorCode, TandemError
from .transaction import Transaction

# The host with this slot checks for the whole group.
EXPIRY_CHECK_SLOT = 0
_CURSOR_NAME = "reported"
_PAGE_STREAMS = 1000
_INTERVAL_ROUNDS = 1200
_RETRY_ROUNDS = 60
# A cluster at format level 1 keeps no expiries.
_EXPECTED_CODES = (ErrorCode.UNSUPPORTED_VERSION, ErrorCode.CLIENT_CLOSED)


class ExpiryCheck:
    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self._due_round = 0
        self._connection_number = 0
        self._task: asyncio.Task[None] | None = None

    def on_round(self, has_slot: bool) -> None:
        """`has_slot` says that EXPIRY_CHECK_SLOT is assigned to this host."""
        context = self._context
        has_reconnected = self._connection_number != context.get_connection_number()
        is_running = self._task is not None and not self._task.done()
        if not has_slot:
            self._due_round = 0
        elif not is_running and (has_reconnected or context.round_count >= self._due_round):
            self._connection_number = context.get_connection_number()
            self._task = asyncio.create_task(self._run_check())

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()

    async def _run_check(self) -> None:
        delay_rounds = _INTERVAL_ROUNDS
        try:
            await self._report_inboxes()
        except TandemError as error:
            if is_transient(error):
                delay_rounds = _RETRY_ROUNDS
            elif error.code not in _EXPECTED_CODES:
                logger.warning("cannot check for expired inboxes, and will try again: %s", error)
        self._due_round = self._context.round_count + delay_rounds

    async def _report_inboxes(self) -> None:
        context, settings = self._context, self._context.settings
        stream = f"{GROUP_STREAM_PREFIX}{settings.group}/expired/{settings.prefix}"
        reported_timestamp = (await context.stat_stream(stream)).cursors.get(_CURSOR_NAME, 0)
        after, first_timestamp = "", 0
        while True:
            timestamp, page = await list_expired_page(
                context.core.requests,
                settings.prefix,
                after,
                _PAGE_STREAMS,
                settings.group,
                reported_timestamp,
            )
            first_timestamp = first_timestamp or timestamp
            if inboxes := [each for each in page if settings.is_inbox(each.name)]:
                logger.warning(
                    'inboxes have expired with inputs that group "%s" has not answered: %s',
                    settings.group,
                    ", ".join(f'"{each.name}" at offset {each.next_offset}' for each in inboxes),
                )
            if len(page) < _PAGE_STREAMS:
                break
            after = page[-1].name
        report = Transaction(sender=stream, ordered=False)
        await context.commit(report.set_cursor(stream, _CURSOR_NAME, first_timestamp))
