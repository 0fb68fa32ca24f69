"""Confines a client to the process and the event loop that created it."""

import asyncio
import os
import socket
from weakref import WeakSet

FORK_MESSAGE = (
    "the client was created before this process was forked; create a client in each process"
)


class Ownership:
    """A forked copy has the original's identity and sequences, so it must never send a frame.

    The cluster would take its transactions for retries of the original's, and acknowledge them.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.is_forked = False
        self.latest_socket: socket.socket | None = None
        self._loop = loop
        _INSTANCES.add(self)

    def check_caller(self) -> None:
        """Raises RuntimeError unless the caller may change the client's state."""
        if self.is_forked:
            raise RuntimeError(FORK_MESSAGE)
        try:
            is_owner = asyncio.get_running_loop() is self._loop
        except RuntimeError:
            # In `loop.run_until_complete(client.commit(...))`, the call precedes the loop's run.
            is_owner = not self._loop.is_running() and not self._loop.is_closed()
        if not is_owner:
            raise RuntimeError(
                "the client is called outside the event loop that created it; call it in a"
                " coroutine on that loop (see asyncio.run_coroutine_threadsafe), or create a"
                " client for each loop"
            )

    def on_forked(self) -> None:
        """Replaces the child's descriptor of the connection with an unconnected socket.

        Closing the transport would unregister it from the selector, which the parent shares.
        """
        self.is_forked = True
        if self.latest_socket is not None and self.latest_socket.fileno() >= 0:
            with socket.socket() as unconnected:
                os.dup2(unconnected.fileno(), self.latest_socket.fileno(), inheritable=False)


_INSTANCES: WeakSet[Ownership] = WeakSet()


def _on_forked() -> None:
    for ownership in _INSTANCES:
        ownership.on_forked()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_on_forked)
