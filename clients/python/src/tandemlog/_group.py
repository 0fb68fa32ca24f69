"""What the parts of a consumer group's host share."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ._attempt_memory import AttemptMemory
from ._attempt_scheduler import get_shared_scheduler
from ._core import ClientCore
from ._inbox_cursors import list_cursor_names
from ._limits import check_prefix, check_range, check_timeout, encode_name, encode_stream_name
from ._permits import ExpiringPermits
from ._stat import stat_streams
from .errors import ErrorCode, TandemError
from .transaction import Transaction
from .values import Position, Record, StreamState

InputHandler = Callable[[Record, Transaction], Awaitable[object]]

GROUP_STREAM_PREFIX = "consumer-groups/"
# The client has given up such a commit without learning its outcome.
_UNRESOLVED_CODES = (ErrorCode.EXPIRED, ErrorCode.HISTORY_CHANGED)
# It does not follow the client's setting, with which a commit might never get its result.
COMMIT_TIMEOUT_SECONDS = 60

logger = logging.getLogger("tandemlog")


@dataclass(frozen=True, slots=True)
class GroupSettings:
    prefix: str
    group: str
    handler: InputHandler
    max_attempts: int
    dead_letter_stream: str
    retry_delay: float
    host_timeout: float
    max_batch_size: int

    def __post_init__(self) -> None:
        check_prefix(self.prefix)
        encode_name("group", self.group)
        if "/" in self.group:
            raise ValueError(f"group is {self.group!r}; expected a name without /")
        encode_stream_name(self.get_members_stream())
        encode_stream_name(self.dead_letter_stream)
        if not callable(self.handler):
            raise TypeError(f"handler is {self.handler!r}; expected an async function")
        check_range("max_attempts", self.max_attempts, 1)
        check_range("max_batch_size", self.max_batch_size, 1)
        check_timeout("retry_delay", self.retry_delay)
        if not 1 <= self.host_timeout <= 86_400:
            raise ValueError(f"host_timeout is {self.host_timeout}; expected 1 to 86400 seconds")

    def get_members_stream(self) -> str:
        return f"{GROUP_STREAM_PREFIX}{self.group}/members/{self.prefix}"

    def is_inbox(self, stream: str) -> bool:
        """Only a prefix within `consumer-groups/` selects the streams of other groups."""
        is_reserved_prefix = self.prefix.startswith(GROUP_STREAM_PREFIX)
        excluded_prefix = GROUP_STREAM_PREFIX + (f"{self.group}/" if is_reserved_prefix else "")
        return not stream.startswith(excluded_prefix) and stream != self.dead_letter_stream


class GroupContext:
    def __init__(self, core: ClientCore, settings: GroupSettings) -> None:
        self.core = core
        self.settings = settings
        self.host_id = secrets.randbelow((1 << 53) - 1) + 1
        # By host id, the heartbeat count in the latest round.
        self.members: dict[int, int] = {}
        # Whether another member has been silent since this host's first round.
        self.has_unconfirmed_member = False
        self.round_count = 0
        self.is_ended = False
        self.position_start = Position.cursor(settings.group)
        self.cursor_names = list_cursor_names(settings.group)
        self.attempts = get_shared_scheduler(core.gateway.loop)
        # The latest isolated attempt waits for it, to take its counts back if this host is removed.
        self.removal_event: asyncio.Event | None = None
        self.input_memory = AttemptMemory(core.settings.delivery_budget_bytes)
        self.reply_memory = AttemptMemory(max(1, core.settings.submission_buffer_bytes // 2))
        # For the retries of replies that have stalled, so that no other reply waits behind them.
        self.retry_memory = AttemptMemory(max(1, core.settings.submission_buffer_bytes // 4))
        self.has_discarded_reply = False
        # What the replies that wait for an outage or a quota may still take.
        self.free_stalled_bytes = core.settings.submission_buffer_bytes // 2
        # Without these, a heartbeat would wait behind an operation of every inbox.
        self.claim_permits = ExpiringPermits(512, 0.25)
        self.commit_permits = ExpiringPermits(1024, 0.25)

    def get_connection_number(self) -> int:
        return self.core.commits.connection_number

    async def stat_stream(self, stream: str) -> StreamState:
        return (await stat_streams(self.core.requests, [stream]))[stream]

    async def commit(
        self,
        transaction: Transaction,
        connection_number: int | None = None,
        timeout: float = COMMIT_TIMEOUT_SECONDS,
    ) -> None:
        """With `connection_number`, the transaction is sent on no other connection."""
        await self.core.commits.submit_for_host(transaction, timeout, connection_number)

    async def commit_on_inbox(
        self,
        transaction: Transaction,
        connection_number: int | None = None,
        timeout: float = COMMIT_TIMEOUT_SECONDS,
    ) -> None:
        with await self.commit_permits.acquire():
            await self.commit(transaction, connection_number, timeout)


def is_transient(error: TandemError) -> bool:
    """Returns whether `error` says nothing about the operation that got it."""
    return error.is_retryable or error.code in _UNRESOLVED_CODES


def _is_lost_position(error: TandemError) -> bool:
    """A follow's HISTORY_CHANGED is permanent. A commit's has an unknown outcome."""
    return error.code == ErrorCode.HISTORY_CHANGED and error.is_outcome_known


def has_transient_cause(error: BaseException) -> bool:
    """Returns whether a handler's `error` is a transient error of a client, or results from one."""
    pending_errors, visited_ids = [error], set()
    while pending_errors:
        error = pending_errors.pop()
        if isinstance(error, TandemError) and is_transient(error) and not _is_lost_position(error):
            return True
        if id(error) not in visited_ids:
            visited_ids.add(id(error))
            if isinstance(error, BaseExceptionGroup):
                pending_errors += error.exceptions
            if cause := error.__cause__ if error.__suppress_context__ else error.__context__:
                pending_errors.append(cause)
    return False
