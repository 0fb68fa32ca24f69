"""The base of the iterators that a cancelled wait does not end.

An asynchronous generator ends at any exception, so after a timeout it would look complete.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine
from typing import Any, Generic, Self, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class ResumableIterator(ABC, Generic[_Item]):
    """Continues after a cancelled wait. After an error, every further wait raises it again."""

    def __init__(self) -> None:
        self._error: Exception | None = None
        self._is_closed = False
        self._is_waiting = False

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> _Item:
        if self._error:
            raise self._error
        if self._is_closed:
            raise StopAsyncIteration
        self._check_not_waiting()
        self._is_waiting = True
        try:
            item = await self._take_item()
        except Exception as error:
            self._error = error
            self._release_resources()
            raise
        finally:
            self._is_waiting = False
        if item is None:
            await self.aclose()
            raise StopAsyncIteration
        return item

    async def aclose(self) -> None:
        """Ends the iteration early."""
        self._check_not_waiting()
        self._is_closed = True
        self._release_resources()

    def _check_not_waiting(self) -> None:
        if self._is_waiting:
            raise RuntimeError("another task is waiting for this iterator's next item")

    @abstractmethod
    async def _take_item(self) -> _Item | None:
        """Returns the next item, or None at the end. A cancellation must lose no item."""

    @abstractmethod
    def _release_resources(self) -> None: ...


class ResumableRequest(Generic[_Result]):
    """A request that outlives a cancelled wait, so that short waits still make progress."""

    def __init__(self) -> None:
        self._task: asyncio.Task[_Result] | None = None

    async def wait_for_result(self, send: Callable[[], Coroutine[Any, Any, _Result]]) -> _Result:
        """Calls `send`, unless the result of an earlier call has not been returned yet."""
        if self._task is None:
            self._task = asyncio.create_task(send())
            # asyncio would log the error of a request whose iterator was abandoned.
            self._task.add_done_callback(lambda task: task.cancelled() or task.exception())
        result = await asyncio.shield(self._task)
        self._task = None
        return result

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()
