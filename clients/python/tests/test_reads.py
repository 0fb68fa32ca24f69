"""Reads, follows, trims and deletes that are cancelled, overtaken or refused."""

import asyncio

import pytest

from assertions import assert_error
from fake_gateway import encode_error, wait_until
from tandemlog import CaughtUp, ErrorCode, Opened, Position, TandemError
from tandemlog import _wire as wire
from tandemlog._addresses import GatewayAddresses
from tandemlog._wire import encode_string, encode_varints


async def cancel_one_wait(iterator):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(iterator), 0.01)


async def collect_with_cancellations(iterator):
    """Cancels every wait after one iteration of the event loop. Also returns their count."""
    items, cancellation_count = [], 0
    async with asyncio.timeout(60):
        while True:
            try:
                async with asyncio.timeout(0):
                    items.append(await anext(iterator))
            except TimeoutError:
                cancellation_count += 1
            except StopAsyncIteration:
                return items, cancellation_count


async def test_a_read_continues_after_cancelled_waits(cluster, client):
    cluster.append_records("a", 3000)
    cluster.append_records("b", 10)
    records, cancellation_count = await collect_with_cancellations(client.read(["a", "b"]))
    assert [record.offset for record in records] == [*range(3000), *range(10)]
    assert cancellation_count > 2


async def test_cancelled_waits_count_towards_the_timeout_of_a_read(cluster, create_client):
    client = await create_client(request_timeout=1)
    cluster.append_records("a", 10_000)
    records = client.read("a")
    await anext(records)
    cluster.gateway.is_silent = True
    await assert_error(collect_with_cancellations(records), ErrorCode.TIMEOUT)
    await assert_error(anext(records), ErrorCode.TIMEOUT)


async def test_events_continue_after_a_cancelled_wait(cluster, client):
    events = client.follow("a").iterate_events()
    assert [await anext(events), await anext(events)] == [Opened("a", 0), CaughtUp("a")]
    await cancel_one_wait(events)
    cluster.append_records("a", 1)
    assert (await anext(events)).offset == 0


async def test_a_listing_continues_after_a_cancelled_wait(cluster, client):
    listing = client.list_streams()
    await cancel_one_wait(listing)
    gateway, request_id = await cluster.requests.get()
    page = wire.INT64.pack(7) * 2 + encode_varints(1) + encode_string("a") + encode_varints(0, 5)
    gateway.send_frame(wire.RESPONSE, encode_varints(request_id, 0) + page)
    assert [summary async for summary in listing] == [("a", 0, 5)]


async def test_an_abandoned_read_closes_its_follows(cluster, client):
    cluster.append_records("a", 1000)
    async for _ in client.read("a"):
        assert cluster.gateway.follows
        break
    await wait_until(lambda: not cluster.gateway.follows)


async def test_a_read_takes_a_new_snapshot_if_its_first_record_is_gone(
    cluster, client, monkeypatch
):
    cluster.append_records("a", 5)
    get_state = cluster.get_state

    def get_state_and_trim(stream):
        state = get_state(stream)
        cluster.first_offsets[stream] = 3
        return state

    monkeypatch.setattr(cluster, "get_state", get_state_and_trim)
    assert [record.offset async for record in client.read("a")] == [3, 4]


async def test_a_negative_cursor_is_an_invalid_start(cluster, client):
    cluster.cursors["a"]["position"] = -1
    records = client.read("a", Position.cursor("position"))
    await assert_error(anext(records), ErrorCode.INVALID_REQUEST)


async def test_a_resumed_follow_says_whether_it_has_caught_up(cluster, client):
    cluster.append_records("behind", 1000)
    follows = client.follow_many(["current", "behind"])
    await anext(follows)
    gateway = cluster.gateway
    gateway.transport.abort()
    await wait_until(lambda: gateway not in cluster.gateways)
    await wait_until(lambda: cluster.gateways and len(cluster.gateway.follows) == 2)
    flags = {follow.stream: follow.flags for follow in cluster.gateway.follows.values()}
    assert flags == {"current": 2 | 4, "behind": 2}


