"""The scenarios of the Java client's OutageContainmentTest."""

from assertions import assert_error
from fake_gateway import encode_error
from tandemlog import ErrorCode, _retries
from tandemlog import _wire as wire
from tandemlog._commits import REFUSED
from test_commits import assert_nothing_sent, create_transaction

PARTITION = 7
OUTAGE = encode_error(ErrorCode.UNAVAILABLE, PARTITION, "outage")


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
