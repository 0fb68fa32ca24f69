"""Prefix follows against real node processes."""

import asyncio

import pytest

from assertions import assert_error
from fake_gateway import FakeGateway, encode_error
from local_cluster import run_tandem
from tandemlog import (
    Ended,
    ErrorCode,
    Opened,
    Position,
    TandemError,
    Transaction,
    _subscription,
    _watches,
)
from tandemlog._wire import (
    FOLLOW_CLOSE,
    FOLLOW_ENDED,
    FOLLOW_OPEN,
    WATCH_CLOSE,
    WATCH_NAMES,
    WATCH_OPEN,
    encode_string,
    encode_varints,
)


async def append_records(client, *streams):
    transaction = Transaction()
    for stream in streams:
        transaction.append(stream, "x")
    await client.commit(transaction)


async def take_records(follow, count):
    async with asyncio.timeout(30):
        records = [await anext(follow) for _ in range(count)]
    return sorted(f"{record.stream}@{record.offset}" for record in records)


async def test_yields_earlier_and_later_streams_across_a_reconnect(real_client):
    await append_records(real_client, "job", "job/a", "job0")
    with real_client.follow_prefix("job/") as follow:
        assert await take_records(follow, 1) == ["job/a@0"]
        await follow.wait_opened()
        real_client._core.gateway._attempt.transport.abort()
        await append_records(real_client, "job/a", "job/b", "job/b")
        assert await take_records(follow, 3) == ["job/a@1", "job/b@0", "job/b@1"]
        assert len(follow) == 2


async def test_later_stream_starts_at_its_first_record_from_the_tail(real_client):
    await append_records(real_client, "tail/a")
    with real_client.follow_prefix("tail/", Position.tail()) as follow:
        await follow.wait_opened()
        await append_records(real_client, "tail/a", "tail/b", "tail/b")
        assert await take_records(follow, 3) == ["tail/a@1", "tail/b@0", "tail/b@1"]


async def test_resumes_reports_a_trim_and_continues(real_client):
    await append_records(real_client, "resumed/a", "resumed/b")
    with real_client.follow_prefix("resumed/") as follow:
        await take_records(follow, 2)
    await append_records(real_client, "resumed/a", "resumed/a")
    await real_client.trim("resumed/a", 2)

    with real_client.follow_prefix("resumed/", positions=follow.get_positions()) as resumed:
        await assert_error(anext(resumed), ErrorCode.OFFSET_TRIMMED)
        await append_records(real_client, "resumed/b", "resumed/c")
        assert await take_records(resumed, 3) == ["resumed/a@2", "resumed/b@1", "resumed/c@0"]


async def test_reports_a_trim_of_a_new_stream_that_precedes_its_follow(real_client, real_node):
    with real_client.follow_prefix("draft/", Position.tail()) as follow:
        await follow.wait_opened()
        # These block the event loop, so the follow cannot open between them.
        run_tandem("append", "draft/a", "0", "draft/a", "1", "--servers", real_node.addresses[0])
        run_tandem("trim", "draft/a", 1, "--servers", real_node.addresses[0])
        await assert_error(anext(follow), ErrorCode.OFFSET_TRIMMED)
        assert await take_records(follow, 1) == ["draft/a@1"]


async def test_forgets_deleted_streams(real_client, monkeypatch):
    monkeypatch.setattr(_watches, "_MIN_REOPEN_NAME_COUNT", 4)
    with real_client.follow_prefix("short/") as follow:
        await follow.wait_opened()
        for index in range(30):
            await append_records(real_client, f"short/{index}")
            assert await take_records(follow, 1) == [f"short/{index}@0"]
            await real_client.delete(f"short/{index}")
        assert len(follow._members) < 15
        assert len(follow._watch.entries) < 15


@pytest.fixture
def announce_name(cluster, monkeypatch):
    """Makes the gateway accept watches, and returns a function that announces the stream "a"."""
    on_frame = FakeGateway._on_frame
    monkeypatch.setattr(
        FakeGateway,
        "_on_frame",
        lambda self, kind, body: kind in (WATCH_OPEN, WATCH_CLOSE) or on_frame(self, kind, body),
    )

    def send_names(offset, flags=0):
        fields = encode_varints(1, flags, 1) + encode_string("a")
        fields += encode_varints(offset, offset + 1) + encode_string("")
        cluster.gateway.send_frame(WATCH_NAMES, fields)

    return send_names


async def test_expired_stream_ends_and_is_followed_again_after_an_early_announcement(
    cluster, client, announce_name
):
    cluster.append_records("a", 1)
    follow = client.follow_prefix("")
    announce_name(0)
    assert await take_records(follow, 1) == ["a@0"]
    first_follow = cluster.gateway.find_follow("a")
    assert first_follow.flags & _subscription._ENDS_AT_EXPIRY_FLAG
    announce_name(1)
    cluster.gateway.end_follow(first_follow, ErrorCode.STREAM_DELETED)
    events = follow.iterate_events()
    async with asyncio.timeout(30):
        while type(await anext(events)) is not Ended:
            pass
        assert type(await anext(events)) is Opened


