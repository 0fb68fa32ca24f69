"""The scenarios of the Java client's ClientFollowTest and ClientThreadingTest."""

import asyncio
import sys
from collections import defaultdict
from contextlib import suppress
from unittest import mock

import pytest

from assertions import assert_error
from fake_gateway import FakeGateway, wait_until
from tandemlog import CaughtUp, ErrorCode, Opened, Position, Record, TandemError


async def take_offsets(records, count):
    async with asyncio.timeout(60):
        return [(await anext(records)).offset for _ in range(count)]


async def test_reports_each_event_once_across_reconnects(cluster, client):
    cluster.append_records("a", 2)
    events = client.follow("a").iterate_events()
    assert await anext(events) == Opened("a", 0)
    assert await take_offsets(events, 1) == [0]
    cluster.gateway.transport.abort()
    assert await take_offsets(events, 1) == [1]
    assert type(await anext(events)) is CaughtUp
    await wait_until(lambda: client.statistics.reconnects and cluster.gateways)
    await wait_until(lambda: cluster.gateway.follows)
    cluster.append_records("a", 1)
    assert await take_offsets(events, 1) == [2]
    cluster.gateway.end_follow(cluster.gateway.find_follow("a"), ErrorCode.STREAM_DELETED)
    assert [event.error.code async for event in events] == [ErrorCode.STREAM_DELETED]


async def test_reopens_at_once_when_its_position_must_be_checked(cluster, client, caplog):
    follow = client.follow("a")
    await follow.wait_opened()
    cluster.gateway.end_follow(cluster.gateway.find_follow("a"), ErrorCode.UNAVAILABLE)
    cluster.append_records("a", 1)
    assert await take_offsets(follow, 1) == [0]
    assert "follows are refused" not in caplog.text


async def test_reopens_many_refused_follows_with_one_warning(cluster, client, caplog):
    follows = {f"stream-{index}": client.follow(f"stream-{index}") for index in range(200)}
    for follow in follows.values():
        await follow.wait_opened()
    for stream in follows:
        cluster.gateway.end_follow(cluster.gateway.find_follow(stream), ErrorCode.OVERLOADED)
        cluster.append_records(stream, 1)
    for follow in follows.values():
        assert await take_offsets(follow, 1) == [0]
    assert caplog.text.count("follows are refused") == 1


async def test_ends_a_follow_on_a_trimmed_offset_a_gap_or_an_invalid_name(cluster, client):
    cluster.append_records("trimmed", 9)
    cluster.first_offsets["trimmed"] = 4
    trimmed = client.follow("trimmed", 1)
    await assert_error(trimmed.wait_opened(), ErrorCode.OFFSET_TRIMMED)
    for _ in range(2):
        assert (await assert_error(anext(trimmed), ErrorCode.OFFSET_TRIMMED)).actual_value == 4
    follow = client.follow("a")
    await follow.wait_opened()
    cluster.gateway.find_follow("a").offset = 1
    cluster.append_records("a", 2)
    await assert_error(anext(follow), ErrorCode.MALFORMED_FRAME)
    with pytest.raises(TandemError, match="reserved"):
        client.follow("$a")


async def test_grants_credit_in_few_frames(cluster, client):
    cluster.append_records("a", 20_000)
    assert await take_offsets(client.follow("a"), 20_000) == list(range(20_000))
    assert cluster.credit_frame_count < 100


async def test_delivers_records_that_exceed_the_budget(cluster, create_client):
    client = await create_client(delivery_budget_bytes=1024)
    cluster.append_records("a", 5, 1 << 20)
    assert await take_offsets(client.follow("a"), 5) == list(range(5))


async def test_stalled_follows_hold_no_budget_and_miss_no_record(cluster, create_client):
    client = await create_client(delivery_budget_bytes=64 << 10)
    for index in range(100):
        cluster.append_records(f"stalled-{index}", 20, 2000)
    stalled = [client.follow(f"stalled-{index}") for index in range(50)]
    stalled_set = client.follow_many(f"stalled-{index}" for index in range(50, 100))
    await stalled_set.wait_opened()
    cluster.append_records("active", 500, 2000)
    assert await take_offsets(client.follow("active"), 500) == list(range(500))
    assert client.statistics.rewinds > 0
    for follow in stalled[:5]:
        assert await take_offsets(follow, 20) == list(range(20))
    assert sorted(await take_offsets(stalled_set, 1000)) == sorted(list(range(20)) * 50)


