"""The order, retries and outcomes of commits."""

import asyncio

from remote_client import Transaction

from assertions import assert_error
from fake_gateway import encode_error, wait_until
from tandemlog import ErrorCode
from tandemlog import _wire as wire
from tandemlog._commits import ABORTED, DUPLICATE, EXPIRED, KEY_MISMATCH, REFUSED, RESEND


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


async def test_chains_only_the_ordered_transactions_of_one_sender(cluster, client):
    commit_texts(client, "xy")
    client.commit(create_transaction("z", ordered=False))
    client.commit(create_transaction("w", "b"))
    commits = await cluster.take_commits(4)
    assert describe_commits(commits) == [("x", 1, 0), ("y", 2, 1), ("z", 3, 0), ("w", 4, 0)]


async def test_adopts_another_client_id_while_no_commit_is_unanswered(cluster, client):
    cluster.client_id_salt = b"salt"
    cluster.gateway.transport.abort()
    await client.stat("a")
    commit_texts(client, "x")
    await cluster.take_commits(1)
    cluster.gateway.transport.abort()
    assert describe_commits(await cluster.take_commits(1)) == [("x", 1, 0)]


async def test_renumbers_an_aborted_chain_in_order_with_a_doubling_window(cluster, client):
    commit_texts(client, "xyz")
    for commit in await cluster.take_commits(3):
        commit.answer(ABORTED, encode_error(ErrorCode.ABORTED))
    (first,) = await cluster.take_commits(1)
    assert describe_commits([first]) == [("x", 4, 0)]
    await assert_nothing_sent(cluster, client)
    first.answer_offset()
    assert describe_commits(await cluster.take_commits(2)) == [("y", 5, 0), ("z", 6, 5)]


async def test_keeps_order_around_a_duplicate_in_the_middle_of_a_chain(cluster, client):
    futures = commit_texts(client, "xyz")
    first, second, third = await cluster.take_commits(3)
    second.answer_offset(3, DUPLICATE)
    third.answer(RESEND)
    assert await futures[1] == (1003, [3], True)
    assert describe_commits(await cluster.take_commits(1)) == [("z", 3, first.sequence)]


async def test_keeps_a_timed_out_id_in_its_chain_and_retries_it_once(cluster, client):
    transaction = create_transaction("x")
    await assert_error(client.commit(transaction, timeout=0.3), ErrorCode.TIMEOUT, False)
    retry = client.commit(transaction)
    commit_texts(client, "y")
    first, second = await cluster.take_commits(2)
    assert (second.text, second.previous, second.watermark) == ("y", 1, 1)
    distance = wire.encode_varint(second.submit_micros - first.submit_micros)
    assert second.trailer == wire.encode_tagged_field(wire.PREVIOUS_SUBMIT_TAG, distance)
    first.answer_offset(5)
    assert (await retry).offsets == (await client.commit(transaction)).offsets == [5]
    await assert_nothing_sent(cluster, client)


async def test_retires_a_refused_sequence_only_after_its_successor_is_resolved(cluster, client):
    commit_texts(client, "xy")
    first, second = await cluster.take_commits(2)
    first.answer(REFUSED, encode_error(ErrorCode.OVERLOADED))
    second.answer(RESEND)
    (copy,) = await cluster.take_commits(1)
    assert describe_commits([copy]) == [("y", 2, 1)]
    copy.answer(ABORTED, encode_error(ErrorCode.ABORTED))
    assert describe_commits(await cluster.take_commits(1)) == [("x", 3, 0)]


async def test_pipelines_a_condition_on_the_sender_past_a_final_failure(cluster, client):
    commit_texts(client, "x")
    future = client.commit(Transaction().append("a", "y", expected_offset=1))
    commit_texts(client, "z")
    commits = await cluster.take_commits(3)
    assert describe_commits(commits) == [("x", 1, 0), ("y", 2, 1), ("z", 3, 2)]
    commits[1].answer(ABORTED, encode_error(ErrorCode.CONDITION_FAILED, 9))
    assert (await assert_error(future, ErrorCode.CONDITION_FAILED)).actual_value == 9
    commit_texts(client, "w")
    assert describe_commits(await cluster.take_commits(1)) == [("w", 4, 3)]


