"""The client and the example against real node processes."""

import asyncio
import http.client
import json
import signal
import sys
from pathlib import Path

import pytest

import tandemlog
from agent_load import AgentLoad
from assertions import assert_error
from group_faults import GroupRun
from local_cluster import LocalCluster, run_tandem
from tandemlog import ErrorCode, Position, Transaction, connect


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3, ["--partitions", 6]) as nodes:
        yield nodes


@pytest.fixture
async def client(nodes):
    async with connect(nodes.addresses[0]) as client:
        yield client


async def test_commits_reads_and_follows(client):
    tail = client.follow("b", Position.tail(), headers_only=True)
    await tail.wait_opened()
    transaction = Transaction().append("a", "one").append("b", b"\xff", headers={"id": "é"})
    result = await client.commit(transaction.append("a", bytes(4 << 20)))
    assert result.offsets == [0, 0, 1]
    records = [record async for record in client.read(["b", "a"])]
    assert [record.data for record in records] == [b"\xff", b"one", bytes(4 << 20)]
    assert {(one.timestamp, one.sender) for one in records} == {(result.timestamp, "a")}
    header = await anext(tail)
    assert (header.headers, header.data, header.data_length) == ({"id": "é"}, b"", 1)
    assert header.transaction_id == records[1].transaction_id


async def test_a_follow_is_an_asynchronous_context_manager(client):
    await client.commit(Transaction().append("managed", "0").append("managed", "1"))
    async with client.follow("managed") as records:
        assert (await anext(records)).text == "0"
    assert [record async for record in records] == []


def test_an_error_names_data_of_the_wrong_type():
    with pytest.raises(TypeError, match="data has the type dict"):
        Transaction().append("a", {"k": 1})


async def test_transaction_ends_a_stream_as_the_command_line_would(client, nodes, tmp_path):
    await client.commit(Transaction().append("ending", "old").set_cursor("ending", "lease", 1))
    follow = client.follow("ending", Position.tail())
    await follow.wait_opened()
    transaction = Transaction(idempotency_key="end").close("ending").close("also-ending")
    transaction.append("ending", bytes(2000)).trim("ending", 1).remove_cursor("ending", "lease")
    await client.commit(transaction.set_metadata("ending", {"é": "1", "a": "2"}))

    assert [record.offset async for record in follow] == [1]
    assert follow.end_reason == ErrorCode.STREAM_CLOSED
    state = await client.stat("ending")
    assert (state, state.is_closed, state.metadata) == (
        (1, 2, False, {}),
        True,
        {"a": "2", "é": "1"},
    )
    await assert_error(client.commit(Transaction().append("ending", "x")), ErrorCode.STREAM_CLOSED)
    repeat = {
        "idempotency_key": "end",
        "metadata": [{"stream": "ending", "set": {"a": "2", "é": "1"}}],
        "close": ["also-ending", "ending"],
        "trims": [{"stream": "ending", "offset": 1}],
        "cursors": [{"stream": "ending", "name": "lease", "remove": True}],
        "appends": [{"stream": "ending", "data": "\0" * 2000}],
    }
    (tmp_path / "repeat").write_text(json.dumps(repeat))
    arguments = ("commit", tmp_path / "repeat", "--servers", nodes.addresses[0])
    assert json.loads(await asyncio.to_thread(run_tandem, *arguments))["duplicate"]


async def test_prefix_is_read_by_time_and_ranked_by_lag(client, monkeypatch):
    monkeypatch.setattr(tandemlog._snapshots, "MAX_LIST_PAGE_STREAMS", 2)
    streams = ["timed/a", "timed/b", "timed/c"]
    times = []
    for text in "012":
        transaction = Transaction().set_cursor("timed/a", "c", 2)
        for stream in streams:
            transaction.append(stream, text)
        times.append(Position.time((await client.commit(transaction)).timestamp))

    records = client.read_prefix("timed/", Position.parse(str(times[1])), end=times[2])
    assert [(record.stream, record.text) async for record in records] == [
        (stream, "1") for stream in streams
    ]
    records = client.read_prefix("timed/", Position.last(1))
    await anext(records)
    await client.commit(Transaction().append("timed/c", "late"))
    assert [record.text async for record in records] == ["2", "2"]
    records = client.read("timed/a", Position.parse("time:-1d"), end=2)
    assert [record.text async for record in records] == ["0", "1"]
    with client.follow("timed/a", times[2]) as follow:
        assert (await anext(follow)).text == "2"
    assert await client.list_lags("timed/", "c", limit=2) == [("timed/c", 4, 0), ("timed/b", 3, 0)]
    await client.commit(Transaction().append("timed", "other"))
    assert await client.delete_prefix("timed/") == len(streams)
    assert [summary.name async for summary in client.list_streams("timed")] == ["timed"]
    await assert_error(client.delete_prefix(""), ErrorCode.INVALID_REQUEST)