async def test_a_rewound_follow_stays_open_at_the_gateway(cluster, create_client):
    client = await create_client(delivery_budget_bytes=64 << 10)
    cluster.append_records("large", 3, 40_000)
    await client.follow("idle").wait_opened()
    stalled = client.follow("large")
    await wait_until(lambda: client.statistics.rewinds > 0)
    # The gateway has handled the earlier frames once this follow is open.
    await client.follow("later").wait_opened()
    assert cluster.gateway.find_follow("large").offset < 3
    assert await take_offsets(stalled, 3) == [0, 1, 2]


async def test_a_follow_that_is_rewound_after_a_close_gets_every_record(cluster, create_client):
    client = await create_client(delivery_budget_bytes=64 << 10)
    for stream in ("closed", "other"):
        cluster.append_records(stream, 1, 20_000)
    stalled = client.follow("closed")
    await wait_until(lambda: cluster.sent_record_count == 1)
    cluster.gateway.end_follow(cluster.gateway.find_follow("closed"), ErrorCode.STREAM_CLOSED)
    with client.follow("other"):
        await wait_until(lambda: client.statistics.rewinds >= 2)
    assert await take_offsets(stalled, 1) == [0]


async def test_a_stalled_only_consumer_receives_at_most_the_budget(cluster, create_client):
    client = await create_client(delivery_budget_bytes=100_000)
    streams = [f"stream-{index}" for index in range(50)]
    for stream in streams:
        cluster.append_records(stream, 100, 1000)
    await client.follow_many(streams).wait_opened()
    await wait_until(lambda: cluster.sent_record_count > 0)
    await asyncio.sleep(0.1)
    assert 0 < cluster.sent_record_count <= 100


async def test_a_slow_follow_set_keeps_each_stream_in_order(cluster, create_client):
    client = await create_client(delivery_budget_bytes=64 << 10)
    streams = [f"stream-{index}" for index in range(20)]
    for stream in streams:
        cluster.append_records(stream, 10, 2000)
    client.follow("idle")
    records = client.follow_many(streams)
    offsets = defaultdict(list)
    for index in range(200):
        record = await anext(records)
        offsets[record.stream].append(record.offset)
        await asyncio.sleep(0.03 if index < 10 else 0)
    assert offsets == {stream: list(range(10)) for stream in streams}
    assert client.statistics.rewinds > 0


async def test_a_follow_set_continues_after_one_stream_ends(cluster, client):
    cluster.first_offsets["trimmed"] = 1
    with client.follow_many(["trimmed", "a", "removed"], 0) as records:
        await records.wait_opened()
        assert (await assert_error(anext(records), ErrorCode.OFFSET_TRIMMED)).stream == "trimmed"
        records.remove("removed")
        cluster.append_records("removed", 1)
        cluster.append_records("a", 1)
        assert (await anext(records)).stream == "a"
        assert len(records) == 1
    await wait_until(lambda: not cluster.gateway.follows)


async def test_a_cancelled_wait_loses_no_record(cluster, client):
    follow = client.follow("a")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(follow), 0.02)
    cluster.append_records("a", 1)
    assert await take_offsets(follow, 1) == [0]


async def test_close_wakes_a_waiting_iterator(client):
    closed_follow, open_follow = client.follow("a"), client.follow("b")
    waits = [asyncio.ensure_future(anext(follow, None)) for follow in (closed_follow, open_follow)]
    await open_follow.wait_opened()
    closed_follow.close()
    assert await waits[0] is None
    await client.close()
    await assert_error(waits[1], ErrorCode.CLIENT_CLOSED)


async def test_reads_exactly_the_snapshot_through_a_reconnect(cluster, create_client):
    client = await create_client(delivery_budget_bytes=32 << 10)
    for stream in "abcdefgh":
        cluster.append_records(stream, 100, 500)
    records: list[Record] = []
    async for record in client.read([*"abcdefgh", "empty", "a"], 10):
        records.append(record)
        if len(records) == 30:
            cluster.append_records("b", 50)
            cluster.gateway.transport.abort()
    expected = [(stream, offset) for stream in "abcdefgh" for offset in range(10, 100)]
    assert [(record.stream, record.offset) for record in records] == expected
    await wait_until(lambda: not cluster.gateway.follows)


async def test_fails_a_read_of_a_trimmed_offset_or_from_a_lost_cluster(cluster, create_client):
    client = await create_client(request_timeout=1)
    cluster.append_records("a", 10_000)
    cluster.first_offsets["a"] = 2
    await assert_error(anext(client.read("a", 1)), ErrorCode.OFFSET_TRIMMED)
    records = client.read("a")
    await anext(records)
    cluster.gateway.is_silent = True
    await assert_error(take_offsets(records, 9997), ErrorCode.TIMEOUT)


