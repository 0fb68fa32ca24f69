"""What the parts of a consumer group's host share."""

import logging
import secrets
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ._core import ClientCore
from ._limits import check_prefix, check_range, check_timeout, encode_name, encode_stream_name
from ._permits import ExpiringPermits
from ._stat import stat_streams
from .errors import ErrorCode, TandemError
from .transaction import Transaction
from .values import Record, StreamState

InputHandler = Callable[[Record, Transaction], Awaitable[object]]

GROUP_STREAM_PREFIX = "consumer-groups/"
# The client has given up such a commit without learning its outcome.
_UNRESOLVED_CODES = (ErrorCode.EXPIRED, ErrorCode.HISTORY_CHANGED)
# It does not follow the client's setting, with which a commit might never get its result.
_COMMIT_TIMEOUT_SECONDS = 60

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


class GroupContext:
    def __init__(self, core: ClientCore, settings: GroupSettings) -> None:
        self.core = core
        self.settings = settings
        self.host_id = secrets.randbelow((1 << 53) - 1) + 1
        # By host id, the heartbeat count in the latest round.
        self.members: dict[int, int] = {}
        self.round_count = 0
        # Held for the attempt that decides whether an input kills its hosts.
        self.last_takeover_permits = ExpiringPermits(1, 10)
        # Without these, a heartbeat would wait behind an operation of every inbox.
        self.claim_permits = ExpiringPermits(512, 0.25)
        self.commit_permits = ExpiringPermits(1024, 0.25)

    async def stat_stream(self, stream: str) -> StreamState:
        return (await stat_streams(self.core.requests, [stream]))[stream]

    async def commit(self, transaction: Transaction) -> None:
        commits = self.core.commits
        while not commits.writable.is_set():
            await commits.writable.wait()
        await commits.submit(transaction, _COMMIT_TIMEOUT_SECONDS)


def is_transient(error: TandemError) -> bool:
    """Returns whether `error` says nothing about the operation that got it."""
    return error.is_retryable or error.code in _UNRESOLVED_CODES
