"""The scenarios of the Java client's ClientCloseTest."""

import asyncio

import pytest

from assertions import assert_error
from tandemlog import ErrorCode, connect
from test_commits import commit_texts, create_transaction


async def test_leaving_the_block_finishes_the_commits(cluster):
    cluster.on_commit = lambda commit: commit.answer_offset(7)
    async with connect(cluster.addresses) as client:
        futures = commit_texts(client, "x" * 100)
    assert [future.result().offsets for future in futures] == [[7]] * 100


async def test_close_waits_until_the_last_timeout(cluster, client):
    future = client.commit(create_transaction("x", idempotency_key="key"), timeout=0.05)
    await client.close()
    assert future.exception().code == ErrorCode.TIMEOUT


async def test_refuses_commits_while_closing_and_stops_waiting_when_cancelled(cluster, client):
    transaction = create_transaction("x")
    future = client.commit(transaction)
    closing = asyncio.create_task(client.close())
    await cluster.take_commits(1)
    await assert_error(client.commit(create_transaction("y")), ErrorCode.CLIENT_CLOSED)
    await assert_error(client.commit(transaction), ErrorCode.CLIENT_CLOSED, False)
    assert not future.done()
    closing.cancel()
    await assert_error(future, ErrorCode.CLIENT_CLOSED, False)


async def test_cancelled_block_does_not_wait(cluster):
    futures = []

    async def commit_and_cancel():
        async with connect(cluster.addresses) as client:
            futures.extend(commit_texts(client, "x"))
            raise asyncio.CancelledError

    with pytest.raises(asyncio.CancelledError):
        await commit_and_cancel()
    assert futures[0].exception().code == ErrorCode.CLIENT_CLOSED
