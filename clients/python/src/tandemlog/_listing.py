"""Lists streams, page by page, as one snapshot."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterator

from . import _wire as wire
from ._iterators import ResumableIterator, ResumableRequest
from ._limits import MAX_LIST_PAGE_STREAMS, MAX_REQUESTS_PER_CONNECTION
from ._requests import RequestTable, read_stream_page
from ._wire import encode_string, encode_varint
from .errors import ErrorCode, TandemError
from .values import StreamSummary

_NEW_SNAPSHOT = bytes(16)
_DELETES_IN_FLIGHT = MAX_REQUESTS_PER_CONNECTION // 2


class StreamPages:
    def __init__(self, requests: RequestTable, prefix: str, after: str, page_size: int) -> None:
        self.has_more = True
        self._requests = requests
        self._prefix = prefix
        self._after = after
        self._page_size = page_size
        self._snapshot = _NEW_SNAPSHOT

    async def request_page(self) -> list[StreamSummary]:
        body = encode_string(self._prefix) + encode_string(self._after)
        body += encode_varint(self._page_size)
        body += wire.encode_tagged_field(wire.SNAPSHOT_TIMESTAMP_TAG, self._snapshot)
        self._snapshot, page = await self._requests.run_request(
            wire.LIST_STREAMS, body, read_stream_page
        )
        self.has_more = len(page) == self._page_size
        self._after = page[-1].name if page else self._after
        return page


class StreamListing(ResumableIterator[StreamSummary]):
    def __init__(self, requests: RequestTable, prefix: str, after: str, page_size: int) -> None:
        super().__init__()
        self._pages = StreamPages(requests, prefix, after, page_size)
        self._page: deque[StreamSummary] = deque()
        self._is_last_page = False
        self._request = ResumableRequest[list[StreamSummary]]()

    async def _take_item(self) -> StreamSummary | None:
        if not self._page and not self._is_last_page:
            self._page.extend(await self._request.wait_for_result(self._pages.request_page))
            self._is_last_page = not self._pages.has_more
        return self._page.popleft() if self._page else None

    def _release_resources(self) -> None:
        self._request.cancel()


async def delete_streams(
    requests: RequestTable, prefix: str, delete_stream: Callable[[str], Awaitable[object]]
) -> int:
    """Returns the number of deleted streams. After an error it starts no further delete."""
    errors: list[TandemError] = []

    async def run_worker(summaries: Iterator[StreamSummary]) -> int:
        count = 0
        while not errors and (summary := next(summaries, None)):
            try:
                await delete_stream(summary.name)
                count += 1
            except TandemError as error:
                # With this code, the stream has expired since the listing.
                if error.code != ErrorCode.STREAM_NOT_FOUND:
                    errors.append(error)
        return count

    pages = StreamPages(requests, prefix, "", MAX_LIST_PAGE_STREAMS)
    deleted_count = 0
    while pages.has_more:
        page = await pages.request_page()
        workers = map(run_worker, [iter(page)] * min(len(page), _DELETES_IN_FLIGHT))
        deleted_count += sum(await asyncio.gather(*workers))
        if errors:
            raise errors[0]
    return deleted_count
