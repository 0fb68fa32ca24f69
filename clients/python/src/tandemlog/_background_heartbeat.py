"""Shows other hosts that this process lives while an isolated attempt blocks its event loop."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import threading

from ._core import ClientCore
from ._group import GroupContext, logger
from .errors import ErrorCode, TandemError
from .transaction import Transaction

_INTERVAL_SECONDS = 0.5
_TIMEOUT_SECONDS = 2


def get_background_id(host_id: int) -> int:
    return host_id ^ 1


class BackgroundHeartbeat:
    """A thread with its own client, which is a member of the group that gets no inboxes."""

    def __init__(self, context: GroupContext) -> None:
        self._addresses = context.core.gateway.list_addresses()
        self._settings = context.core.settings
        self._stream = context.settings.get_members_stream()
        self._cursor_name = str(get_background_id(context.host_id))
        self._first_result: concurrent.futures.Future[bool] = concurrent.futures.Future()
        self._is_stopped = False

    async def start(self) -> bool:
        """Returns whether the first heartbeat has committed."""
        # A running future cannot be cancelled, so the thread can always complete it.
        self._first_result.set_running_or_notify_cancel()
        threading.Thread(target=self._run_thread, name="tandemlog-heartbeat", daemon=True).start()
        return await asyncio.wrap_future(self._first_result)

    def stop(self) -> None:
        self._is_stopped = True

    def _run_thread(self) -> None:
        try:
            asyncio.run(self._send_heartbeats())
        finally:
            self._report_result(False)

    async def _send_heartbeats(self) -> None:
        core = ClientCore(self._addresses, self._settings)
        for count in itertools.count(1):
            heartbeat = self._create_transaction().set_cursor(
                self._stream, self._cursor_name, -count
            )
            try:
                await core.commits.submit_for_host(heartbeat, _TIMEOUT_SECONDS, None)
                self._report_result(True)
            except TandemError as error:
                logger.warning("a background heartbeat to %s has failed: %s", self._stream, error)
                self._report_result(False)
            await asyncio.sleep(_INTERVAL_SECONDS)
            if self._is_stopped:
                break
        removal = self._create_transaction().remove_cursor(self._stream, self._cursor_name)
        # If this fails, the hosts remove the cursor after their timeout.
        with contextlib.suppress(TandemError):
            await core.commits.submit_for_host(removal, _TIMEOUT_SECONDS, None)
        if closed := core.close(TandemError(ErrorCode.CLIENT_CLOSED, "the attempt has ended")):
            await closed

    def _create_transaction(self) -> Transaction:
        return Transaction(sender=self._stream, ordered=False)

    def _report_result(self, has_committed: bool) -> None:
        if not self._first_result.done():
            self._first_result.set_result(has_committed)