async def test_new_stream_of_a_follow_from_a_time_starts_at_its_start_offset(
    cluster, client, announce_name
):
    cluster.append_records("a", 3)
    follow = client.follow_prefix("", Position.time(2**60))
    announce_name(1)
    assert await take_records(follow, 2) == ["a@1", "a@2"]


async def test_ended_stream_is_checked_after_each_change_of_history(cluster, client, announce_name):
    cluster.append_records("a", 1)
    follow = client.follow_prefix("")
    announce_name(0)
    assert await take_records(follow, 1) == ["a@0"]
    ended_follow = cluster.gateway.find_follow("a")
    cluster.gateway.end_follow(ended_follow, ErrorCode.STREAM_CLOSED)
    events = follow.iterate_events()
    async with asyncio.timeout(30):
        while type(await anext(events)) is not Ended:
            pass
        next_event = asyncio.ensure_future(anext(events))
        for code in (ErrorCode.STREAM_CLOSED, ErrorCode.HISTORY_CHANGED):
            while "a" in follow:
                await asyncio.sleep(0.01)
            announce_name(0, _watches._HISTORY_CHANGED_FLAG)
            while "a" not in follow or follow._members["a"].opened_history is None:
                await asyncio.sleep(0.01)
            assert follow._members["a"].start.history.end_offset == 1
            cluster.gateway.end_follow(cluster.gateway.find_follow("a"), code)
        assert (await next_event).error.code == ErrorCode.HISTORY_CHANGED


async def test_checked_stream_that_gets_a_record_is_opened_again(cluster, client, announce_name):
    cluster.append_records("a", 1)
    follow = client.follow_prefix("")
    announce_name(0)
    assert await take_records(follow, 1) == ["a@0"]
    cluster.gateway.end_follow(cluster.gateway.find_follow("a"), ErrorCode.STREAM_CLOSED)
    events = follow.iterate_events()
    async with asyncio.timeout(30):
        while type(await anext(events)) is not Ended:
            pass
        cluster.append_records("a", 1)
        announce_name(0, _watches._HISTORY_CHANGED_FLAG)
        assert await anext(events) == Opened("a", 1)
        assert (await anext(events)).offset == 1


async def test_refusal_at_the_limit_is_final_only_if_no_follow_has_ended_since(
    cluster, client, announce_name, monkeypatch
):
    refused_streams = []
    on_frame = FakeGateway._on_frame

    def refuse_follows(gateway, kind, body):
        if kind == FOLLOW_CLOSE:
            return None
        if kind != FOLLOW_OPEN:
            return on_frame(gateway, kind, body)
        follow_id = body.read_varint()
        refused_streams.append(body.read_string())
        code = ErrorCode.LIMIT_EXCEEDED
        if refused_streams.count("deleted") == 2 and refused_streams[-1] == "deleted":
            code = ErrorCode.STREAM_DELETED
        return gateway.send_frame(FOLLOW_ENDED, encode_varints(follow_id) + encode_error(code))

    monkeypatch.setattr(FakeGateway, "_on_frame", refuse_follows)
    follow = client.follow_prefix("", positions={"deleted": 1, "refused": 1, "also refused": 1})
    events = follow.iterate_events()
    async with asyncio.timeout(30):
        ends = [await anext(events) for _ in range(3)]
    assert {end.stream: end.error.code for end in ends} == {
        "deleted": ErrorCode.STREAM_DELETED,
        "refused": ErrorCode.LIMIT_EXCEEDED,
        "also refused": ErrorCode.LIMIT_EXCEEDED,
    }


async def test_listing_requests_its_pages_before_the_loop_needs_them(real_client):
    await append_records(real_client, "ahead/a", "ahead/b", "ahead/c")
    listing = real_client.list_streams("ahead/", page_size=1)
    assert (await anext(listing)).name == "ahead/a"
    async with asyncio.timeout(30):
        while listing._pages._has_unrequested_page:
            await asyncio.sleep(0.01)
    await real_client.close()
    assert [summary.name async for summary in listing] == ["ahead/b", "ahead/c"]


async def test_refuses_invalid_arguments(real_client):
    with pytest.raises(TandemError, match="would skip records"):
        real_client.follow_prefix("a/", Position.tail(), positions={"a/b": 0})
    for start in ("last:1", "time:-5s"):
        with pytest.raises(TandemError, match="would skip records"):
            real_client.follow_prefix("a/", Position.parse(start), positions={})
    with pytest.raises(TandemError, match="lacks the prefix"):
        real_client.follow_prefix("a/", positions={"b": 0})


async def test_closing_the_client_ends_it(real_client):
    follow = real_client.follow_prefix("none/")
    await real_client.close()
    await assert_error(anext(follow), ErrorCode.CLIENT_CLOSED)
    await assert_error(real_client.follow_prefix("none/").wait_opened(), ErrorCode.CLIENT_CLOSED)
