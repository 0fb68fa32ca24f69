"""Wires a client's state machines to its connection."""

import asyncio
from collections.abc import Callable, Iterable

from . import _wire as wire
from ._commits import CommitPipeline
from ._connection import GatewayConnection
from ._follows import FollowTable
from ._requests import RequestTable
from ._watches import WatchTable
from ._wire import MalformedFrameError, Reader
from ._zstd import Compressor
from .errors import TandemError
from .settings import Settings


class ClientCore:
    def __init__(self, servers: str | Iterable[str], settings: Settings) -> None:
        self.settings = settings
        self.gateway = GatewayConnection(servers, settings, self)
        compressor = Compressor() if settings.compression == "zstd" else None
        self.commits = CommitPipeline(self.gateway, settings, compressor)
        self.follows = FollowTable(self.gateway, settings.delivery_budget_bytes)
        self.watches = WatchTable(self.gateway)
        self.requests = RequestTable(self.gateway, settings.request_timeout)
        self.connected_or_closed = asyncio.Event()
        self.close_reason: TandemError | None = None
        # `drain_commits` calls these first, and also waits for the commits that they submit.
        self.drain_listeners: set[Callable[[TandemError], None]] = set()

    async def drain_commits(self, reason: TandemError) -> None:
        """Ends follows and new commits with `reason`, and waits for the unfinished commit calls."""
        for listener in list(self.drain_listeners):
            listener(reason)
        if self.commits.has_unfinished_calls():
            self.watches.close(reason)
            self.follows.end_all(reason)
            await self.commits.drain_calls(reason)

    def close(self, reason: TandemError) -> asyncio.Future[None] | None:
        """Fails everything with `reason`. The result completes when the socket is closed."""
        if self.close_reason:
            return None
        self.close_reason = reason
        self.connected_or_closed.set()
        self.commits.close(reason)
        self.requests.close(reason)
        self.watches.close(reason)
        self.follows.close(reason)
        return self.gateway.close()

    def on_connected(self, commit_window_bytes: int) -> None:
        self.commits.on_connected(commit_window_bytes)
        self.watches.on_connected()
        self.connected_or_closed.set()

    def on_disconnected(self) -> None:
        self.connected_or_closed.clear()
        self.commits.on_disconnected()
        self.follows.on_disconnected()
        self.watches.on_disconnected()
        self.requests.on_disconnected()

    def has_unanswered_requests(self) -> bool:
        return self.requests.has_unanswered_requests()

    def has_unresolved_commits(self) -> bool:
        return self.commits.has_unresolved_commits()

    def on_frame(self, frame_type: int, reader: Reader) -> None:
        if wire.FOLLOW_OPENED <= frame_type <= wire.FOLLOW_CLOSED:
            self.follows.on_frame(frame_type, reader)
        elif frame_type == wire.COMMIT_RESULT:
            self.commits.on_result(reader)
        elif frame_type == wire.COMMIT_WINDOW:
            self.commits.on_window(reader)
        elif frame_type == wire.RESPONSE:
            self.requests.on_response(reader)
        elif frame_type in (wire.WATCH_NAMES, wire.WATCH_ENDED):
            self.watches.on_frame(frame_type, reader)
        else:
            raise MalformedFrameError(f"unexpected frame type {frame_type}")

    def on_partial_record(self, follow_id: int) -> None:
        self.follows.on_partial_record(follow_id)

    def on_flush(self) -> None:
        # Opens are bounded per iteration and commits are not, so commits come last.
        self.follows.send_queued()
        self.requests.send_queued()
        self.commits.send_queued()

    def on_reconnect_refused(self, error: TandemError) -> None:
        # Commits and requests end by their timeouts, but a follow has none.
        self.watches.end_all(error)
        self.follows.end_all(error)

    def on_rejected(self, error: TandemError) -> None:
        self.close(error)