async def test_separates_a_condition_on_another_stream_from_its_changes(cluster, client):
    client.commit(create_transaction("w", "b", sender="a"))
    client.commit(Transaction(sender="a").append("b", "x", expected_offset=1))
    commit_texts(client, "y")
    client.commit(create_transaction("z", "b", sender="a"))
    for expected in [("w", 1, 0)], [("x", 2, 0), ("y", 3, 2)], [("z", 4, 3)]:
        commits = await cluster.take_commits(len(expected))
        assert describe_commits(commits) == expected
        await assert_nothing_sent(cluster, client)
        commits[0].answer_offset()


async def test_holds_a_cursor_behind_a_removal_on_another_stream(cluster, client):
    removal = client.commit(create_transaction("x").remove_cursor("b", "old"))
    change = client.commit(create_transaction("y").set_cursor("b", "new", 1))
    for future in (removal, change):
        (commit,) = await cluster.take_commits(1)
        await assert_nothing_sent(cluster, client)
        commit.answer(ABORTED, encode_error(ErrorCode.STREAM_DELETED))
        await assert_error(future, ErrorCode.STREAM_DELETED)


async def test_renumbers_only_a_sequence_whose_only_transmission_expired(cluster, client):
    transaction = create_transaction("x")
    future = client.commit(transaction)
    for sequence, status in [(1, EXPIRED), (2, RESEND), (2, EXPIRED)]:
        (commit,) = await cluster.take_commits(1)
        assert commit.sequence == sequence
        commit.answer(status)
    await assert_error(future, ErrorCode.EXPIRED, False)
    await assert_error(client.commit(transaction), ErrorCode.EXPIRED, False)
    await assert_nothing_sent(cluster, client)


async def test_reports_finished_sequences_around_a_stuck_one(cluster, client):
    for stream in "abc":
        client.commit(create_transaction("x", stream))
    first, second, third = await cluster.take_commits(3)
    first.answer_offset()
    third.answer_offset()
    await wait_until(lambda: (4, [2]) in cluster.finished_reports)
    second.answer_offset()
    await wait_until(lambda: cluster.finished_reports[-1] == (4, []))


async def test_stays_within_the_commit_window_and_the_submission_buffer(cluster, create_client):
    cluster.commit_window_bytes = 1000
    client = await create_client(submission_buffer_bytes=1500)
    commit_texts(client, "xyz")
    await assert_error(client.commit(create_transaction("w")), ErrorCode.OVERLOADED)
    writable = client.wait_writable()
    first, _ = await cluster.take_commits(2)
    await assert_nothing_sent(cluster, client)
    assert not writable.done()
    first.answer_offset()
    await writable
    assert describe_commits(await cluster.take_commits(1)) == [("z", 3, 2)]


async def test_shares_a_full_window_between_the_oldest_and_the_other_senders(
    cluster, create_client
):
    cluster.commit_window_bytes = 1
    client = await create_client()
    commit_texts(client, "b" * 50)
    for index in range(50):
        client.commit(create_transaction("q", f"quiet{index}"))
    await client.stat("a")
    texts = ""
    for _ in range(40):
        commits = await cluster.take_commits(1)
        texts += describe_commits(commits)[0][0]
        commits[0].answer_offset()

    assert 19 <= texts.count("b") <= 21


async def test_retransmits_beyond_the_commit_window(cluster, client):
    commit_texts(client, "xy")
    first, _ = await cluster.take_commits(2)
    cluster.gateway.send_frame(wire.COMMIT_WINDOW, wire.encode_varint(1))
    first.answer(RESEND)
    assert describe_commits(await cluster.take_commits(1)) == [("x", 1, 0)]


async def test_retries_through_another_client_only_with_a_key(cluster, create_client):
    first_client, second_client = await create_client(), await create_client()
    unkeyed, keyed = create_transaction("x"), create_transaction("y", idempotency_key="k")
    first_client.commit(unkeyed)
    first_client.commit(keyed)
    await assert_error(second_client.commit(unkeyed), ErrorCode.INVALID_REQUEST, False)
    second_client.commit(keyed)
    assert sorted(commit.text for commit in await cluster.take_commits(3)) == ["x", "y", "y"]


