"""The scenarios of the Java client's ClientCommitTest."""

import asyncio
import itertools
import time

from assertions import assert_error
from fake_gateway import encode_error, wait_until
from tandemlog import ErrorCode, Transaction, TransactionSeries, _retries
from tandemlog._commits import ABORTED, EXPIRED, KEY_MISMATCH, REFUSED, RESEND


def create_transaction(text, stream="a", **options):
    return Transaction(**options).append(stream, text)


def commit_texts(client, texts):
    return [client.commit(create_transaction(text)) for text in texts]


def describe_commits(commits):
    return [(commit.text, commit.sequence, commit.previous) for commit in commits]


async def assert_nothing_sent(cluster, client):
    # The second round trip starts after the client has handled all earlier results.
    await client.stat("a")
    await client.stat("a")
    assert cluster.commits.empty()


async def test_reports_failed_at_the_deadline_only_if_nothing_can_commit(cluster, client):
    def answer_commit(commit):
        if commit.text == "forwarded" and commit.sequence not in forwarded:
            forwarded.add(commit.sequence)
            commit.answer(RESEND)
        else:
            commit.answer(REFUSED, encode_error(ErrorCode.DISK_FULL))

    forwarded = set()
    cluster.on_commit = answer_commit
    future = client.commit(create_transaction("forwarded"), timeout=0.2)
    await assert_error(future, ErrorCode.TIMEOUT, False)
    # These wait behind the unresolved transaction, whose window is 1, and are never sent.
    await wait_until(lambda: client.statistics.refusals)
    unsent = Transaction().append("a", "x", expected_offset=1)
    await assert_error(client.commit(unsent, timeout=0.05), ErrorCode.DISK_FULL)
    keyed = Transaction(idempotency_key="k").append("a", "x", expected_offset=1)
    client.discard_failed("a")
    await assert_error(client.commit(keyed, timeout=0.05), ErrorCode.TIMEOUT, False)


def commit_in_series(client, series, text, timeout=None):
    return client.commit(series.create_transaction().append("b", text), timeout=timeout)


async def test_stops_a_series_at_an_expired_transaction_but_not_a_final_failure(cluster, client):
    series = TransactionSeries("a")
    futures = [commit_in_series(client, series, text) for text in "xyz"]
    first, second, third = await cluster.take_commits(3)
    first.answer(ABORTED, encode_error(ErrorCode.STREAM_DELETED))
    second.answer(RESEND)
    (copy,) = await cluster.take_commits(1)
    await assert_error(futures[0], ErrorCode.STREAM_DELETED)
    assert not series.is_stopped

    copy.answer(EXPIRED)
    third.answer(RESEND)
    await assert_error(futures[1], ErrorCode.EXPIRED, False)
    await assert_error(futures[2], ErrorCode.EXPIRED, False)
    await assert_error(commit_in_series(client, series, "w"), ErrorCode.ABORTED)
    await assert_nothing_sent(cluster, client)


async def test_continues_a_series_after_a_denied_keyed_transaction(cluster, client):
    series = TransactionSeries("a")
    future = client.commit(series.create_transaction(idempotency_key="k").append("b", "x"))
    (commit,) = await cluster.take_commits(1)
    commit.answer(REFUSED, encode_error(ErrorCode.PERMISSION_DENIED))
    await assert_error(future, ErrorCode.PERMISSION_DENIED, False)
    assert not series.is_stopped


async def test_stops_a_series_at_a_timeout(cluster, client):
    cluster.on_commit = lambda commit: commit.answer(REFUSED, encode_error(ErrorCode.DISK_FULL))
    commit_texts(client, "w")
    await wait_until(lambda: client.statistics.refusals)
    series = TransactionSeries("a")
    first = commit_in_series(client, series, "x", 0.05)
    second = commit_in_series(client, series, "y")
    await assert_error(first, ErrorCode.DISK_FULL)
    cluster.on_commit = lambda commit: commit.answer_offset()
    await assert_error(second, ErrorCode.ABORTED)


async def test_stops_a_series_at_a_full_submission_buffer(cluster, create_client):
    client = await create_client(submission_buffer_bytes=500)
    cluster.on_commit = lambda commit: commit.answer_offset()
    series = TransactionSeries("a")
    first = commit_in_series(client, series, "x")
    await assert_error(commit_in_series(client, series, "y"), ErrorCode.OVERLOADED)
    await first
    await assert_error(commit_in_series(client, series, "z"), ErrorCode.ABORTED)


async def test_reports_the_original_result_of_a_mismatched_key(cluster, client):
    cluster.on_commit = lambda commit: commit.answer_offset(4, KEY_MISMATCH)
    future = client.commit(create_transaction("x", idempotency_key="k"))
    assert (await assert_error(future, ErrorCode.KEY_MISMATCH)).original_result.offsets == [4]


