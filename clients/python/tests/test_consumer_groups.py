"""Consumer groups against a real node. The Java client's ConsumerGroupTest has more schedules."""

import asyncio
import itertools
import json
from collections import Counter
from pathlib import Path

import pytest

import agent_host
from assertions import assert_error
from fake_gateway import wait_until
from tandemlog import ErrorCode, TandemError, Transaction, _assignment, _membership, connect
from tandemlog._group import GroupContext

VECTORS_FILE = Path(__file__).parents[3] / "api/protocol/test-vectors/groups.json"


@pytest.fixture(autouse=True)
def short_rounds(monkeypatch):
    monkeypatch.setattr(_membership, "_ROUND_SECONDS", 0.05)


class Group:
    """A test's own streams, and a handler that echoes each input once its gate is open."""

    def __init__(self, client, name):
        self.client = client
        self.name = name
        self.prefix = f"{name}/inbox/"
        self.caller = f"{name}/caller"
        self.dead_letters = f"{self.prefix}failed"
        self.calls = Counter()
        self.gates = {}

    def join(self, client=None, **settings):
        defaults = {"handler": self.echo_input, "max_attempts": 3, "retry_delay": 0.01}
        return (client or self.client).consume(
            self.prefix, group="hosts", dead_letter_stream=self.dead_letters, **defaults | settings
        )

    async def echo_input(self, record, reply):
        self.calls[record.text] += 1
        reply.append(record.sender, record.text)
        if gate := self.gates.get(record.text):
            await asyncio.shield(gate)

    def add_gate(self, text):
        self.gates[text] = asyncio.get_running_loop().create_future()
        return self.gates[text]

    async def send_input(self, data, *inboxes):
        transaction = Transaction(sender=self.caller)
        for inbox in inboxes:
            transaction.append(f"{self.prefix}{inbox}", data)
        await self.client.commit(transaction)

    async def take_records(self, stream, count):
        async with asyncio.timeout(30):
            with self.client.follow(stream) as follow:
                records = [await anext(follow) for _ in range(count)]
        assert (await self.client.stat(stream)).next_offset == count
        return records

    async def take_replies(self, count):
        return [record.text for record in await self.take_records(self.caller, count)]

    async def set_cursors(self, inbox, **values):
        transaction = Transaction()
        for name, value in values.items():
            cursor = "hosts" if name == "position" else f"hosts/{name}"
            transaction.set_cursor(self.prefix + inbox, cursor, value)
        await self.client.commit(transaction)


@pytest.fixture
def group(real_client, request):
    return Group(real_client, request.node.name)


def test_assignment_matches_the_vectors():
    vectors = json.loads(VECTORS_FILE.read_text(encoding="utf-8"))
    for vector in vectors["slots"]:
        assert _assignment.get_slot(vector["stream"]) == vector["slot"]
    for vector in vectors["scores"]:
        assert _assignment.compute_score(vector["host_id"], vector["slot"]) == vector["score"]
    host_ids = [host["host_id"] for host in vectors["assignment"]]
    for host in vectors["assignment"]:
        slots = sorted(_assignment.list_assigned_slots(host["host_id"], host_ids))
        assert (len(slots), slots[:5]) == (host["slot_count"], host["first_slots"])


async def test_hosts_hand_inboxes_over_without_repeating_a_handler(group):
    gate = group.add_gate("slow")
    await group.send_input("slow", *range(40))
    async with group.join() as first:
        await wait_until(lambda: group.calls["slow"] == 40)
        async with group.join() as second:
            await wait_until(lambda: first.host_count == 2)
            await group.send_input("next", *range(40))
            gate.set_result(None)
            await group.take_replies(80)
            await wait_until(lambda: first.inbox_count + second.inbox_count == 40)
            assert 0 < second.inbox_count < 40
        await group.send_input("last", *range(40))
        await group.take_replies(120)
    assert group.calls == {"slow": 40, "next": 40, "last": 40}


async def test_takes_over_from_a_dead_host(group, real_node):
    group.add_gate("input")
    await group.send_input("input", "a")
    async with connect(real_node.addresses[0]) as dying_client:
        dying = group.join(dying_client)
        await wait_until(lambda: group.calls)
        await dying_client.abort()
        await assert_error(dying, ErrorCode.CLIENT_CLOSED)
    group.gates.clear()
    async with group.join(host_timeout=1):
        assert await group.take_replies(1) == ["input"]


async def test_reply_of_a_replaced_owner_is_fenced(group):
    gate = group.add_gate("input")
    await group.send_input("input", "a")
    async with group.join():
        await wait_until(lambda: group.calls)
        await group.set_cursors("a", owner=7)
        gate.set_result(None)
        assert await group.take_replies(1) == ["input"]
    assert group.calls == {"input": 2}


