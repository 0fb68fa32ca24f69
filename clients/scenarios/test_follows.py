"""Follows and reads through reconnects, refusals and small buffers."""

import asyncio

import pytest

from assertions import assert_error
from fake_gateway import wait_until
from tandemlog import ErrorCode, Position
from tandemlog._history import History


async def open_follow(cluster, client, stream, start="earliest"):
    """Returns once the client has handled the gateway's confirmation."""
    follow = client.follow(stream, start)
    await wait_until(lambda: cluster.gateway.find_follow(stream))
    await client.stat(stream)
    return follow


async def reopen_follow(cluster, stream):
    cluster.gateway.follows.clear()
    cluster.gateway.transport.close()
    await wait_until(lambda: any(gateway.follows for gateway in cluster.gateways))
    return cluster.gateway.find_follow(stream)


def end_follow(cluster, stream, code):
    cluster.gateway.end_follow(cluster.gateway.find_follow(stream), code)


async def test_delivers_each_record_once_across_reconnects(cluster, client):
    cluster.append_records("a", 3000)
    follow, offsets = client.follow("a"), []
    for _ in range(3):
        offsets += await follow.take_offsets(1000)
        await client.stat("a")
        cluster.gateway.transport.abort()
    assert offsets == list(range(3000))


async def test_keeps_the_resolved_offset_of_a_tail_follow(cluster, client):
    cluster.append_records("a", 5)
    follow = await open_follow(cluster, client, "a", "tail")
    assert not cluster.gateway.find_follow("a").is_resumed
    cluster.gateway.transport.abort()
    cluster.append_records("a", 2)
    assert await follow.take_offsets(2) == [5, 6]
    assert cluster.gateway.find_follow("a").is_resumed


@pytest.mark.parametrize("code", [ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED])
async def test_reopens_after_a_retryable_end(cluster, client, code):
    follow = await open_follow(cluster, client, "a")
    end_follow(cluster, "a", code)
    cluster.append_records("a", 2)
    assert await follow.take_offsets(2) == [0, 1]


async def test_ends_normally_after_the_last_record_of_a_closed_stream(cluster, client):
    cluster.append_records("a", 2)
    follow = await open_follow(cluster, client, "a")
    assert await follow.take_offsets(1) == [0]
    await wait_until(lambda: cluster.sent_record_count == 2)
    end_follow(cluster, "a", ErrorCode.STREAM_CLOSED)
    assert await follow.take_offsets(2) == [1]


@pytest.mark.parametrize("code", [ErrorCode.PERMISSION_DENIED, ErrorCode.HISTORY_CHANGED])
async def test_a_failed_follow_never_ends_normally(cluster, client, code):
    follow = await open_follow(cluster, client, "a")
    end_follow(cluster, "a", code)
    for _ in range(2):
        await assert_error(follow.take_records(1), code)


async def test_reports_the_first_offset_of_a_trimmed_stream(cluster, client):
    cluster.append_records("a", 9)
    cluster.first_offsets["a"] = 4
    error = await assert_error(client.follow("a", 1).take_records(1), ErrorCode.OFFSET_TRIMMED)
    assert error.actual_value == 4
    await assert_error(client.read(["a"], 1), ErrorCode.OFFSET_TRIMMED)


async def test_delivers_no_record_after_a_gap(cluster, client):
    follow = await open_follow(cluster, client, "a")
    cluster.gateway.find_follow("a").offset = 1
    cluster.append_records("a", 2)
    # TypeScript reconnects and fetches the missing record, while the others end the follow.
    (outcome,) = await asyncio.gather(follow.take_offsets(1), return_exceptions=True)
    assert outcome == [0] or outcome.code == ErrorCode.MALFORMED_FRAME


async def test_grants_credit_in_few_frames(cluster, client):
    cluster.append_records("a", 20_000)
    assert await client.follow("a").take_offsets(20_000) == list(range(20_000))
    assert cluster.credit_frame_count < 1000


