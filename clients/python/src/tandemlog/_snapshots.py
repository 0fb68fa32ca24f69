"""Takes the snapshots of reads: one of named streams, or one for each page of a prefix."""

import heapq

from . import _wire as wire
from ._core import ClientCore
from ._limits import MAX_LIST_PAGE_STREAMS
from ._listing import StreamPages
from ._reads import ReadQuery, StatResult
from ._requests import read_stat_result
from ._stat import encode_stat_request, stat_streams
from ._wire import Reader
from .values import Position, StartKind, StreamLag, StreamState, StreamSummary


class NamedSnapshots:
    def __init__(self, core: ClientCore, names: list[str], query: ReadQuery) -> None:
        self._core = core
        self._names = names
        self._times = [
            bound.value for bound in (query.start, query.end) if bound.kind == StartKind.TIME
        ]

    async def request_snapshot(self) -> StatResult:
        if not self._names:
            return StatResult({}, 0, [], [], {})
        body = encode_stat_request(self._names, is_read=True)
        if self._times:
            body += wire.encode_tagged_field(
                wire.STAT_TIMES_TAG, wire.encode_varints(len(self._times), *self._times)
            )
        timestamp, states, branches, time_offsets = await self._core.requests.run_request(
            wire.STAT, body, self._read_result
        )
        gateway = self._core.gateway
        gateway.seen_timestamp = max(gateway.seen_timestamp, timestamp)
        states_by_name = dict(zip(self._names, states, strict=True))
        return StatResult(states_by_name, gateway.cluster_id, branches, time_offsets, {})

    def advance_page(self) -> None:
        raise AssertionError("named streams are one page")

    def _read_result(self, reader: Reader) -> tuple[int, list[StreamState], list[bytes], list[int]]:
        result = read_stat_result(reader, len(self._names))
        return *result, [reader.read_varint() for _ in range(len(self._names) * len(self._times))]


class PrefixSnapshots:
    """Each stream ends at its listed next offset, so all pages end at one timestamp."""

    def __init__(self, core: ClientCore, prefix: str, query: ReadQuery) -> None:
        self._core = core
        self._query = query
        self._pages = StreamPages(core.requests, prefix, "", MAX_LIST_PAGE_STREAMS)
        self._page: list[StreamSummary] | None = None

    async def request_snapshot(self) -> StatResult:
        if self._page is None:
            self._page = await self._pages.request_page()
        end_offsets = {stream.name: stream.next_offset for stream in self._page}
        snapshot = await NamedSnapshots(
            self._core, list(end_offsets), self._query
        ).request_snapshot()
        return snapshot._replace(max_end_offsets=end_offsets, has_more=self._pages.has_more)

    def advance_page(self) -> None:
        self._page = None


async def list_lags(core: ClientCore, prefix: str, cursor: Position, limit: int) -> list[StreamLag]:
    pages = StreamPages(core.requests, prefix, "", MAX_LIST_PAGE_STREAMS)
    lags: list[StreamLag] = []
    while pages.has_more:
        names = [stream.name for stream in await pages.request_page()]
        for name, state in (await stat_streams(core.requests, names)).items():
            lags.append(StreamLag(name, state.next_offset, state.resolve_start(cursor)))
        if len(lags) > 2 * limit or not pages.has_more:
            lags = heapq.nsmallest(limit, lags, key=lambda lag: (-lag.lag, lag.stream))
    return lags
