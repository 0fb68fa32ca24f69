"""The scenarios of the Java client's StoppedSenderTest."""

import asyncio

import pytest

from assertions import assert_error
from fake_gateway import encode_error
from tandemlog import ErrorCode, Transaction, TransactionSeries
from tandemlog import _wire as wire
from tandemlog._commits import ABORTED, REFUSED, RESEND
from test_commits import assert_nothing_sent, create_transaction, describe_commits


async def set_commit_window(cluster, client, window_bytes):
    cluster.gateway.send_frame(wire.COMMIT_WINDOW, wire.encode_varint(window_bytes))
    await client.stat("a")


async def take_texts(cluster, count):
    return "".join(commit.text for commit in await cluster.take_commits(count))


@pytest.fixture
async def dropped(cluster, client):
    """Two transactions, of which the first was cancelled and has timed out unsent."""
    first, second = map(create_transaction, "xy")
    await set_commit_window(cluster, client, 0)
    client.commit(first, timeout=0.01).cancel()
    error = await assert_error(client.commit(second), ErrorCode.TIMEOUT)
    assert "an earlier transaction" in error.message
    await set_commit_window(cluster, client, 1 << 20)
    return first, second


async def test_accepts_only_the_dropped_transactions_in_their_order(cluster, client, dropped):
    third = create_transaction("z")
    assert "discard_failed" in client.commit(third).exception().message
    await assert_error(client.commit(dropped[1]), ErrorCode.ABORTED)
    client.commit(dropped[0])
    await assert_error(asyncio.create_task(client.commit(third)), ErrorCode.ABORTED)
    client.commit(dropped[1])
    client.commit(third)
    assert await take_texts(cluster, 3) == "xyz"


async def test_discard_resumes_the_sender(cluster, client, dropped):
    client.discard_failed(dropped[0].sender)
    client.commit(create_transaction("z"))
    client.commit(dropped[1])
    assert await take_texts(cluster, 2) == "zy"


def test_names_the_sender_before_the_commit():
    transaction = Transaction().set_cursor("inbox", "position", 1)
    assert transaction.sender == "inbox"
    assert transaction.append("reply", "").sender == "reply"


async def test_stops_no_unordered_transaction_or_other_sender(cluster, client, dropped):
    series = TransactionSeries("a")
    await assert_error(
        client.commit(series.create_transaction().append("a", "")), ErrorCode.ABORTED
    )
    assert series.is_stopped
    client.commit(create_transaction("u", ordered=False))
    client.commit(create_transaction("o", "b"))
    assert await take_texts(cluster, 2) == "uo"


async def test_awaiting_a_refusal_lets_other_tasks_run(cluster, client, dropped):
    asyncio.get_running_loop().call_soon(client.discard_failed, "a")
    await assert_error(client.commit(dropped[1]), ErrorCode.ABORTED)
    assert not client.commit(dropped[1]).done()


async def test_keeps_an_aborted_transaction_whose_successor_is_in_flight(
    cluster, client, monkeypatch
):
    first = create_transaction("x")
    call = client.commit(first, timeout=30)
    client.commit(create_transaction("y"), timeout=600)
    sent = await cluster.take_commits(2)
    sent[0].answer(REFUSED, encode_error(ErrorCode.OVERLOADED))
    await assert_nothing_sent(cluster, client)
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(loop, "time", lambda read_time=loop.time: read_time() + 30)
    await assert_error(call, ErrorCode.TIMEOUT, False)
    sent[1].answer(RESEND)
    assert describe_commits(await cluster.take_commits(1)) == [("y", 2, 1)]


async def test_keyed_transaction_that_expires_unobserved_stops_its_sender(cluster, client):
    keyed, second = create_transaction("k", idempotency_key="key"), create_transaction("y")
    client.commit(keyed).cancel()
    successor = client.commit(second)
    sent = await cluster.take_commits(2)
    sent[0].answer(REFUSED, encode_error(ErrorCode.EXPIRED))
    sent[1].answer(ABORTED, encode_error(ErrorCode.ABORTED))
    (await cluster.take_commits(1))[0].answer(REFUSED, encode_error(ErrorCode.EXPIRED))
    await assert_error(successor, ErrorCode.ABORTED)
    client.commit(keyed)
    client.commit(second)
    assert await take_texts(cluster, 2) == "ky"


async def test_retry_first_reports_an_unobserved_final_failure(cluster, client):
    transaction = create_transaction("x")
    client.commit(transaction).cancel()
    (await cluster.take_commits(1))[0].answer(ABORTED, encode_error(ErrorCode.CONDITION_FAILED))
    await assert_nothing_sent(cluster, client)
    await assert_error(client.commit(transaction, timeout=1), ErrorCode.CONDITION_FAILED)
    client.commit(transaction)
    assert await take_texts(cluster, 1) == "x"
