"""The future of a commit, which asyncio also accepts where it requires a coroutine.

`asyncio.create_task` raises TypeError for a plain future, and `asyncio.wait` for a coroutine.
Either would do so after the transaction was submitted. Both ask `asyncio.iscoroutine`, which caches
its answer by type, so the future changes its type. See
journal/bugs/clients/python-task-of-hashed-future.md.
"""

import asyncio
import sys
from collections.abc import Generator
from types import CoroutineType, FrameType
from typing import Any, NoReturn

from .values import CommitResult

_set_type = vars(object)["__class__"].__set__


def _is_iscoroutine(frame: FrameType) -> bool:
    return frame.f_code is asyncio.iscoroutine.__code__


def _is_check_by_wait(frame: FrameType) -> bool:
    """Returns whether `frame` is a call of `asyncio.iscoroutine` by `asyncio.wait`."""
    caller = frame.f_back if _is_iscoroutine(frame) else None
    return caller is not None and caller.f_code.co_qualname.startswith("wait.")


class _PlainFuture(asyncio.Future[CommitResult]):
    """No coroutine, because it lacks `close`. A task that already holds it can still run it."""

    __slots__ = ()

    def send(self, value: None) -> object:
        return super().__await__().send(value)

    def throw(self, error: BaseException) -> NoReturn:
        raise error


class _UncachedType(type):
    """Makes `asyncio.wait` miss the answer that `asyncio.iscoroutine` has cached for a task."""

    def __hash__(cls) -> int:
        return type.__hash__(cls) + _is_check_by_wait(sys._getframe(1))


class _HashedFuture(_PlainFuture, metaclass=_UncachedType):
    """Is a coroutine for any caller of `asyncio.iscoroutine` but `asyncio.wait`."""

    __slots__ = ()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        frame = sys._getframe(1)
        is_coroutine = _is_iscoroutine(frame) and not _is_check_by_wait(frame)
        return CoroutineType if is_coroutine else type(self)


class CommitFuture(_PlainFuture):
    """Implements the coroutine protocol, for `asyncio.create_task` and `TaskGroup.create_task`."""

    __slots__ = ()

    def close(self) -> None:
        """Does nothing, because a submitted transaction cannot be withdrawn."""

    def __hash__(self) -> int:
        # `asyncio.wait` puts its arguments into a set, and then raises TypeError for a coroutine.
        _set_type(self, _HashedFuture)
        return hash(self)


class RefusedFuture(CommitFuture):
    """Has failed at the call, but lets other tasks run when it is awaited.

    A retry loop would otherwise block the task that ends the cause of the refusal.
    """

    __slots__ = ()

    def __await__(self) -> Generator[Any, None, CommitResult]:
        yield
        return self.result()