async def test_final_failure_does_not_abort_a_pipelined_condition(client):
    client.commit(Transaction().append("pipeline", "x").append("worker", "x"))
    failure = client.commit(Transaction().append("pipeline", "y", expected_offset=9))
    await client.commit(Transaction().append("pipeline", "z", expected_offset=1))
    assert (await assert_error(failure, ErrorCode.CONDITION_FAILED)).actual_value == 1
    assert client.statistics.aborts == 1


async def test_clients_with_placement_keys_connect_to_their_leaders(nodes):
    arguments = ("placement-keys", "--count", 3, "--servers", nodes.addresses[0])
    keys = (await asyncio.to_thread(run_tandem, *arguments)).splitlines()
    gateways_by_key = {key: set() for key in keys}
    for key in keys:
        for address in nodes.addresses:
            async with connect(address, placement_key=key) as keyed:
                await keyed.commit(Transaction().append(f"a{{{key}}}", "x").append("other", "x"))
                gateways_by_key[key].add(keyed.gateway_address)
    assert sorted(map(list, gateways_by_key.values())) == sorted([one] for one in nodes.addresses)


async def test_checks_conditions(client):
    await client.commit(Transaction().append("c", "x", expected_offset=0).set_cursor("c", "p", -5))
    stale = Transaction().expect_cursor("c", "p", 0).append("d", "x")
    error = await assert_error(client.commit(stale), ErrorCode.CONDITION_FAILED)
    assert (error.stream, error.condition, error.actual_value) == ("c", "cursor:p", -5)
    states = await client.stat_many(["c", "d"])
    assert states == {"c": (0, 1, False, {"p": -5}), "d": (0, 0, False, {})}


async def test_shares_idempotency_keys_with_the_java_client(nodes, client, tmp_path):
    line = '{"appends":[{"stream":"keyed","data":"x","headers":{"b":"1","a":"2"}}],'
    (tmp_path / "input").write_text(line + '"idempotency_key":"k"}')
    arguments = ["commit", "--servers", nodes.addresses[0], tmp_path / "input"]
    await asyncio.to_thread(run_tandem, *arguments)
    repeat = Transaction(idempotency_key="k").append("keyed", "x", headers={"a": "2", "b": "1"})
    assert (await client.commit(repeat)).is_duplicate
    other = Transaction(idempotency_key="k").append("keyed", "y")
    await assert_error(client.commit(other), ErrorCode.KEY_MISMATCH)


async def test_shares_compressed_records_and_their_keys_with_other_clients(nodes, client):
    text = "result " * 100
    options = ["--servers", nodes.addresses[0], "--idempotency-key", "k"]
    await asyncio.to_thread(run_tandem, "append", "zstd", text, *options)
    await client.commit(Transaction().append("zstd", text))
    async with connect(nodes.addresses[0], compression="none") as other_client:
        for reader in (client, other_client):
            repeat = Transaction(idempotency_key="k").append("zstd", text)
            assert (await reader.commit(repeat)).is_duplicate
            records = [record async for record in reader.read(["zstd"])]
            is_compressed = [not isinstance(record._data, bytes) for record in records]
            assert is_compressed == [reader is client] * 2
            assert [(record.data_length, record.text) for record in records] == [(700, text)] * 2


