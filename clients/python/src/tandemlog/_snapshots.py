"""Takes the snapshots of reads: one of named streams, or one of a prefix in pages."""

import heapq
from collections.abc import Sequence
from contextlib import closing

from . import _wire as wire
from ._core import ClientCore
from ._limits import MAX_LIST_PAGE_STREAMS
from ._listing import StreamPages
from ._reads import MAX_SNAPSHOT_COUNT, StatResult
from ._requests import read_stat_result, read_stream_page
from ._stat import encode_stat_request
from ._wire import Reader
from .errors import ErrorCode, TandemError
from .values import Position, StartKind, StreamLag


class _StateQuery:
    """Asks for states with only what resolves `bounds`, and decodes them."""

    def __init__(self, core: ClientCore, bounds: Sequence[Position]) -> None:
        self._gateway = core.gateway
        times = [bound.value for bound in bounds if bound.kind == StartKind.TIME]
        cursor_names = [bound.cursor_name for bound in bounds if bound.kind == StartKind.CURSOR]
        self._time_count = len(times)
        self.fields = b""
        if times:
            encoded_times = wire.encode_varints(len(times), *times)
            self.fields += wire.encode_tagged_field(wire.STAT_TIMES_TAG, encoded_times)
        encoded_names = wire.encode_varint(len(cursor_names))
        encoded_names += b"".join(map(wire.encode_string, cursor_names))
        self.fields += wire.encode_tagged_field(wire.STAT_CURSOR_NAMES_TAG, encoded_names)

    def read_result(self, reader: Reader, names: list[str]) -> StatResult:
        timestamp, states, branches = read_stat_result(reader, len(names))
        time_offsets = [reader.read_varint() for _ in range(len(names) * self._time_count)]
        gateway = self._gateway
        gateway.seen_timestamp = max(gateway.seen_timestamp, timestamp)
        states_by_name = dict(zip(names, states, strict=True))
        return StatResult(states_by_name, gateway.cluster_id, branches, time_offsets)


class NamedSnapshots:
    def __init__(self, core: ClientCore, names: list[str], bounds: Sequence[Position]) -> None:
        self._requests = core.requests
        self._names = names
        self._query = _StateQuery(core, bounds)

    async def request_page(self) -> StatResult:
        if not self._names:
            return StatResult({}, 0, [], [])
        body = encode_stat_request(self._names, is_read=True) + self._query.fields
        return await self._requests.run_request(
            wire.STAT, body, lambda reader: self._query.read_result(reader, self._names)
        )

    def close(self) -> None:
        """Each request takes a new snapshot."""


class PrefixSnapshots:
    def __init__(self, core: ClientCore, prefix: str, bounds: Sequence[Position]) -> None:
        self._requests = core.requests
        self._prefix = prefix
        self._query = _StateQuery(core, bounds)
        self._pages: StreamPages | None = None

    async def request_page(self) -> StatResult:
        if self._pages is None:
            self._pages = StreamPages(
                self._requests, self._prefix, "", MAX_LIST_PAGE_STREAMS, self._query.fields
            )
        pages = self._pages
        reader = await pages.take_page()
        names = [stream.name for stream in read_stream_page(reader)]
        return self._query.read_result(reader, names)._replace(has_more=pages.has_more)

    def close(self) -> None:
        if self._pages:
            self._pages.close()
            self._pages = None


async def list_lags(core: ClientCore, prefix: str, cursor: Position, limit: int) -> list[StreamLag]:
    for _ in range(MAX_SNAPSHOT_COUNT - 1):
        try:
            return await _collect_lags(core, prefix, cursor, limit)
        except TandemError as error:
            if error.code != ErrorCode.SNAPSHOT_EXPIRED:
                raise
    return await _collect_lags(core, prefix, cursor, limit)


async def _collect_lags(
    core: ClientCore, prefix: str, cursor: Position, limit: int
) -> list[StreamLag]:
    lags: list[StreamLag] = []
    has_more = True
    with closing(PrefixSnapshots(core, prefix, [cursor])) as snapshots:
        while has_more:
            page = await snapshots.request_page()
            has_more = page.has_more
            for name, state in page.states.items():
                lags.append(StreamLag(name, state.next_offset, state.resolve_start(cursor)))
                lags[-1].first_offset = state.first_offset
            if len(lags) > 2 * limit or not has_more:
                lags = heapq.nsmallest(limit, lags, key=lambda lag: (-lag.lag, lag.stream))
    return lags
