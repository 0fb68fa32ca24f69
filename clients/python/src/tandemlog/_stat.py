"""Gets one snapshot of the states of any number of streams."""

from . import _wire as wire
from ._limits import encode_stream_name
from ._requests import RequestTable, read_stat_page
from .errors import ErrorCode, TandemError
from .values import StreamState

_PAGE_STREAMS = 10_000
_MAX_ATTEMPT_COUNT = 10


async def stat_streams(requests: RequestTable, names: list[str]) -> dict[str, StreamState]:
    states: list[StreamState] = []
    if len(names) > _PAGE_STREAMS:
        states = await _request_pages(requests, names)
    elif names:
        _, states = await _request_page(requests, encode_stat_request(names, is_read=False))
    return dict(zip(names, states, strict=True))


def encode_stat_request(names: list[str], is_read: bool) -> bytes:
    encoded_names = (wire.encode_bytes(encode_stream_name(name)) for name in names)
    return wire.encode_varints(is_read, len(names)) + b"".join(encoded_names)


async def _request_pages(requests: RequestTable, names: list[str]) -> list[StreamState]:
    """A first pass over the pages takes the timestamp, and a second gets the states at it."""
    pages = [
        encode_stat_request(names[index : index + _PAGE_STREAMS], is_read=False)
        for index in range(0, len(names), _PAGE_STREAMS)
    ]
    for _ in range(_MAX_ATTEMPT_COUNT):
        timestamp = max([(await _request_page(requests, page, 0))[0] for page in pages])
        states: list[StreamState] = []
        for page in pages:
            page_states = (await _request_page(requests, page, timestamp))[1]
            if not page_states:
                break
            states += page_states
        else:
            return states
    raise TandemError(
        ErrorCode.UNAVAILABLE,
        f"leaders changed or discarded their earlier states during each of {_MAX_ATTEMPT_COUNT}"
        f" snapshots of {len(names)} streams; try again, or with fewer streams",
    )


async def _request_page(
    requests: RequestTable, body: bytes, timestamp: int | None = None
) -> tuple[int, list[StreamState]]:
    """The result has no states if `timestamp` is 0 or too old. For 0 it has a new timestamp."""
    if timestamp is not None:
        body += wire.encode_tagged_field(wire.SNAPSHOT_TIMESTAMP_TAG, wire.INT64.pack(timestamp))
    return await requests.run_request(wire.STAT, body, read_stat_page)
