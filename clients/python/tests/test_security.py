"""TLS and tokens against a real node."""

import asyncio
import secrets
import socket
import ssl

import pytest

from assertions import assert_error
from fake_gateway import wait_until
from local_cluster import LocalCluster, run_tandem
from tandemlog import Client, ErrorCode, Transaction, connect


class SecureCluster(LocalCluster):
    def __init__(self, directory):
        self.secret_file = directory / "secret"
        self.secret_file.touch(0o600)
        self.secret_file.write_text(secrets.token_hex(32))
        self.ca_file = directory / "cluster/tls/ca.pem"
        options = ["--partitions", 2, "--tls", "--secret-file", self.secret_file]
        super().__init__(directory / "cluster", 1, options)

    async def run_token_command(self, *arguments):
        options = ["--servers", self.addresses[0], "--secret-file", self.secret_file]
        options += ["--tls-ca", self.ca_file]
        return (await asyncio.to_thread(run_tandem, "token", *arguments, *options)).strip()


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with SecureCluster(tmp_path_factory.mktemp("secure")) as nodes:
        yield nodes


async def open_and_close(nodes, **settings):
    async with connect(nodes.addresses, **settings):
        pass


async def test_a_host_name_may_end_in_a_dot(nodes, monkeypatch):
    resolve = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *rest, **options: resolve("127.0.0.1", *rest, **options)
    )
    port = nodes.addresses[0].rpartition(":")[2]
    settings = {"tls": nodes.ca_file, "credential": nodes.secret_file.read_text()}
    async with connect(f"localhost.:{port}", pin_gateway=True, **settings) as client:
        assert (await client.stat("unused")).next_offset == 0


async def test_commits_a_large_record_with_the_secret_and_an_ssl_context(nodes):
    context = ssl.create_default_context(cafile=nodes.ca_file)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    secret = nodes.secret_file.read_text()
    data = secrets.token_bytes(4 << 20)
    async with connect(nodes.addresses, tls=context, credential=secret) as client:
        await client.commit(Transaction().append("a", data))
        assert (await anext(client.follow("a"))).data == data


async def test_a_token_is_limited_to_its_scope_until_it_is_revoked(nodes):
    token = await nodes.run_token_command("create", "a", "--allow", "append,read,sender:team/")
    async with connect(nodes.addresses, tls=nodes.ca_file, credential=f"{token}\n") as client:
        denied = ErrorCode.PERMISSION_DENIED
        await assert_error(client.commit(Transaction().append("other/1", "x")), denied)
        await assert_error(anext(client.follow("other/1")), denied)
        await assert_error(client.delete("team/1"), denied)
        await client.commit(Transaction().append("team/1", "x"))
        follow = client.follow("team/1")
        assert (await anext(follow)).text == "x"
        await nodes.run_token_command("revoke", "a")
        await assert_error(anext(follow), ErrorCode.UNAUTHENTICATED)
    attempt = open_and_close(nodes, tls=nodes.ca_file, credential=token)
    await assert_error(attempt, ErrorCode.UNAUTHENTICATED)


@pytest.mark.parametrize("mistake", ["no_credential", "wrong_credential", "no_tls", "untrusted"])
async def test_fails_to_connect_with_wrong_settings(nodes, mistake):
    settings = {"tls": nodes.ca_file, "credential": nodes.secret_file.read_text()}
    settings |= {
        "no_credential": {"credential": ""},
        "wrong_credential": {"credential": "wrong"},
        "no_tls": {"tls": None},
        "untrusted": {"tls": ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)},
    }[mistake]
    await assert_error(open_and_close(nodes, **settings), ErrorCode.UNAUTHENTICATED)


async def test_reads_the_ca_file_for_each_connection(nodes, tmp_path):
    await asyncio.to_thread(run_tandem, "tls", "create", "--dir", tmp_path, "127.0.0.1")
    ca_file = tmp_path / "ca.pem"
    client = Client(nodes.addresses, tls=ca_file, credential=nodes.secret_file.read_text())
    ca_file.write_text(nodes.ca_file.read_text())
    await client.wait_connected()
    ca_file.unlink()
    client._core.gateway._fail_attempt(ErrorCode.UNAVAILABLE, "the test requests a reconnect")
    await client.wait_connected()
    await client.close()


async def test_a_read_opens_no_more_follows_than_its_token_permits(nodes):
    options = ["--allow", "append,read,sender:few/", "--max-follows", "3"]
    token = await nodes.run_token_command("create", "few", *options)
    streams = [f"few/{index}" for index in range(100)]
    async with connect(nodes.addresses, tls=nodes.ca_file, credential=token) as client:
        transactions = [Transaction().append(name, "a").append(name, "b") for name in streams]
        await asyncio.gather(*map(client.commit, transactions))
        records = [(record.stream, record.text) async for record in client.read(streams)]
        assert records == [(name, text) for name in streams for text in "ab"]
        await client.follow_many(streams[:3]).wait_opened()
        await assert_error(anext(client.read(streams)), ErrorCode.LIMIT_EXCEEDED)


async def test_a_read_leaves_room_for_another_read_of_its_token(nodes):
    options = ["--allow", "append,read,sender:two/", "--max-follows", "10"]
    token = await nodes.run_token_command("create", "two", *options)
    streams = [f"two/{index}" for index in range(100)]
    async with connect(nodes.addresses, tls=nodes.ca_file, credential=token) as client:
        transactions = [Transaction().append(name, "a").append(name, "b") for name in streams]
        await asyncio.gather(*map(client.commit, transactions))
        wide_read = client.read(streams)
        await anext(wide_read)
        assert [record.text async for record in client.read(streams[0])] == ["a", "b"]
        assert len([record async for record in wide_read]) == 199


async def test_a_read_continues_a_stream_whose_prefetch_is_refused_after_a_reconnect(nodes):
    options = ["--allow", "append,read,sender:moved/", "--max-follows", "10"]
    token = await nodes.run_token_command("create", "moved", *options)
    streams = [f"moved/{index}" for index in range(7)]
    settings = {"tls": nodes.ca_file, "credential": token, "pin_gateway": True}
    async with (
        connect(nodes.addresses, **settings) as client,
        connect(client.gateway_address, **settings) as other_client,
    ):
        transaction = Transaction()
        for name in streams[:2] * 200:
            transaction.append(name, "text")
        await client.commit(transaction)
        read = client.read(streams[:2])
        records = [await anext(read)]
        await wait_until(lambda: read._opened[1].consumer.queued_count > 0)
        await other_client.follow_many(streams[2:]).wait_opened()
        client._core.gateway._attempt.transport.abort()
        records += [record async for record in read]
        assert [(record.stream, record.offset) for record in records] == [
            (name, offset) for name in streams[:2] for offset in range(200)
        ]
