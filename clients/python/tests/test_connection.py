"""The scenarios of the Java client's ClientConnectionTest."""

import asyncio
import socket
import ssl
import time
from unittest import mock

import pytest

from assertions import assert_error
from fake_gateway import FakeCluster, FakeGateway, encode_addresses, encode_error, wait_until
from tandemlog import Client, ErrorCode, Settings, Transaction, connect
from tandemlog import _wire as wire
from tandemlog._commits import REFUSED
from tandemlog._refusals import FollowRefusals
from tandemlog._silence import SilenceDetector


async def test_spreads_clients_that_know_one_address(cluster):
    await cluster.add_node()
    gateway_addresses = set()
    for _ in range(40):
        async with connect(cluster.addresses[0]) as client:
            gateway_addresses.add(client.gateway_address)
    assert gateway_addresses == set(cluster.addresses)


@pytest.mark.parametrize("fault", ["death", "goaway", "move", "cut_off", "silence", "malformed"])
async def test_moves_to_another_gateway_and_resends(cluster, create_client, fault):
    await cluster.add_node()
    client = await create_client(silence_timeout=0.5 if fault == "silence" else 60)
    address = client.gateway_address
    future = client.commit(Transaction().append("a", "x"))
    (commit,) = await cluster.take_commits(1)
    match fault:
        case "death":
            commit.gateway.transport.abort()
        case "goaway":
            commit.gateway.send_frame(wire.GOAWAY, b"\x00" + encode_addresses(cluster.addresses))
        case "move":
            other_address = next(each for each in cluster.addresses if each != address)
            commit.gateway.send_frame(wire.MOVE, wire.encode_string(other_address))
        case "cut_off":
            commit.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))
        case "silence":
            commit.gateway.is_silent = True
        case "malformed":
            commit.answer(0, b"\x01")
    (copy,) = await cluster.take_commits(1)
    assert copy.sequence == (2 if fault == "cut_off" else 1)
    copy.answer_offset(3)
    assert (await future).offsets == [3]
    assert client.gateway_address != address
    await wait_until(lambda: len(cluster.gateways) == 1)


async def test_does_not_count_its_own_pauses_as_silence(create_client):
    client = await create_client(silence_timeout=0.3)
    time.sleep(0.7)
    await asyncio.sleep(0.1)
    assert client.statistics.reconnects == 0


@pytest.mark.parametrize("field", ["cluster_id", "incarnation_id"])
async def test_refuses_a_node_of_another_cluster(cluster, create_client, field):
    client = await create_client(connect_timeout=1)
    setattr(cluster, field, 78)
    cluster.gateway.transport.abort()
    await wait_until(lambda: client.gateway_address is None)
    await assert_error(client.wait_connected(), ErrorCode.WRONG_CLUSTER)


async def test_waits_for_an_uninitialized_node(cluster):
    cluster.cluster_id = 0
    client = Client(cluster.addresses, connect_timeout=1)
    await assert_error(client.wait_connected(), ErrorCode.NOT_INITIALIZED)
    cluster.cluster_id = 5
    assert (await client.stat("a")).next_offset == 0
    await client.close()


async def test_names_the_address_when_no_server_is_reachable():
    with socket.socket() as unlistening:
        unlistening.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unlistening.getsockname()[1]}"
        client = Client(address, connect_timeout=0.1)
        error = await assert_error(client.wait_connected(), ErrorCode.UNAVAILABLE)
        await client.close()
    assert address in error.message


async def test_closes_with_a_wrong_credential(cluster, create_client):
    cluster.credential = "right"
    await assert_error(create_client(credential="wrong"), ErrorCode.UNAUTHENTICATED)
    assert "right" not in repr((await create_client(credential="right")).settings)