async def run_stall_checks(client, follow):
    """Runs the checks of 2 s, and waits for the frames that they cause."""
    table = follow._consumer.table
    for _ in range(4):
        await client.stat("a")
        with mock.patch.object(table, "loop"):
            for _ in range(50):
                table._check_stalls()


async def drain_records(follow):
    with suppress(TimeoutError):
        async with asyncio.timeout(0):
            async for _ in follow:
                pass


async def test_keeps_the_records_of_a_stalled_consumer_within_the_budget(cluster, client):
    cluster.append_records("a", 10)
    follow, _idle = client.follow("a"), client.follow("idle")
    await run_stall_checks(client, follow)
    await drain_records(follow)
    assert follow.next_offset == 10


@pytest.mark.parametrize(("follow_count", "data_bytes"), [(10, 1000), (10, 6000), (2, 100_000)])
async def test_serves_every_polling_consumer_over_the_budget(
    cluster, create_client, follow_count, data_bytes
):
    client = await create_client(delivery_budget_bytes=64 << 10)
    cluster.append_records("a", 5, data_bytes)
    _abandoned = [client.follow("a") for _ in range(follow_count)]
    follows = [client.follow("a") for _ in range(follow_count)]
    for _ in range(100):
        await run_stall_checks(client, follows[0])
        for follow in follows:
            await drain_records(follow)
    assert {follow.next_offset for follow in follows} == {5}


async def test_the_streams_of_a_set_take_turns(cluster, client):
    records = client.follow_many(["busy", "other"])
    cluster.append_records("busy", 1)
    streams = []
    for index in range(5):
        streams.append((await anext(records)).stream)
        cluster.append_records("busy", 1)
        cluster.append_records("other", index == 1)
        await client.stat("busy")
    assert "other" in streams


async def test_small_records_stay_within_the_budget(cluster, create_client):
    client = await create_client(delivery_budget_bytes=100_000)
    streams = [f"stream-{index}" for index in range(50)]
    for stream in streams:
        cluster.append_records(stream, 64, 1)
    records = client.follow_many(streams)
    await run_stall_checks(client, records)
    assert 0 < cluster.sent_record_count <= 100_000 // 384


async def test_follows_from_the_largest_count(cluster, client):
    cluster.append_records("a", 3)
    follow = client.follow("a", Position.last(sys.maxsize))
    await follow.wait_opened()
    assert cluster.sent_record_count == 3
    assert await take_offsets(follow, 3) == [0, 1, 2]


async def test_reopens_a_follow_as_starting_until_it_has_caught_up(cluster, client):
    starting_flag = 16
    cluster.append_records("a", 3)
    with mock.patch.object(FakeGateway, "deliver_records"):
        follow = client.follow("a", Position.last(3))
        await follow.wait_opened()
        cluster.gateway.transport.abort()
        await wait_until(lambda: client.statistics.reconnects)
        await client.stat("a")
        assert cluster.gateway.find_follow("a").flags & starting_flag
    await client.stat("a")
    assert await take_offsets(follow, 3) == [0, 1, 2]
    await client.stat("a")
    cluster.gateway.transport.abort()
    await wait_until(lambda: client.statistics.reconnects == 2)
    await client.stat("a")
    assert not cluster.gateway.find_follow("a").flags & starting_flag


async def test_a_read_does_not_time_out_while_its_record_arrives(cluster, create_client):
    client = await create_client(request_timeout=1000, silence_timeout=100_000)
    cluster.append_records("a", 1, 1000)
    loop, transport, frames = asyncio.get_running_loop(), cluster.gateway.transport, []
    with mock.patch.object(FakeGateway, "deliver_records"):
        record = asyncio.ensure_future(anext(client.read("a")))
        await wait_until(lambda: cluster.gateway.follows)
    with mock.patch.object(cluster.gateway, "transport", write=frames.append) as replacement:
        replacement.is_closing.return_value = False
        cluster.gateway.deliver_records()
    cluster.gateway.is_silent = True
    get_time, skipped_seconds = loop.time, 0
    with mock.patch.object(loop, "time", side_effect=lambda: get_time() + skipped_seconds):
        for index in range(0, len(frames[0]), 100):
            transport.write(frames[0][index : index + 100])
            await asyncio.sleep(0.01)
            skipped_seconds += 200
        assert (await record).offset == 0