async def test_reports_finished_sequences_around_a_stuck_one(cluster, client):
    for stream in "abc":
        client.commit(create_transaction("x", stream))
    first, _, third = await cluster.take_commits(3)
    first.answer_offset()
    third.answer_offset()
    await wait_until(lambda: (4, [2]) in cluster.finished_reports)
    await client.abort()
    await wait_until(lambda: cluster.finished_reports[-1] == (4, []))


async def test_leaves_half_of_the_buffer_to_available_partitions(
    cluster, create_client, monkeypatch
):
    monkeypatch.setattr(_retries, "_OUTAGE_SECONDS", 0.0)
    client = await create_client(submission_buffer_bytes=5000)
    refusal = encode_error(ErrorCode.UNAVAILABLE, 3)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, refusal)
    futures = commit_texts(client, "0123456789")
    await assert_error(client.commit(create_transaction("x", "b")), ErrorCode.OVERLOADED)

    await wait_until(lambda: all(future.done() for future in futures[4:]), timeout=10)
    for future in futures[4:]:
        await assert_error(future, ErrorCode.UNAVAILABLE)
    cluster.on_commit = lambda commit: commit.answer_offset()
    await asyncio.gather(client.commit(create_transaction("x", "b")), *futures[:4])


async def test_detects_an_outage_while_its_only_probe_is_in_flight(
    cluster, create_client, monkeypatch
):
    """The client probes at least every 32 ms, so each refusal takes several ticks."""
    monkeypatch.setattr(_retries, "_OUTAGE_SECONDS", 0.2)
    client = await create_client(submission_buffer_bytes=5000)
    refusal = encode_error(ErrorCode.UNAVAILABLE, 3)
    loop = asyncio.get_running_loop()
    cluster.on_commit = lambda commit: loop.call_later(0.1, commit.answer, REFUSED, refusal)
    futures = commit_texts(client, "0123456789")
    await assert_error(client.commit(create_transaction("x", "b")), ErrorCode.OVERLOADED)

    await wait_until(futures[-1].done, timeout=10)
    await assert_error(futures[-1], ErrorCode.UNAVAILABLE)
    await client.abort()
    await asyncio.gather(*futures, return_exceptions=True)


async def test_retries_a_keyed_transaction_that_left_the_buffer(
    cluster, create_client, monkeypatch
):
    monkeypatch.setattr(_retries, "_OUTAGE_SECONDS", 0.0)
    client = await create_client(submission_buffer_bytes=5000)
    refusal = encode_error(ErrorCode.UNAVAILABLE, 3)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, refusal)
    futures = commit_texts(client, "012345678")
    keyed = Transaction(idempotency_key="key").append("a", "9")
    first_attempt = client.commit(keyed)
    await assert_error(client.commit(create_transaction("x", "b")), ErrorCode.OVERLOADED)
    await assert_error(first_attempt, ErrorCode.UNAVAILABLE, False)

    cluster.on_commit = lambda commit: commit.answer_offset()
    await asyncio.gather(*futures, return_exceptions=True)
    client.discard_failed("a")
    await client.commit(keyed)


async def test_keeps_the_position_of_a_timed_out_transaction_in_an_outage(
    cluster, create_client, monkeypatch
):
    monkeypatch.setattr(_retries, "_OUTAGE_SECONDS", 0.0)
    client = await create_client(submission_buffer_bytes=5000)
    refusal = encode_error(ErrorCode.UNAVAILABLE, 3)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, refusal)
    predecessors = list(map(create_transaction, "012345678"))
    first_calls = asyncio.gather(*map(client.commit, predecessors), return_exceptions=True)
    keyed = Transaction(idempotency_key="key").append("a", "9")
    await assert_error(client.commit(keyed, timeout=0.01), ErrorCode.TIMEOUT, False)
    client.commit(keyed).cancel()
    await assert_error(client.commit(create_transaction("x", "b")), ErrorCode.OVERLOADED)
    await client.wait_writable()

    last = create_transaction("z")
    await assert_error(client.commit(last), ErrorCode.ABORTED)
    await assert_error(client.commit(keyed), ErrorCode.ABORTED, False)
    offsets = itertools.count()
    cluster.on_commit = lambda commit: commit.answer_offset(next(offsets))
    results = await asyncio.gather(*map(client.commit, [*predecessors, keyed]))
    results.append(await client.commit(last))
    assert [result.offsets[0] for result in results] == list(range(11))
    await first_calls


