"""The positions of records, and the histories with which follows open."""

import random

import pytest

from fake_gateway import wait_until
from tandemlog import Position, TandemError
from tandemlog._history import History, parse_history


async def reopen_follow(cluster, stream):
    cluster.gateway.follows.clear()
    cluster.gateway.transport.close()
    await wait_until(lambda: any(gateway.follows for gateway in cluster.gateways))
    return cluster.gateway.find_follow(stream)


async def test_a_stored_history_goes_to_the_gateway(cluster, client):
    cluster.append_records("a", 2)
    with client.follow("a") as follow:
        assert follow.history is follow.next_position is None
        record = await anext(follow)
        position = Position.offset(follow.next_offset, follow.history)
        assert position == record.next_position == follow.next_position

    with client.follow_many("a", Position.parse(str(position))) as resumed:
        assert (await anext(resumed)).offset == 1
        assert parse_history(resumed.get_history("a")) == cluster.get_history(2)
        assert cluster.gateway.find_follow("a").history == cluster.get_history(1)
    with pytest.raises(TandemError, match="only a follow checks"):
        client.read("a", position)
    with pytest.raises(ValueError, match="history"):
        Position.offset(1, "")


async def test_positions_count_the_records_of_one_timestamp(cluster, client):
    cluster.records_per_timestamp = 3
    cluster.append_records("a", 8)
    histories = [record.next_position.history async for record in client.read("a", 2)]
    assert histories == [cluster.get_history(offset) for offset in range(3, 9)]


async def test_read_opens_its_follows_in_the_history_of_its_snapshot(cluster, client):
    for stream in "ab":
        cluster.append_records(stream, 2)
    records = client.read(["a", "b"])
    await anext(records)
    await wait_until(lambda: cluster.gateway.find_follow("b"))
    assert cluster.gateway.find_follow("b").history == History(77, cluster.branch, end_offset=2)


@pytest.mark.parametrize(("start", "taken_count"), [(0, 1), (0, 2), (2, 0)])
async def test_reopened_follow_names_its_last_record(cluster, client, start, taken_count):
    cluster.append_records("a", 2)
    with client.follow("a", start) as follow:
        await follow.wait_opened()
        for _ in range(taken_count):
            await anext(follow)
        await client.stat("a")  # The response arrives after both records.
        assert (await reopen_follow(cluster, "a")).history == cluster.get_history(2)


@pytest.mark.parametrize("text", ["17", "earliest", "tail", "last:5", "cursor:a:b@c"])
def test_position_parses_its_own_text(text):
    assert str(Position.parse(text)) == text


def test_mutated_history_is_refused_or_valid():
    generator = random.Random(1)
    valid = History(77, bytes(4), 5, 1000, 2).encode().hex()
    accepted_count = 0
    for _ in range(20_000):
        start, end = sorted(generator.choices(range(len(valid) + 1), k=2))
        inserted = "".join(generator.choices("0178fF", k=generator.randrange(25)))
        try:
            history = parse_history(valid[:start] + inserted + valid[end:])
        except ValueError:
            continue
        accepted_count += 1
        assert parse_history(history.encode().hex()) == history
    assert 0 < accepted_count < 20_000
