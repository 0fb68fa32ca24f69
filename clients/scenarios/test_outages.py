"""Commits beside an unavailable partition or a full quota."""

import asyncio

from remote_client import Transaction

from assertions import assert_error
from fake_gateway import encode_error, wait_until
from tandemlog import ErrorCode
from tandemlog._commits import ABORTED, REFUSED, RESEND
from test_commits import assert_nothing_sent, commit_texts, create_transaction, describe_commits

PARTITION = 7

OUTAGE = encode_error(ErrorCode.UNAVAILABLE, PARTITION, "outage")
QUOTA = encode_error(ErrorCode.QUOTA_EXCEEDED)


async def commit_over_quota(cluster, client, transaction, *successors):
    """Refuses every attempt, and returns the futures once `transaction` has been dropped."""
    futures = [client.commit(transaction, timeout=0.5), *map(client.commit, successors)]
    commits = await cluster.take_commits(len(futures))
    cluster.on_commit = lambda commit: commit.answer(REFUSED, QUOTA)
    for commit in commits:
        cluster.on_commit(commit)
    async with asyncio.timeout(60):
        await asyncio.wait(futures[:1])
        # On a slow machine, the call's timeout can end while an attempt is unanswered.
        while futures[0].exception().code == ErrorCode.TIMEOUT:
            futures[0] = client.commit(transaction, timeout=0.5)
            await asyncio.wait(futures[:1])
    await asyncio.wait(futures)
    return futures


async def test_fail_fast_ends_only_the_refused_commit(cluster, create_client):
    client = await create_client(fail_fast=True)
    futures = commit_texts(client, "ab")
    first, second = await cluster.take_commits(2)
    first.answer(REFUSED, OUTAGE)
    second.answer(ABORTED, encode_error(ErrorCode.ABORTED))
    error = await assert_error(futures[0], ErrorCode.UNAVAILABLE)
    assert error.is_retryable
    assert describe_commits(await cluster.take_commits(1)) == [("b", 3, 0)]


async def test_fail_fast_waits_for_an_election(cluster, create_client):
    client = await create_client(fail_fast=True)
    commit_texts(client, "a")
    (commit,) = await cluster.take_commits(1)
    commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, PARTITION))
    assert describe_commits(await cluster.take_commits(1)) == [("a", 2, 0)]


async def test_fail_fast_ends_a_commit_that_the_nodes_keep_refusing(cluster, create_client):
    def refuse_commit(commit):
        refused_texts.append(commit.text)
        commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))

    client = await create_client(fail_fast=True)
    refused_texts, cluster.on_commit = [], refuse_commit
    error = await assert_error(client.commit(create_transaction("a")), ErrorCode.UNAVAILABLE)
    assert error.condition == "outage"
    assert len(refused_texts) > 1
    cluster.on_commit = lambda commit: commit.answer_offset(3)
    assert (await client.commit(create_transaction("b"))).offsets == [3]


async def test_fail_fast_ends_commits_while_nodes_are_silent_after_a_refusal(
    cluster, create_client
):
    def refuse_commit(commit):
        cluster.are_new_gateways_silent = True
        commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))

    await cluster.add_node()
    client = await create_client(fail_fast=True)
    cluster.on_commit = refuse_commit
    for text in ("a", "b"):
        error = await assert_error(client.commit(create_transaction(text)), ErrorCode.UNAVAILABLE)
        assert error.condition == "outage"

    cluster.on_commit = lambda commit: commit.answer_offset(3)
    cluster.are_new_gateways_silent = False
    for gateway in cluster.gateways:
        gateway.transport.abort()
    await client.stat("a")
    assert (await client.commit(create_transaction("c"))).offsets == [3]


