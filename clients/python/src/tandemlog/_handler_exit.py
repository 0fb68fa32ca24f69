"""Finds the handler whose task, or any task that it has started, is exiting the process."""

import asyncio
import contextvars
import sys
import traceback
from collections.abc import Callable
from typing import Any

# Set in a handler's task. The tasks and callbacks that it starts inherit it.
exit_listener: contextvars.ContextVar[Callable[[], None]] = contextvars.ContextVar("exit_listener")


def notify_exiting_handler() -> None:
    """If a SystemExit is being handled, calls the `exit_listener` of the task that has raised it.

    Such an exception leaves the event loop at once, and never reaches the task that awaits it.
    """
    error = sys.exception()
    if not isinstance(error, SystemExit):
        return
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if isinstance(handle := frame.f_locals.get("self"), asyncio.Handle):
            # `Handle.get_context` needs Python 3.12.
            context = getattr(handle, "_context", None)
            if context is not None and (listener := context.get(exit_listener)):
                listener()


class HostEndFuture(asyncio.Future[BaseException | None]):
    """`asyncio.run` cancels it while it handles the SystemExit, before any task can clean up."""

    def cancel(self, msg: Any | None = None) -> bool:
        notify_exiting_handler()
        return super().cancel(msg)
