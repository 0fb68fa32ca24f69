"""The future of a commit, which asyncio also accepts where it requires a coroutine.

`asyncio.create_task` raises TypeError for a plain future, and `asyncio.wait` for a coroutine.
Either would do so after the transaction was submitted. Both ask `asyncio.iscoroutine`, which caches
its answer by type, so the future changes its type. See journal/bug-python-task-of-hashed-future.md.
"""

import asyncio
import sys
from typing import NoReturn

from .values import CommitResult

_set_type = vars(object)["__class__"].__set__


class _PlainFuture(asyncio.Future[CommitResult]):
    """No coroutine, because it lacks `close`. A task that already holds it can still run it."""

    __slots__ = ()

    def send(self, value: None) -> object:
        _set_type(self, _HashedFuture)
        return self.__await__().send(value)

    def throw(self, error: BaseException) -> NoReturn:
        raise error


class _HashedFuture(_PlainFuture):
    """Becomes a coroutine again for any caller of `asyncio.iscoroutine` but `asyncio.wait`."""

    __slots__ = ()

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        frame = sys._getframe(1)
        if frame.f_code is asyncio.iscoroutine.__code__:
            caller = frame.f_back
            if caller is None or not caller.f_code.co_qualname.startswith("wait."):
                _set_type(self, CommitFuture)
        return type(self)


class CommitFuture(_PlainFuture):
    """Implements the coroutine protocol, for `asyncio.create_task` and `TaskGroup.create_task`."""

    __slots__ = ()

    def close(self) -> None:
        """Does nothing, because a submitted transaction cannot be withdrawn."""

    def __hash__(self) -> int:
        # `asyncio.wait` puts its arguments into a set, and then raises TypeError for a coroutine.
        _set_type(self, _HashedFuture)
        return hash(self)