async def test_fail_fast_keeps_a_transaction_in_doubt_ahead_of_its_sender(cluster, create_client):
    client = await create_client(fail_fast=True)
    in_doubt = create_transaction("a")
    future = client.commit(in_doubt)
    (await cluster.take_commits(1))[0].answer(RESEND)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, OUTAGE)
    await assert_error(future, ErrorCode.UNAVAILABLE, is_outcome_known=False)
    later = client.commit(create_transaction("b"))
    await assert_error(later, ErrorCode.UNAVAILABLE)
    texts = []
    cluster.on_commit = lambda commit: (texts.append(commit.text), commit.answer_offset(5))
    await wait_until(lambda: texts)
    await client.stat("a")
    assert texts[0] == "a"
    assert list((await client.commit(in_doubt)).offsets) == [5]


async def test_outage_leaves_half_of_the_buffer_to_other_senders(cluster, create_client):
    client = await create_client(submission_buffer_bytes=100_000)
    cluster.on_commit = lambda commit: (
        commit.answer_offset() if commit.text == "other" else commit.answer(REFUSED, OUTAGE)
    )
    futures = commit_texts(client, [str(index) * 10_000 for index in range(10)])
    async with asyncio.timeout(50):
        while not futures[-1].done():
            await asyncio.wait([client.commit(create_transaction("other", "b"))])
            await asyncio.sleep(0.1)
    await assert_error(futures[-1], ErrorCode.UNAVAILABLE)
    await client.commit(create_transaction("other", "b"))
    assert not futures[0].done()
    await assert_error(client.commit(create_transaction("later")), ErrorCode.ABORTED)


async def test_quota_refusal_is_retried_and_then_drops_a_keyed_transaction(cluster, create_client):
    client = await create_client()
    transaction = Transaction(idempotency_key="k").append("a", "x")
    (future,) = await commit_over_quota(cluster, client, transaction)
    error = await assert_error(future, ErrorCode.QUOTA_EXCEEDED, is_outcome_known=False)
    assert error.is_retryable
    cluster.on_commit = cluster.commits.put_nowait
    await assert_nothing_sent(cluster, client)


async def test_quota_drops_nothing_once_the_sender_has_committed_again(cluster, client):
    client.commit(create_transaction("x"))
    (await cluster.take_commits(1))[0].answer(REFUSED, QUOTA)
    (first,) = await cluster.take_commits(1)
    commit_texts(client, "yz")
    await client.stat("a")
    first.answer_offset()
    await cluster.take_commits(2)
    # The sender's window is 2, so this transaction is unsent at its timeout.
    last = client.commit(create_transaction("w"), timeout=0.2)
    await asyncio.wait([last])
    assert last.exception().code == ErrorCode.TIMEOUT


async def test_fail_fast_ends_a_commit_over_quota(cluster, create_client):
    client = await create_client(fail_fast=True)
    (future,) = commit_texts(client, "a")
    (await cluster.take_commits(1))[0].answer(REFUSED, encode_error(ErrorCode.QUOTA_EXCEEDED))
    await assert_error(future, ErrorCode.QUOTA_EXCEEDED)


async def test_quota_stops_the_sender_until_its_dropped_commits_return_in_order(cluster, client):
    first, second, third = map(create_transaction, "xyz")
    futures = await commit_over_quota(cluster, client, first, second)
    assert all(future.exception().is_retryable for future in futures)
    texts = []
    cluster.on_commit = lambda commit: (texts.append(commit.text), commit.answer_offset())
    error = await assert_error(client.commit(third), ErrorCode.ABORTED)
    assert error.condition == "stopped_sender"
    await assert_error(client.commit(second), ErrorCode.ABORTED)
    await client.commit(create_transaction("u", ordered=False))
    await client.commit(create_transaction("o", "b"))
    await asyncio.gather(*map(client.commit, [first, second, third]))
    assert "".join(texts) == "uoxyz"


async def test_discard_resumes_a_stopped_sender(cluster, client):
    await commit_over_quota(cluster, client, *map(create_transaction, "xy"))
    cluster.on_commit = lambda commit: commit.answer_offset(9)
    await client.discard_failed("a")
    assert (await client.commit(create_transaction("z"))).offsets == [9]