@pytest.mark.parametrize(
    "error", [ValueError("bad \ud800"), asyncio.CancelledError()], ids=["raise", "cancel"]
)
async def test_failing_input_becomes_a_dead_letter_and_its_inbox_goes_on(group, error):
    async def fail_on_poison(record, reply):
        await group.echo_input(record, reply)
        if record.text == "poison":
            raise error

    await group.send_input("poison", "a")
    await group.send_input("after", "a")
    async with group.join(handler=fail_on_poison):
        assert await group.take_replies(1) == ["after"]
    [letter] = await group.take_records(group.dead_letters, 1)
    assert group.calls == {"poison": 3, "after": 1}
    assert (letter.text, letter.headers["dead-letter-offset"]) == ("poison", "0")
    assert type(error).__name__ in letter.headers["dead-letter-error"]


async def test_waiting_inputs_share_a_transaction_unless_one_of_them_fails(group):
    for data in "a", "b", "c", "d", b"\xff", "e", "f", "g", "h":
        await group.send_input(data, "a")
    async with group.join(max_batch_size=3):
        replies = await group.take_records(group.caller, 8)
    batches = itertools.groupby(replies, lambda reply: reply.transaction_id)
    assert ["".join(one.text for one in batch) for _, batch in batches] == ["abc", "d", "e", "fgh"]
    assert [letter.data for letter in await group.take_records(group.dead_letters, 1)] == [b"\xff"]


async def test_last_takeovers_run_one_at_a_time_and_the_next_is_a_dead_letter(group):
    gate = group.add_gate("suspect")
    await group.send_input("suspect", "a", "b")
    await group.send_input("killer", "c")
    for inbox, takeovers in ("a", 2), ("b", 2), ("c", 3):
        await group.set_cursors(inbox, owner=7, takeovers=takeovers)
    async with group.join():
        [letter] = await group.take_records(group.dead_letters, 1)
        await wait_until(lambda: group.calls)
        states = await group.client.stat_many(group.prefix + inbox for inbox in "ab")
        assert sorted(state.cursors["hosts/takeovers"] for state in states.values()) == [2, 3]
        gate.set_result(None)
        assert await group.take_replies(2) == ["suspect"] * 2
    assert (letter.text, group.calls) == ("killer", {"suspect": 2})


@pytest.mark.parametrize("code", [ErrorCode.EXPIRED, ErrorCode.HISTORY_CHANGED])
@pytest.mark.parametrize("has_committed", [False, True])
async def test_unknown_outcomes_give_one_reply(group, monkeypatch, code, has_committed):
    commit = GroupContext.commit
    results = iter(["claim", "reply", "next"])

    async def lose_results(self, transaction):
        is_lost = transaction.sender.startswith(group.prefix) and next(results, None)
        if has_committed or not is_lost:
            await commit(self, transaction)
        if is_lost:
            raise TandemError(code, "lost", is_outcome_known=False)

    monkeypatch.setattr(GroupContext, "commit", lose_results)
    for text in "first", "second", "third":
        await group.send_input(text, "a")
    async with group.join(max_attempts=1):
        assert await group.take_replies(3) == ["first", "second", "third"]


@pytest.mark.parametrize("read_count", [0, 1], ids=["before the read", "before the claim"])
async def test_input_from_before_an_expiry_is_skipped(group, monkeypatch, read_count):
    stat_stream = GroupContext.stat_stream
    earlier_reads = iter([True] * read_count)

    async def report_expiry(self, stream):
        state = await stat_stream(self, stream)
        if stream.startswith(group.prefix) and not next(earlier_reads, False):
            state = state._replace(first_offset=1)
            state.start_offset = 1
        return state

    monkeypatch.setattr(GroupContext, "stat_stream", report_expiry)
    await group.send_input("answered before", "a")
    await group.send_input("later", "a")
    async with group.join():
        assert await group.take_replies(1) == ["later"]


async def test_input_stays_if_its_dead_letter_is_refused(group, caplog):
    await group.send_input("input", "a", "failed")
    await group.client.delete(group.dead_letters)
    async with group.join(handler=lambda record, reply: 1 / 0, max_attempts=1):
        await wait_until(lambda: "cannot consume" in caplog.text)
    async with group.join():
        assert await group.take_replies(1) == ["input"]


async def test_example_outlasts_bad_inputs_and_a_deleted_inbox(group):
    for data in "trimmed", b"\xff", "\u0390" * 800_000, "last":
        await group.send_input(data, "a")
    await group.client.trim(group.prefix + "a", 1)
    async with group.join(handler=agent_host.answer_input) as member:
        assert await group.take_replies(1) == ["LAST"]
        await group.client.delete(group.prefix + "a")
        await wait_until(lambda: member.inbox_count == 0)
    letters = await group.take_records(group.dead_letters, 2)
    assert [letter.headers["dead-letter-offset"] for letter in letters] == ["1", "2"]


async def test_cancelling_its_task_cancels_the_handlers_and_leaves_the_group(group):
    group.add_gate("input")
    await group.send_input("input", "a")
    task = asyncio.create_task(group.join())
    await wait_until(lambda: group.calls)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert (await group.client.stat(f"consumer-groups/hosts/members/{group.prefix}")).cursors == {}


async def test_refuses_invalid_settings(group):
    with pytest.raises(ValueError, match="without /"):
        group.client.consume("a", group="x/y", handler=group.echo_input)
    with pytest.raises(ValueError, match="max_attempts is 0"):
        group.join(max_attempts=0)