async def test_waits_for_a_server_that_is_down_while_another_refuses(cluster):
    cluster.credential = "other"
    late_cluster = FakeCluster()
    with socket.socket() as late_socket:
        late_socket.bind(("127.0.0.1", 0))
        late_address = f"127.0.0.1:{late_socket.getsockname()[1]}"
        # Each client tries the two servers in a random order.
        clients = [Client([*cluster.addresses, late_address], connect_timeout=1) for _ in range(20)]
        waits = [assert_error(each.wait_connected(), ErrorCode.UNAUTHENTICATED) for each in clients]
        await asyncio.gather(*waits)
        loop = asyncio.get_running_loop()
        server = await loop.create_server(lambda: FakeGateway(late_cluster), sock=late_socket)
        await wait_until(lambda: all(each.gateway_address == late_address for each in clients))
        await asyncio.gather(*(each.close() for each in clients))
        server.close()


async def test_closes_when_its_token_is_revoked(cluster, client):
    follow = client.follow("a")
    error = encode_error(ErrorCode.UNAUTHENTICATED, condition="revoked")
    cluster.gateway.send_frame(wire.CONNECTION_ERROR, error)
    await assert_error(anext(follow), ErrorCode.UNAUTHENTICATED)


async def test_reports_an_unanswered_trim_as_unknown(create_client):
    client = await create_client(request_timeout=0.2)
    await assert_error(client.trim("a", 1), ErrorCode.TIMEOUT, False)
    await assert_error(client.explain("a"), ErrorCode.TIMEOUT)


def test_sends_a_plaintext_credential_only_to_loopback():
    Settings(credential="token").check_host("127.0.0.1")
    Settings(credential="token", allow_plaintext_credential=True).check_host("node.invalid")
    with pytest.raises(ValueError, match="unencrypted"):
        Settings(credential="token").check_host("node.invalid")


@pytest.mark.parametrize("servers", ["", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:70000", []])
async def test_rejects_invalid_servers(servers):
    with pytest.raises(ValueError, match="HOST:PORT"):
        Client(servers)


async def test_gets_past_a_silent_address_of_a_name(cluster, monkeypatch):
    async def resolve_name(host, port, **_):
        hosts = ["127.0.0.2", "127.0.0.1"]
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (each, port)) for each in hosts]

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
    # The tick limit stays short, so that 40 attempts end in time.
    monkeypatch.setattr(SilenceDetector, "get_tick_limit", lambda *_: 10)
    port = int(cluster.addresses[0].rpartition(":")[2])
    with socket.create_server(("127.0.0.2", port)):
        options = {"pin_gateway": True, "silence_timeout": 0.2, "connect_timeout": 15}
        async with connect(f"nodes.test:{port}", **options):
            pass


