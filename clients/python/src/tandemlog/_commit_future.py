"""The future of a commit, which asyncio also accepts where it requires a coroutine."""

import asyncio
from typing import NoReturn

from .values import CommitResult


class _PlainFuture(asyncio.Future[CommitResult]):
    __slots__ = ()


class CommitFuture(_PlainFuture):
    """Implements the coroutine protocol, for `asyncio.create_task` and `TaskGroup.create_task`.

    They would otherwise raise TypeError after the transaction was submitted. See
    journal/python-misuse.md.
    """

    __slots__ = ()

    def send(self, value: None) -> object:
        return self.__await__().send(value)

    def throw(self, error: BaseException) -> NoReturn:
        raise error

    def close(self) -> None:
        """Does nothing, because a submitted transaction cannot be withdrawn."""

    def __hash__(self) -> int:
        # `asyncio.wait` puts its arguments into a set, and then raises TypeError for a coroutine.
        self.__class__ = _PlainFuture  # type: ignore[assignment]
        return hash(self)
