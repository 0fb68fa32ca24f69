"""Connects, moves to another gateway, and refusals of a connection."""

import socket

import pytest
from remote_client import RemoteClient, Transaction

from assertions import assert_error
from fake_gateway import encode_addresses, encode_error, wait_until
from tandemlog import ErrorCode, TandemError
from tandemlog import _wire as wire
from tandemlog._commits import REFUSED


def get_address(gateway):
    return "{}:{}".format(*gateway.transport.get_extra_info("sockname"))


@pytest.mark.parametrize("fault", ["death", "goaway", "cut_off", "malformed"])
async def test_moves_to_another_gateway_and_resends(cluster, create_client, fault):
    await cluster.add_node()
    client = await create_client()
    future = client.commit(Transaction().append("a", "x"))
    (commit,) = await cluster.take_commits(1)
    address = get_address(commit.gateway)
    match fault:
        case "death":
            commit.gateway.transport.abort()
        case "goaway":
            commit.gateway.send_frame(wire.GOAWAY, b"\x00" + encode_addresses(cluster.addresses))
        case "cut_off":
            commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))
        case "malformed":
            commit.answer(0, b"\x01")
    (copy,) = await cluster.take_commits(1)
    assert copy.sequence == (2 if fault == "cut_off" else 1)
    assert get_address(copy.gateway) != address
    copy.answer_offset(3)
    assert (await future).offsets == [3]
    await wait_until(lambda: len(cluster.gateways) == 1)


async def test_leaves_a_silent_gateway(cluster, create_client):
    def answer_commit(commit):
        commit.gateway.is_silent |= not sequences
        sequences.append(commit.sequence)
        commit.answer_offset(3)

    sequences = []
    cluster.on_commit = answer_commit
    await cluster.add_node()
    client = await create_client(silence_timeout=0.5)
    assert (await client.commit(Transaction().append("a", "x"))).offsets == [3]
    assert set(sequences[1:]) == {sequences[0]}


@pytest.mark.parametrize("field", ["cluster_id", "incarnation_id"])
async def test_sends_nothing_to_a_node_of_another_cluster(cluster, client, field):
    original_id = getattr(cluster, field)
    future = client.commit(Transaction().append("a", "x"))
    await cluster.take_commits(1)
    setattr(cluster, field, 78)
    cluster.gateway.transport.abort()
    await wait_until(lambda: cluster.hello_count >= 3)
    assert cluster.commits.empty()
    setattr(cluster, field, original_id)
    cluster.on_commit = lambda commit: commit.answer_offset(3)
    assert (await future).offsets == [3]


async def test_names_the_address_when_no_server_is_reachable(driver):
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unlistening.getsockname()[1]}"
        client = RemoteClient(driver)
        with pytest.raises(TandemError, match=address) as raised:
            await client.connect([address], timeout=0.001)
        await client.abort()
    assert raised.value.is_retryable


async def test_refuses_a_wrong_credential(cluster, create_client):
    cluster.credential = "right"
    await assert_error(create_client(credential="wrong"), ErrorCode.UNAUTHENTICATED)
    await create_client(credential="right")


async def test_ends_follows_and_commits_when_its_token_is_revoked(cluster, client):
    records = client.follow("a").take_records(1)
    future = client.commit(Transaction().append("a", "x"))
    await cluster.take_commits(1)
    error = encode_error(ErrorCode.UNAUTHENTICATED, condition="revoked")
    cluster.gateway.send_frame(wire.CONNECTION_ERROR, error)
    await assert_error(records, ErrorCode.UNAUTHENTICATED)
    await assert_error(future, ErrorCode.UNAUTHENTICATED, False)


@pytest.mark.parametrize("is_delete", [False, True])
async def test_writes_carry_the_timestamp_that_preceded_an_answer(cluster, client, is_delete):
    cluster.gateway.send_frame(wire.TIMESTAMP, wire.INT64.pack(9000))
    await client.stat("a")
    call = client.delete("a") if is_delete else client.trim("a", 1)
    gateway, request_id = await cluster.requests.get()
    assert cluster.last_request_body.endswith(wire.INT64.pack(9000))
    refusal = encode_error(ErrorCode.PERMISSION_DENIED)
    gateway.send_frame(wire.RESPONSE, wire.encode_varints(request_id, 1) + refusal)
    await assert_error(call, ErrorCode.PERMISSION_DENIED)


async def test_keeps_members_that_its_gateway_does_not_reach(cluster, client):
    await cluster.add_node()
    first, second = cluster.addresses
    for members, is_complete in [([first, second], b"\x01"), ([first], b"\x00")]:
        body = encode_addresses([first]) + encode_addresses(members) + is_complete
        cluster.gateway.send_frame(wire.ADDRESSES, body)
    cluster.gateway.send_frame(wire.GOAWAY, b"\x00" + encode_addresses([first]))
    await wait_until(lambda: list(map(get_address, cluster.gateways)) == [second])


async def test_leaves_a_gateway_that_goes_on_refusing_its_follow(cluster, create_client):
    await cluster.add_node()
    client = await create_client()
    await client.stat("a")
    cluster.gateway.is_refusing_follows = True
    cluster.append_records("a", 1)
    assert await client.follow("a").take_offsets(1) == [0]
