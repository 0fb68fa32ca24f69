"""Lists streams, page by page, as one snapshot."""

from collections import deque

from . import _wire as wire
from ._iterators import ResumableIterator, ResumableRequest
from ._requests import RequestTable, read_stream_page
from ._wire import encode_string, encode_varint
from .values import StreamSummary

_NEW_SNAPSHOT = bytes(16)


class StreamListing(ResumableIterator[StreamSummary]):
    def __init__(self, requests: RequestTable, prefix: str, after: str, page_size: int) -> None:
        super().__init__()
        self._requests = requests
        self._prefix = prefix
        self._after = after
        self._page_size = page_size
        self._page: deque[StreamSummary] = deque()
        self._snapshot = _NEW_SNAPSHOT
        self._is_last_page = False
        self._request = ResumableRequest[tuple[bytes, list[StreamSummary]]]()

    async def _take_item(self) -> StreamSummary | None:
        if not self._page and not self._is_last_page:
            self._snapshot, page = await self._request.wait_for_result(self._request_page)
            self._page.extend(page)
            self._is_last_page = len(self._page) < self._page_size
        if not self._page:
            return None
        self._after = self._page[0].name
        return self._page.popleft()

    async def _request_page(self) -> tuple[bytes, list[StreamSummary]]:
        body = encode_string(self._prefix) + encode_string(self._after)
        body += encode_varint(self._page_size)
        body += wire.encode_tagged_field(wire.SNAPSHOT_TIMESTAMP_TAG, self._snapshot)
        return await self._requests.run_request(wire.LIST_STREAMS, body, read_stream_page)

    def _release_resources(self) -> None:
        self._request.cancel()