async def test_a_server_without_tls_is_a_refusal():
    def answer_in_plaintext(_reader, writer):
        writer.write(wire.FRAME_HEADER.pack(9, wire.PONG) + bytes(8))
        writers.append(writer)

    writers = []
    server = await asyncio.start_server(answer_in_plaintext, "127.0.0.1", 0)
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    client = Client(address, tls=ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    await assert_error(client.wait_connected(), ErrorCode.UNAUTHENTICATED)
    await client.close()
    for each in [server, *writers]:
        each.close()


async def test_leaves_a_gateway_that_goes_on_refusing_its_follow(cluster, create_client):
    await cluster.add_node()
    client = await create_client()
    full_gateway = cluster.gateway
    follow = client.follow("a")
    await follow.wait_opened()
    full_gateway.is_refusing_follows = True
    full_gateway.end_follow(full_gateway.find_follow("a"), ErrorCode.OVERLOADED)
    await wait_until(lambda: client.statistics.reconnects, timeout=10)
    cluster.append_records("a", 1)
    assert (await anext(follow)).offset == 0


async def test_stays_on_a_refusing_gateway_until_a_bulk_open_has_ended(cluster, create_client):
    await cluster.add_node()
    client = await create_client()
    full_gateway = cluster.gateway
    full_gateway.is_refusing_follows = True
    with (
        mock.patch("tandemlog._follows._OPENS_PER_ITERATION", 1),
        mock.patch("tandemlog._refusals._MOVE_DELAY_SECONDS", 0),
        mock.patch.object(full_gateway, "end_follow", wraps=full_gateway.end_follow) as refusal,
    ):
        for index in range(1000):
            client.follow(f"stream-{index}")
        await wait_until(lambda: client.statistics.reconnects, timeout=10)
    assert refusal.call_count > 900


async def test_leaves_a_refusing_gateway_while_an_open_waits_for_the_socket(cluster, create_client):
    await cluster.add_node()
    client = await create_client()
    cluster.gateway.is_refusing_follows = True

    def is_writable():
        return len(client._core.follows._open_queue) > 1

    with (
        mock.patch("tandemlog._refusals._MOVE_DELAY_SECONDS", 0),
        mock.patch.object(client._core.gateway, "is_writable", is_writable),
    ):
        client.follow_many(["a", "b"])
        await wait_until(lambda: client.statistics.reconnects, timeout=10)


def test_moves_rarely_while_every_gateway_refuses():
    refusals = FollowRefusals(lambda: 3)
    move_count = sum(refusals.record_refusal(step / 10, "a", 100, 0, True) for step in range(6000))
    assert 3 * 6 <= move_count <= 3 * 8


def test_stays_while_only_a_few_new_follows_are_refused():
    refusals = FollowRefusals(lambda: 3)
    assert not any(refusals.record_refusal(step / 10, "a", 10, 100, False) for step in range(600))


def test_ends_a_search_on_the_node_with_most_open_follows():
    refusals = FollowRefusals(lambda: 3)
    open_counts = {"a": 10, "b": 90, "c": 20}
    addresses = ["a"]
    for step in range(35):
        address = addresses[-1]
        if refusals.record_refusal(step / 10, address, 100, open_counts[address], True):
            addresses.append(refusals.target_address or "abc"[len(addresses)])
    assert addresses == ["a", "b", "c", "b"]


async def test_a_lookup_may_take_longer_than_any_attempt(cluster, monkeypatch):
    async def resolve_name(_host, _port, **_options):
        # The attempt that has started this lookup times out first.
        attempt = client._core.gateway._attempt
        await wait_until(lambda: client._core.gateway._attempt is not attempt)
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 0))]

    monkeypatch.setattr(asyncio.get_running_loop(), "getaddrinfo", resolve_name)
    address = "nodes.test:" + cluster.addresses[0].rpartition(":")[2]
    client = Client(address, pin_gateway=True, silence_timeout=0.2, connect_timeout=15)
    await client.wait_connected()
    await client.close()


@pytest.mark.parametrize("has_other_address", [False, True])
async def test_leaves_a_cut_off_node_once_it_has_refused_every_commit(
    cluster, create_client, has_other_address
):
    if has_other_address:
        await cluster.add_node()
    client = await create_client(pin_gateway=True)
    cut_off_gateway = cluster.gateway
    client._core.gateway._attempt.start_time -= 120
    futures = [client.commit(Transaction().append(stream, "x")) for stream in "ab"]
    first, second = await cluster.take_commits(2)
    first.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))
    await wait_until(lambda: client.statistics.refusals == 1)
    assert client.statistics.reconnects == 0
    second.answer(REFUSED, encode_error(ErrorCode.UNAVAILABLE, -1))
    for commit in await cluster.take_commits(2):
        assert commit.gateway is not cut_off_gateway
        commit.answer_offset()
    await asyncio.gather(*futures)


async def test_timed_out_command_reports_its_refusal_after_a_disconnect(cluster, create_client):
    client = await create_client()
    result = asyncio.ensure_future(client.run_admin_command("status"))
    gateway, request_id = await cluster.requests.get()
    refusal = wire.encode_varints(request_id, 1) + encode_error(ErrorCode.UNAVAILABLE)
    gateway.send_frame(wire.RESPONSE, refusal)
    await cluster.requests.get()
    cluster.close()
    await wait_until(lambda: client.gateway_address is None)
    (request,) = client._core.requests._unfinished
    client._core.requests._on_timeout(request)
    await asyncio.wait([result])
    assert str(result.exception()).endswith(request.last_error.message)
