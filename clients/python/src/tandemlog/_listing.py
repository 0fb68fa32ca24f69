"""Lists streams, page by page, as one snapshot."""

import asyncio
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import closing

from . import _wire as wire
from ._iterators import ResumableIterator
from ._limits import MAX_LIST_PAGE_STREAMS, MAX_REQUESTS_PER_CONNECTION
from ._requests import RequestTable, read_state, read_stream_page
from ._wire import Reader, encode_string, encode_varint
from .errors import ErrorCode, TandemError
from .values import StreamSummary

_NEW_SNAPSHOT = bytes(16)
_DELETES_IN_FLIGHT = MAX_REQUESTS_PER_CONNECTION // 2
_PAGE_BUFFER_BYTES = 32 << 20
_MAX_BUFFERED_PAGE_COUNT = 1024


class StreamPages:
    """The pages of one listing.

    Leaders keep a timestamp's states only briefly, so it requests the pages without waiting for
    their consumer, and holds them encoded.
    """

    def __init__(
        self,
        requests: RequestTable,
        prefix: str,
        after: str,
        page_size: int,
        state_fields: bytes = b"",
    ) -> None:
        """`state_fields` are the tagged fields that make each page end with its streams' states."""
        self._requests = requests
        self._prefix = prefix
        self._after = after
        self._page_size = page_size
        self._state_fields = state_fields
        self._snapshot = _NEW_SNAPSHOT
        self._pages: deque[asyncio.Task[bytes]] = deque()
        self._held_bytes = 0
        self._is_waiting = False
        self._has_unrequested_page = True

    @property
    def has_more(self) -> bool:
        return self._has_unrequested_page or bool(self._pages)

    async def take_page(self) -> Reader:
        """Returns the next result of LIST_STREAMS. A cancelled wait loses no page."""
        self._request_next_page()
        page = await asyncio.shield(self._pages[0])
        self._pages.popleft()
        self._held_bytes -= len(page)
        self._request_next_page()
        return Reader(page)

    def stop_requests(self) -> None:
        """The garbage collector may call this on any thread."""
        self._has_unrequested_page = False

    def close(self) -> None:
        self.stop_requests()
        while self._pages:
            self._pages.pop().cancel()

    def _request_next_page(self) -> None:
        has_room = (
            self._held_bytes < _PAGE_BUFFER_BYTES and len(self._pages) < _MAX_BUFFERED_PAGE_COUNT
        )
        if self._has_unrequested_page and has_room and not self._is_waiting:
            self._is_waiting = True
            task = asyncio.create_task(self._request_page())
            # asyncio would log the error of a page that is never taken.
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
            self._pages.append(task)

    async def _request_page(self) -> bytes:
        body = encode_string(self._prefix) + encode_string(self._after)
        body += encode_varint(self._page_size)
        body += wire.encode_tagged_field(wire.SNAPSHOT_TIMESTAMP_TAG, self._snapshot)
        page = await self._requests.run_request(
            wire.LIST_STREAMS, body + self._state_fields, self._receive_page
        )
        self._held_bytes += len(page)
        self._is_waiting = False
        self._request_next_page()
        return page

    def _receive_page(self, reader: Reader) -> bytes:
        page = bytes(reader.data[reader.index :])
        self._snapshot = wire.INT64_PAIR.pack(reader.read_int64(), reader.read_int64())
        stream_count = reader.read_varint()
        if stream_count < self._page_size:
            self._has_unrequested_page = False
            return page
        for _ in range(stream_count):
            self._after, _, _ = reader.read_string(), reader.read_varint(), reader.read_varint()
        return page


class StreamListing(ResumableIterator[StreamSummary]):
    def __init__(self, requests: RequestTable, prefix: str, after: str, page_size: int) -> None:
        super().__init__()
        self._pages = StreamPages(requests, prefix, after, page_size)
        self._page: deque[StreamSummary] = deque()
        weakref.finalize(self, self._pages.stop_requests)

    async def _take_item(self) -> StreamSummary | None:
        if not self._page and self._pages.has_more:
            self._page.extend(read_stream_page(await self._pages.take_page()))
        return self._page.popleft() if self._page else None

    def _release_resources(self) -> None:
        self._pages.close()


async def list_expired_page(
    requests: RequestTable,
    prefix: str,
    after: str,
    page_size: int,
    cursor_name: str,
    after_timestamp: int,
) -> tuple[int, list[StreamSummary]]:
    """Returns the page's timestamp, and the streams whose last expiry is above `after_timestamp`.

    Each such expiry has ended records that the cursor `cursor_name` had not passed.
    """
    query = encode_string(cursor_name) + wire.INT64.pack(after_timestamp)
    body = encode_string(prefix) + encode_string(after) + encode_varint(page_size)
    return await requests.run_request(
        wire.LIST_STREAMS,
        body + wire.encode_tagged_field(wire.LIST_EXPIRED_TAG, query),
        lambda reader: (
            wire.INT64.unpack_from(reader.data, reader.index)[0],
            read_stream_page(reader),
        ),
    )


async def delete_streams(requests: RequestTable, prefix: str) -> int:
    """Returns the number of deleted streams. After an error it starts no further delete."""
    errors: list[TandemError] = []

    async def run_worker(summaries: Iterator[StreamSummary]) -> int:
        count = 0
        while not errors and (summary := next(summaries, None)):
            try:
                await _delete_listed_stream(requests, summary)
                count += 1
            except TandemError as error:
                # With this code, the stream has expired since the listing.
                if error.code != ErrorCode.STREAM_NOT_FOUND:
                    errors.append(error)
        return count

    deleted_count = 0
    with closing(StreamPages(requests, prefix, "", MAX_LIST_PAGE_STREAMS)) as pages:
        while pages.has_more:
            page = read_stream_page(await pages.take_page())
            workers = map(run_worker, [iter(page)] * min(len(page), _DELETES_IN_FLIGHT))
            deleted_count += sum(await asyncio.gather(*workers))
            if errors:
                raise errors[0]
    return deleted_count


async def _delete_listed_stream(requests: RequestTable, summary: StreamSummary) -> None:
    listed_offset = encode_varint(summary.next_offset)
    field = wire.encode_tagged_field(wire.DELETE_LISTED_OFFSET_TAG, listed_offset)
    await requests.run_request(wire.DELETE, encode_string(summary.name), read_state, field)
