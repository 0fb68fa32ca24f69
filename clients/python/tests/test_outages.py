"""The scenarios of the Java client's OutageContainmentTest."""

from assertions import assert_error
from fake_gateway import encode_error, wait_until
from tandemlog import ErrorCode, Transaction, _retries
from tandemlog import _wire as wire
from tandemlog._commits import ABORTED, REFUSED, RESEND
from test_commits import assert_nothing_sent, commit_texts, create_transaction, describe_commits

PARTITION = 7
OUTAGE = encode_error(ErrorCode.UNAVAILABLE, PARTITION, "outage")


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


async def test_fail_fast_keeps_a_transaction_in_doubt_ahead_of_its_sender(cluster, create_client):
    client = await create_client(fail_fast=True)
    in_doubt = create_transaction("a")
    future = client.commit(in_doubt)
    (await cluster.take_commits(1))[0].answer(RESEND)
    (await cluster.take_commits(1))[0].answer(REFUSED, OUTAGE)
    await assert_error(future, ErrorCode.UNAVAILABLE, is_outcome_known=False)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, OUTAGE)
    later = client.commit(create_transaction("b"))
    await assert_error(later, ErrorCode.UNAVAILABLE)
    texts = []
    cluster.on_commit = lambda commit: (texts.append(commit.text), commit.answer_offset(5))
    await wait_until(lambda: texts)
    await client.stat("a")
    assert texts[0] == "a"
    assert list((await client.commit(in_doubt)).offsets) == [5]


async def test_backlog_leaves_half_of_the_window_to_other_senders(cluster, client, monkeypatch):
    monkeypatch.setattr(_retries, "_BACKLOG_SECONDS", 0)
    monkeypatch.setattr(_retries, "get_backoff_seconds", lambda _: 60)
    for index in range(100):
        client.commit(create_transaction("a", f"s{index}"))
    for commit in await cluster.take_commits(100):
        commit.answer(REFUSED, OUTAGE)
    available = wire.encode_tagged_field(wire.WINDOW_PARTITION_TAG, wire.encode_varint(PARTITION))
    cluster.gateway.send_frame(wire.COMMIT_WINDOW, wire.encode_varint(20_000) + available)
    await cluster.take_commits(19)
    await assert_nothing_sent(cluster, client)
    client.commit(create_transaction("b", "other"))
    assert (await cluster.take_commits(1))[0].text == "b"


async def test_full_disk_leaves_half_of_the_buffer(cluster, create_client, monkeypatch):
    monkeypatch.setattr(_retries, "_OUTAGE_SECONDS", 0)
    monkeypatch.setattr(_retries, "get_backoff_seconds", lambda _: 0.02)
    client = await create_client(submission_buffer_bytes=20_000)
    full_disk = encode_error(ErrorCode.DISK_FULL, PARTITION)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, full_disk)
    futures = [client.commit(create_transaction("a")) for _ in range(50)]
    await client.wait_writable()
    assert not any(future.done() for future in futures[:18])
    for future in futures[20:38]:
        await assert_error(future, ErrorCode.DISK_FULL)


async def test_quota_refusal_is_retried_and_then_drops_a_keyed_transaction(cluster, create_client):
    client = await create_client()
    refusal = encode_error(ErrorCode.QUOTA_EXCEEDED)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, refusal)
    transaction = Transaction(idempotency_key="k").append("a", "x")
    future = client.commit(transaction, timeout=0.5)
    error = await assert_error(future, ErrorCode.QUOTA_EXCEEDED, is_outcome_known=False)
    assert error.is_retryable
    cluster.on_commit = cluster.commits.put_nowait
    await assert_nothing_sent(cluster, client)


async def test_fail_fast_ends_a_commit_over_quota(cluster, create_client):
    client = await create_client(fail_fast=True)
    (future,) = commit_texts(client, "a")
    (await cluster.take_commits(1))[0].answer(REFUSED, encode_error(ErrorCode.QUOTA_EXCEEDED))
    await assert_error(future, ErrorCode.QUOTA_EXCEEDED)