async def test_delivers_records_that_exceed_the_buffer(cluster, create_client):
    client = await create_client(follow_buffer_bytes=64 << 10)
    cluster.append_records("a", 5, 1 << 20)
    assert await client.follow("a").take_offsets(5) == list(range(5))


async def test_stalled_follows_stop_no_other_follow_and_miss_no_record(cluster, create_client):
    client = await create_client(follow_buffer_bytes=64 << 10)
    for index in range(50):
        cluster.append_records(f"stalled-{index}", 50, 2000)
    stalled = [client.follow(f"stalled-{index}") for index in range(50)]
    await wait_until(lambda: cluster.sent_record_count)
    cluster.append_records("active", 500, 2000)
    assert await client.follow("active").take_offsets(500) == list(range(500))
    for follow in stalled[:3]:
        assert await follow.take_offsets(50) == list(range(50))


async def test_close_ends_a_follow_at_the_gateway_and_wakes_its_consumer(cluster, client):
    follow = await open_follow(cluster, client, "a")
    records = follow.take_records(1)
    await follow.close()
    assert await records == []
    await wait_until(lambda: not cluster.gateway.follows)


async def test_a_stored_position_takes_its_history_to_the_gateway(cluster, client):
    cluster.append_records("a", 2)
    follow = client.follow("a")
    (record,) = await follow.take_records(1)
    assert Position.parse(record["next_position"]).history == cluster.get_history(1)
    await follow.close()
    await wait_until(lambda: not cluster.gateway.follows)
    assert await client.follow("a", record["next_position"]).take_offsets(1) == [1]
    assert cluster.gateway.find_follow("a").history == cluster.get_history(1)


async def test_follow_past_the_tail_names_no_record_and_no_ordinal(cluster, client):
    cluster.records_per_timestamp = 3
    follow = await open_follow(cluster, client, "a", 1)
    assert (await reopen_follow(cluster, "a")).history == History(77, cluster.branch)
    cluster.append_records("a", 5)
    positions = [Position.parse(each["next_position"]) for each in await follow.take_records(4)]
    assert [position.history.ordinal for position in positions] == [0, 0, 1, 2]


@pytest.mark.parametrize(("start", "taken_count"), [(0, 2), (2, 0)])
async def test_reopened_follow_names_its_last_record(cluster, client, start, taken_count):
    cluster.append_records("a", 2)
    follow = await open_follow(cluster, client, "a", start)
    for _ in range(taken_count):
        await follow.take_records(1)
    assert (await reopen_follow(cluster, "a")).history == cluster.get_history(2)


async def test_follows_from_a_count_beyond_the_first_record(cluster, client):
    cluster.append_records("a", 3)
    assert await client.follow("a", f"last:{1 << 50}").take_offsets(3) == [0, 1, 2]


async def test_reads_exactly_the_snapshot_through_a_reconnect(cluster, create_client):
    client = await create_client(follow_buffer_bytes=64 << 10)
    for stream in "abcdefgh":
        cluster.append_records(stream, 100, 500)
    gateway, deliver_records = cluster.gateway, cluster.gateway.deliver_records

    def disconnect_after_first_records():
        deliver_records()
        if cluster.sent_record_count and not gateway.transport.is_closing():
            gateway.transport.close()
            cluster.append_records("b", 50)

    gateway.deliver_records = disconnect_after_first_records
    records = await client.read([*"abcdefgh", "empty"], 10)
    assert records == [[stream, offset] for stream in "abcdefgh" for offset in range(10, 100)]
    await wait_until(lambda: not any(each.follows for each in cluster.gateways))


async def test_a_read_fetches_no_more_than_its_limit(cluster, client):
    cluster.append_records("a", 1000)
    assert len(await client.read(["a"], limit=300)) == 300
    assert cluster.sent_record_count == 300


async def test_concurrent_reads_each_get_their_own_records(cluster, create_client):
    client = await create_client(follow_buffer_bytes=64 << 10)
    cluster.append_records("a", 50, 2000)
    results = await asyncio.gather(*(client.read(["a"], start) for start in range(20)))
    assert results == [[["a", offset] for offset in range(start, 50)] for start in range(20)]