async def test_distinguishes_sent_from_unsent_transactions_on_abort(cluster, client):
    (sent,) = commit_texts(client, "x")
    await cluster.take_commits(1)
    (unsent,) = commit_texts(client, "y")
    await client.abort()
    await assert_error(sent, ErrorCode.CLIENT_CLOSED, False)
    await assert_error(unsent, ErrorCode.CLIENT_CLOSED)
    await assert_error(client.commit(create_transaction("z")), ErrorCode.CLIENT_CLOSED)


async def test_keeps_a_cancelled_commit_in_its_chain(cluster, client):
    transaction = create_transaction("x")
    client.commit(transaction).cancel()
    (commit,) = await cluster.take_commits(1)
    commit.answer_offset(2)
    assert (await client.commit(transaction)).offsets == [2]
    await assert_nothing_sent(cluster, client)


async def test_probes_a_dead_partition_without_a_storm_or_a_delay_to_others(cluster, client):
    def answer_commit(commit):
        if commit.sender in dead_streams:
            commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, 3))
        else:
            commit.answer_offset()

    dead_streams = {f"dead-{index}" for index in range(2000)}
    cluster.on_commit = answer_commit
    futures = [client.commit(create_transaction("x", stream)) for stream in dead_streams]
    await wait_until(lambda: client.statistics.refusals >= 2000)
    loop = asyncio.get_running_loop()
    start_time, start_count = loop.time(), client.statistics.refusals
    await client.commit(create_transaction("x", "healthy"))
    await asyncio.sleep(0.3)
    # 6 probes per timer period of at least 16 ms.
    assert client.statistics.refusals - start_count <= 12 + 375 * (loop.time() - start_time)
    dead_streams.clear()
    assert len(await asyncio.gather(*futures)) == 2000


def simulate_suspend(monkeypatch, cluster, seconds):
    """Advances every clock but the client's monotonic one."""
    get_wall_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_wall_time() + seconds)
    cluster.clock_offset_micros += seconds * 1_000_000


async def test_learns_the_cluster_time_before_a_commit_after_a_suspend(
    cluster, client, monkeypatch
):
    simulate_suspend(monkeypatch, cluster, 7200)
    commit_texts(client, "x")
    (commit,) = await cluster.take_commits(1)
    assert cluster.get_micros() - commit.submit_micros < 3600 * 1_000_000


async def test_reports_the_age_of_a_keyed_call_and_ends_at_its_refusal(
    cluster, client, monkeypatch
):
    transaction = create_transaction("x", idempotency_key="k")
    future = client.commit(transaction)
    (first,) = await cluster.take_commits(1)
    simulate_suspend(monkeypatch, cluster, 7200)
    first.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE))
    (await cluster.take_commits(1))[0].answer(RESEND)
    (late,) = await cluster.take_commits(1)
    assert late.pending_millis >= 7_000_000
    late.answer(REFUSED, encode_error(ErrorCode.EXPIRED))
    await assert_error(future, ErrorCode.EXPIRED, False)
    client.commit(transaction)
    (repeat,) = await cluster.take_commits(1)
    assert repeat.sequence == 3
    assert repeat.pending_millis < 7_000_000 <= repeat.repeat_millis


async def test_keeps_other_transactions_chained_to_an_abandoned_one(cluster, client):
    """A delayed copy of "z" names sequence 2, and would commit if that sequence did."""
    series = TransactionSeries("a")
    future = commit_in_series(client, series, "x")
    commit_texts(client, "y")
    commit_in_series(client, series, "z")
    (await cluster.take_commits(3))[0].answer(RESEND)
    (await cluster.take_commits(1))[0].answer(EXPIRED)
    await assert_error(future, ErrorCode.EXPIRED, False)
    cluster.gateway.transport.abort()
    (copy,) = await cluster.take_commits(1)
    assert describe_commits([copy]) == [("y", 2, 1)]
    copy.answer(ABORTED, encode_error(ErrorCode.ABORTED))
    assert describe_commits(await cluster.take_commits(1)) == [("y", 4, 0)]


async def test_reports_a_final_error_for_the_retry_of_a_stopped_series(cluster, create_client):
    client = await create_client(submission_buffer_bytes=500)
    cluster.on_commit = lambda commit: commit.answer_offset()
    series = TransactionSeries("a")
    first = commit_in_series(client, series, "x")
    keyed = series.create_transaction(idempotency_key="k").append("b", "y")
    await assert_error(client.commit(keyed), ErrorCode.OVERLOADED, False)
    await first
    await assert_error(client.commit(keyed), ErrorCode.ABORTED, False)
    await assert_error(client.commit(keyed), ErrorCode.INVALID_REQUEST, False)
