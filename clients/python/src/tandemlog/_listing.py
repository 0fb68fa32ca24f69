"""Lists streams, page by page, as one snapshot."""

from collections import deque

from . import _wire as wire
from ._iterators import ResumableIterator, ResumableRequest
from ._requests import RequestTable, read_stream_page
from ._wire import INT64, encode_string, encode_varint
from .values import StreamSummary


class StreamListing(ResumableIterator[StreamSummary]):
    def __init__(self, requests: RequestTable, prefix: str, after: str, page_size: int) -> None:
        super().__init__()
        self._requests = requests
        self._prefix = prefix
        self._after = after
        self._page_size = page_size
        self._page: deque[StreamSummary] = deque()
        self._timestamp = 0
        self._is_last_page = False
        self._request = ResumableRequest[tuple[int, list[StreamSummary]]]()

    async def _take_item(self) -> StreamSummary | None:
        if not self._page and not self._is_last_page:
            self._timestamp, page = await self._request.wait_for_result(self._request_page)
            self._page.extend(page)
            self._is_last_page = len(self._page) < self._page_size
        if not self._page:
            return None
        self._after = self._page[0].name
        return self._page.popleft()

    async def _request_page(self) -> tuple[int, list[StreamSummary]]:
        body = encode_string(self._prefix) + encode_string(self._after)
        body += encode_varint(self._page_size)
        body += wire.encode_tagged_field(wire.SNAPSHOT_TIMESTAMP_TAG, INT64.pack(self._timestamp))
        return await self._requests.run_request(wire.LIST_STREAMS, body, read_stream_page)

    def _release_resources(self) -> None:
        self._request.cancel()