async def test_http_compresses_and_the_command_line_can_opt_out(nodes, client):
    text = "result " * 100
    host, port = nodes.addresses[0].split(":")
    connection = http.client.HTTPConnection(host, int(port) + 1000)
    body = json.dumps({"appends": [{"stream": "http", "data": text}], "idempotency_key": "k"})
    connection.request("POST", "/v1/commit", body, {"Content-Type": "application/json"})
    assert json.load(connection.getresponse())["status"] == "committed"
    options = ["--servers", nodes.addresses[0], "--compression", "none"]
    await asyncio.to_thread(run_tandem, "append", "http", text, *options)
    records = [record async for record in client.read(["http"])]
    assert [isinstance(record._data, bytes) for record in records] == [False, True]
    connection.request("GET", "/v1/read?stream=http")
    assert connection.getresponse().read().decode().count(text) == 2
    connection.close()


async def test_a_runtime_without_zstd_reads_compressed_records(nodes, client):
    await client.commit(Transaction().append("without-zstd", bytes(999)))
    program = f"""
import asyncio, sys
sys.modules["backports"] = sys.modules["compression.zstd"] = None
import tandemlog
async def main():
    async with tandemlog.connect("{nodes.addresses[0]}") as client:
        await client.commit(tandemlog.Transaction().append("without-zstd", bytes(999)))
        assert [record.data async for record in client.read(["without-zstd"])] == [bytes(999)] * 2
asyncio.run(main())
"""
    source_directory = Path(tandemlog.__file__).parents[1]
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", program, cwd=source_directory
    )
    assert await process.wait() == 0


async def test_the_pages_of_a_listing_are_one_snapshot(real_client):
    await real_client.commit(Transaction().append("paged-a", "x").append("paged-b", "x"))
    listing = real_client.list_streams("paged-", page_size=1)
    assert await anext(listing) == ("paged-a", 0, 1)
    await real_client.commit(Transaction().append("paged-a", "x").append("paged-b", "x"))
    assert [summary async for summary in listing] == [("paged-b", 0, 1)]


async def test_the_pages_of_a_stat_are_one_snapshot(real_client, monkeypatch):
    run_request = real_client._core.requests.run_request

    async def commit_and_run_request(*arguments):
        await real_client.commit(Transaction().append("stat-first", "x").append("stat-last", "x"))
        return await run_request(*arguments)

    monkeypatch.setattr(real_client._core.requests, "run_request", commit_and_run_request)
    states = await real_client.stat_many(["stat-first", *map(str, range(10_000)), "stat-last"])
    assert states["stat-first"].next_offset == states["stat-last"].next_offset > 0


async def test_lists_trims_and_deletes(client):
    names = [f"listed-{index}" for index in range(5)]
    await asyncio.gather(*(client.commit(Transaction().append(name, "x")) for name in names * 2))
    summaries = [summary async for summary in client.list_streams("listed-", page_size=2)]
    assert summaries == [(name, 0, 2) for name in names]
    assert (await client.trim(names[0], 1)).first_offset == 1
    await assert_error(anext(client.follow(names[0], 0)), ErrorCode.OFFSET_TRIMMED)
    follow = client.follow(names[1], Position.tail())
    await follow.wait_opened()
    assert (await client.delete(names[1])).is_deleted
    assert [record async for record in follow] == []
    assert "partition" in await client.explain(names[2])
    assert len((await client.run_admin_command("status"))["nodes"]) == 3


async def test_java_and_python_hosts_reply_once_through_faults(nodes, client):
    run = GroupRun(nodes, client, agent_count=100)
    report = await run.run_faults(["python", "java", "python"], rate=100, step_seconds=4)
    assert report["violations"] == []
    assert report["inputs"] > 100


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
async def test_every_record_is_right_when_the_gateway_fails_under_load(nodes, client, fault):
    load = AgentLoad(client, agent_count=50, stream_count=300, seed=int(fault))
    await load.open_follows()
    sending = asyncio.create_task(load.send_exchanges(rate=300, duration=2))
    await asyncio.sleep(0.5)
    await client.wait_connected()
    address = client.gateway_address
    nodes.send_signal(address, fault)
    try:
        await sending
        await load.wait_drained()
        await load.check_records()
    finally:
        if fault == signal.SIGSTOP:
            nodes.send_signal(address, signal.SIGCONT)
        await asyncio.to_thread(nodes.start_nodes)
    assert load.checker.violations == []
    assert client.statistics.reconnects > 0