async def test_resolves_an_expired_transaction_through_its_key(cluster, client):
    transaction = create_transaction("x", idempotency_key="k")
    future = client.commit(transaction)
    for status in (RESEND, EXPIRED):
        (commit,) = await cluster.take_commits(1)
        commit.answer(status)
    await assert_error(future, ErrorCode.EXPIRED, False)
    cluster.on_commit = lambda commit: commit.answer_offset(4, DUPLICATE)
    assert (await client.commit(transaction)).offsets == [4]


async def test_reports_unknown_for_a_denied_transaction_whose_key_was_not_checked(cluster, client):
    denial = encode_error(ErrorCode.PERMISSION_DENIED)
    cluster.on_commit = lambda commit: commit.answer(REFUSED, denial)
    keyed = create_transaction("x", idempotency_key="k")
    await assert_error(client.commit(keyed), ErrorCode.PERMISSION_DENIED, False)
    await assert_error(client.commit(create_transaction("y")), ErrorCode.PERMISSION_DENIED)
    cluster.on_commit = lambda commit: commit.answer_offset(4, DUPLICATE)
    assert (await client.commit(keyed)).offsets == [4]


async def test_finishes_a_retransmission_that_is_denied(cluster, client):
    future = client.commit(create_transaction("x"))
    (await cluster.take_commits(1))[0].answer(RESEND)
    (await cluster.take_commits(1))[0].answer(REFUSED, encode_error(ErrorCode.PERMISSION_DENIED))
    await assert_error(future, ErrorCode.PERMISSION_DENIED, False)
    commit_texts(client, "y")
    assert describe_commits(await cluster.take_commits(1)) == [("y", 2, 0)]


async def test_resends_the_same_ids_in_order_after_a_reconnect(cluster, client):
    futures = commit_texts(client, "xyz")
    originals = await cluster.take_commits(3)
    originals[0].answer_offset(7)
    await futures[0]
    cluster.gateway.transport.abort()
    copies = await cluster.take_commits(2)
    assert describe_commits(copies) == [("y", 2, 0), ("z", 3, 2)]
    assert [copy.submit_micros for copy in copies] == [one.submit_micros for one in originals[1:]]
    assert (copies[1].watermark, copies[1].seen_timestamp) == (2, 1007)


async def test_closes_instead_of_resending_under_another_client_id(cluster, client):
    transaction = create_transaction("x")
    future = client.commit(transaction)
    await cluster.take_commits(1)
    cluster.on_commit = lambda commit: commit.answer_offset()
    cluster.client_id_salt = b"salt"
    cluster.gateway.transport.abort()
    await assert_error(future, ErrorCode.UNAUTHENTICATED, False)
    await assert_error(client.commit(transaction), ErrorCode.UNAUTHENTICATED, False)
    await assert_error(client.commit(create_transaction("y")), ErrorCode.UNAUTHENTICATED)


async def test_reports_a_mismatched_key_as_final(cluster, client):
    cluster.on_commit = lambda commit: commit.answer_offset(4, KEY_MISMATCH)
    future = client.commit(create_transaction("x", idempotency_key="k"))
    await assert_error(future, ErrorCode.KEY_MISMATCH)


async def test_probes_a_dead_partition_without_a_delay_to_others(cluster, client):
    def answer_commit(commit):
        if commit.sender in dead_streams:
            refused_streams.add(commit.sender)
            commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, 3))
        else:
            commit.answer_offset()

    dead_streams, refused_streams = {f"dead-{index}" for index in range(500)}, set()
    cluster.on_commit = answer_commit
    futures = [client.commit(create_transaction("x", stream)) for stream in dead_streams]
    await wait_until(lambda: refused_streams == dead_streams)
    await client.commit(create_transaction("x", "healthy"))
    dead_streams.clear()
    await asyncio.gather(*futures)


async def test_close_finishes_the_commits(cluster, client):
    cluster.on_commit = lambda commit: commit.answer_offset(7)
    futures = commit_texts(client, "x" * 100)
    await client.close()
    assert [result.offsets for result in await asyncio.gather(*futures)] == [[7]] * 100
    await assert_error(client.commit(create_transaction("y")), ErrorCode.CLIENT_CLOSED)


async def test_close_waits_until_the_last_timeout(cluster, client):
    future = client.commit(create_transaction("x", idempotency_key="key"), timeout=0.05)
    await client.close()
    await assert_error(future, ErrorCode.TIMEOUT, False)
