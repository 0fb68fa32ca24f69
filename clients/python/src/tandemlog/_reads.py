"""Streams the records of a snapshot, through follows with credit for exactly those records."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator
from typing import NamedTuple

from ._follows import FollowTable
from ._subscription import INITIAL_WINDOW
from .errors import ErrorCode, TandemError
from .follow import Follow
from .values import Ended, Position, Record, StreamState

_MAX_PREFETCH_RECORDS = 4096


class ReadRange(NamedTuple):
    stream: str
    start_offset: int
    end_offset: int

    @property
    def prefetch_count(self) -> int:
        """The number of records that its follow receives before its turn."""
        return min(self.end_offset - self.start_offset, INITIAL_WINDOW)


def plan_ranges(states: dict[str, StreamState], start: Position, limit: int) -> deque[ReadRange]:
    ranges: deque[ReadRange] = deque()
    for stream, state in states.items():
        offset = state.resolve_start(start)
        if offset < state.first_offset:
            message = (
                f'offset {offset} of stream "{stream}" is trimmed;'
                f" the first offset is {state.first_offset}"
            )
            raise TandemError(ErrorCode.OFFSET_TRIMMED, message, stream, "", state.first_offset)
        end_offset = min(state.next_offset, offset + limit)
        if end_offset > offset:
            ranges.append(ReadRange(stream, offset, end_offset))
    return ranges


async def read_ranges(
    table: FollowTable, unopened: deque[ReadRange], timeout: float
) -> AsyncGenerator[Record, None]:
    """Yields the records stream by stream. Later streams open ahead, within the budget."""
    opened: deque[tuple[ReadRange, Follow]] = deque()
    prefetch_count = 0
    try:
        while unopened or opened:
            while unopened and prefetch_count < _MAX_PREFETCH_RECORDS:
                stream, start_offset, end_offset = next_range = unopened.popleft()
                follow = Follow(table, stream, Position.offset(start_offset), False, end_offset)
                opened.append((next_range, follow))
                prefetch_count += next_range.prefetch_count
            current_range, follow = opened[0]
            while follow.next_offset != current_range.end_offset:
                event = follow._consumer.take_event()
                if type(event) is Record:
                    yield event
                elif type(event) is Ended:
                    raise event.error
                elif event is None:
                    await _wait_for_records(follow, current_range.stream, timeout)
            follow.close()
            opened.popleft()
            prefetch_count -= current_range.prefetch_count
    finally:
        for _, follow in opened:
            follow.close()


async def _wait_for_records(follow: Follow, stream: str, timeout: float) -> None:
    follow._consumer.raise_close_reason()
    try:
        async with asyncio.timeout(timeout):
            await follow._consumer.wait_for_change()
    except TimeoutError:
        message = f'the read received no record of stream "{stream}" for {timeout:g} s'
        raise TandemError(ErrorCode.TIMEOUT, message, stream) from None
