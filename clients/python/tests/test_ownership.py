"""Calls from other processes, threads and loops, and the asyncio functions that take a commit."""

import asyncio
import json
import os
import sys

import pytest

from assertions import assert_error
from fake_gateway import encode_error
from tandemlog import Client, ErrorCode, TandemError, Transaction
from tandemlog._commits import ABORTED


def create_transaction(text):
    return Transaction().append("a", text)


@pytest.fixture
def received_texts(cluster):
    """Acknowledges every commit, and lists the texts that have reached the gateway."""
    texts = []

    def answer_commit(commit):
        commit.answer_offset(len(texts))
        texts.append(commit.text)

    cluster.on_commit = answer_commit
    return texts


def run_forking_application(address):
    """Forks with one unsent commit, and prints each outcome as a JSON line."""

    async def connect_client():
        client = Client(address, silence_timeout=60)
        await client.wait_connected()
        return client

    async def commit_text(text):
        return await client.commit(create_transaction(text), timeout=5)

    def print_outcome(run_operation):
        try:
            outcome = run_operation().offsets
        except TandemError as error:
            outcome = [error.code.name, error.is_outcome_known]
        except RuntimeError as error:
            outcome = ["RuntimeError", "forked" in str(error)]
        print(json.dumps(outcome), flush=True)

    loop = asyncio.new_event_loop()
    client = loop.run_until_complete(connect_client())
    unsent = client.commit(create_transaction("before"))
    if os.fork() == 0:
        print_outcome(lambda: loop.run_until_complete(unsent))
        print_outcome(lambda: loop.run_until_complete(commit_text("inherited loop")))
        print_outcome(lambda: asyncio.run(commit_text("new loop")))
        asyncio.run(client.close())
        os._exit(0)
    assert os.wait()[1] == 0
    print_outcome(lambda: loop.run_until_complete(unsent))
    print_outcome(lambda: loop.run_until_complete(commit_text("after")))
    print(client.statistics.reconnects)


async def test_forked_client_sends_nothing_and_leaves_the_parent_connected(cluster, received_texts):
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        __file__,
        cluster.addresses[0],
        stdout=asyncio.subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
    )
    output, _ = await process.communicate()
    *outcomes, reconnect_count = map(json.loads, output.splitlines())
    child_outcomes = [["CLIENT_CLOSED", False], ["RuntimeError", True], ["RuntimeError", True]]
    assert outcomes == [*child_outcomes, [0], [1]]
    assert (received_texts, reconnect_count) == (["before", "after"], 0)


async def test_call_from_another_thread_raises_before_it_submits(client, received_texts):
    loop = asyncio.get_running_loop()

    async def commit_text(text):
        return await client.commit(create_transaction(text))

    for call in (
        lambda: asyncio.run(commit_text("other loop")),
        lambda: asyncio.run_coroutine_threadsafe(client.commit(create_transaction("x")), loop),
        lambda: asyncio.run(client.delete("a")),
        lambda: client.follow("a"),
    ):
        with pytest.raises(RuntimeError, match="outside the event loop"):
            await asyncio.to_thread(call)
    await asyncio.to_thread(
        lambda: asyncio.run_coroutine_threadsafe(commit_text("own loop"), loop).result()
    )
    assert received_texts == ["own loop"]


async def test_every_asyncio_function_accepts_a_commit(client, received_texts):
    def commit_text(text):
        return client.commit(create_transaction(text))

    assert (await asyncio.create_task(commit_text("a"))).offsets == [0]
    async with asyncio.TaskGroup() as group:
        task = group.create_task(commit_text("b"))
        assert "pending" in repr(task)
    assert task.result().offsets == [1]
    futures = [commit_text("c"), commit_text("d")]
    assert await asyncio.wait(futures) == (set(futures), set())
    assert (await asyncio.wait_for(commit_text("e"), 30)).offsets == [4]
    assert (await asyncio.shield(commit_text("f"))).offsets == [5]
    assert (await next(iter(asyncio.as_completed([commit_text("g")])))).offsets == [6]
    assert received_texts == list("abcdefg")


async def test_task_accepts_a_commit_that_is_hashed_before_or_after(client, received_texts):
    first, second = (client.commit(create_transaction(text)) for text in "ab")
    futures = {first}
    tasks = [asyncio.create_task(first), asyncio.create_task(second)]
    futures.add(second)
    assert [result.offsets for result in await asyncio.gather(*tasks)] == [[0], [1]]
    assert await asyncio.wait(futures) == (futures, set())
    assert (await asyncio.create_task(first)).offsets == [0]


async def test_wait_accepts_a_hashed_commit_whose_task_has_not_run(client, received_texts):
    for offset in range(2):
        future = client.commit(create_transaction("a"))
        futures = {future}
        task = asyncio.create_task(future)
        assert await asyncio.wait(futures) == (futures, set())
        assert (await task).offsets == [offset]


async def test_follow_refuses_calls_from_another_thread(client):
    follows = client.follow_many(["a"])
    calls = [
        lambda: follows.add("b"),
        lambda: follows.remove("a"),
        follows.close,
        lambda: asyncio.run(anext(follows)),
    ]
    for call in calls:
        with pytest.raises(RuntimeError, match="outside the event loop"):
            await asyncio.to_thread(call)
    assert (len(follows), "a" in follows) == (1, True)


async def test_task_of_a_commit_passes_on_errors_and_cancellation(cluster, client):
    failed = asyncio.create_task(client.commit(create_transaction("x")))
    cancelled = asyncio.create_task(client.commit(create_transaction("y")))
    first, _ = await cluster.take_commits(2)
    first.answer(ABORTED, encode_error(ErrorCode.STREAM_DELETED))
    await assert_error(failed, ErrorCode.STREAM_DELETED)
    cancelled.cancel()
    with pytest.raises(asyncio.CancelledError):
        await cancelled


if __name__ == "__main__":
    run_forking_application(sys.argv[1])
