"""The asyncio client of Tandem. See docs/guide/python-client.md."""

from .client import Client, connect
from .errors import ErrorCode, TandemError
from .follow import Follow, FollowSet
from .group_member import GroupMember
from .prefix_follow import PrefixFollow
from .settings import Settings
from .transaction import Transaction, TransactionSeries
from .values import (
    CaughtUp,
    CommitResult,
    Ended,
    FollowEvent,
    Opened,
    Position,
    Record,
    Statistics,
    StreamLag,
    StreamState,
    StreamSummary,
)

__all__ = [
    "CaughtUp",
    "Client",
    "CommitResult",
    "Ended",
    "ErrorCode",
    "Follow",
    "FollowEvent",
    "FollowSet",
    "GroupMember",
    "Opened",
    "Position",
    "PrefixFollow",
    "Record",
    "Settings",
    "Statistics",
    "StreamLag",
    "StreamState",
    "StreamSummary",
    "TandemError",
    "Transaction",
    "TransactionSeries",
    "connect",
]