@pytest.mark.parametrize("is_under_pressure", [False, True])
async def test_a_stalled_follow_of_a_deleted_stream_is_whole_or_fails(
    cluster, create_client, is_under_pressure
):
    client = await create_client(delivery_budget_bytes=64 << 10)
    cluster.append_records("a", 10)
    follow = client.follow("a")
    await anext(follow)
    cluster.gateway.end_follow(cluster.gateway.find_follow("a"), ErrorCode.STREAM_DELETED)
    await wait_until(lambda: not cluster.gateway.follows)
    cluster.append_records("b", 1, 4000 if is_under_pressure else 1)
    for _ in range(10):
        client.follow("b")
    await wait_until(lambda: cluster.sent_record_count == 20)
    await client.stat("a")
    for _ in range(200):
        follow._consumer.table._check_stalls()
    if is_under_pressure:
        # Its share of the budget holds three records.
        assert [(await anext(follow)).offset for _ in range(3)] == [1, 2, 3]
        await assert_error(anext(follow), ErrorCode.OFFSET_TRIMMED)
    else:
        assert [record.offset async for record in follow] == [*range(1, 10)]


@pytest.mark.parametrize(
    ("attribute", "value", "code"),
    [("cluster_id", 78, ErrorCode.WRONG_CLUSTER), ("credential", "new", ErrorCode.UNAUTHENTICATED)],
)
async def test_a_follow_ends_on_a_recreated_cluster(cluster, client, attribute, value, code):
    cluster.append_records("a", 2)
    follow = client.follow("a")
    assert [(await anext(follow)).offset for _ in range(2)] == [0, 1]
    setattr(cluster, attribute, value)
    cluster.gateway.transport.abort()
    await assert_error(asyncio.wait_for(anext(follow), 30), code)


def test_a_refusal_counts_once_every_address_has_failed_since():
    addresses = GatewayAddresses("own:1,reused:1", is_pinned=False)
    outage = TandemError(ErrorCode.UNAVAILABLE, "down")
    refusal = TandemError(ErrorCode.WRONG_CLUSTER, "another cluster")
    assert addresses.record_failed_reconnect("own:1", outage) is None
    assert addresses.record_failed_reconnect("reused:1", refusal) is None
    assert addresses.record_failed_reconnect("own:1", outage) is refusal


@pytest.mark.parametrize("is_retransmitted", [False, True])
@pytest.mark.parametrize("is_delete", [False, True])
async def test_only_a_refusal_of_the_only_transmission_is_a_known_failure(
    cluster, client, is_delete, is_retransmitted
):
    call = asyncio.create_task(client.delete("a") if is_delete else client.trim("a", 1))
    gateway, request_id = await cluster.requests.get()
    if is_retransmitted:
        gateway.transport.abort()
        gateway, request_id = await cluster.requests.get()
    refusal = encode_error(ErrorCode.PERMISSION_DENIED)
    gateway.send_frame(wire.RESPONSE, encode_varints(request_id, 1) + refusal)
    with pytest.raises(TandemError) as failure:
        await call
    assert failure.value.is_outcome_known != is_retransmitted


async def test_a_read_waits_for_room_at_its_next_gateway(cluster, client):
    for stream in "ab":
        cluster.append_records(stream, 3000)
    records = client.read(["a", "b"])
    await anext(records)
    cluster.is_token_at_limit = True
    cluster.gateway.transport.abort()

    async def collect_offsets():
        return [record.offset async for record in records]

    task = asyncio.create_task(collect_offsets())
    await wait_until(lambda: task.done() or cluster.token_refusal_count > 5)
    cluster.is_token_at_limit = False
    assert await task == [*range(1, 3000), *range(3000)]
