"""Consumer groups against a real node. The Java client's ConsumerGroupTest has more schedules."""

import asyncio
import itertools
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import agent_host
from assertions import assert_error
from fake_gateway import wait_until
from tandemlog import (
    ErrorCode,
    StreamSummary,
    TandemError,
    Transaction,
    _assignment,
    _attempt,
    _attempt_scheduler,
    _expiry_check,
    _inbox,
    _membership,
    connect,
)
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

    async def read_cursors(self, inbox):
        return (await self.client.stat(self.prefix + inbox)).cursors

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


async def test_closing_the_client_releases_the_busy_inboxes(group, real_node):
    group.add_gate("input")
    await group.send_input("input", "a")
    await group.set_cursors("a", owner=7)
    async with connect(real_node.addresses[0]) as client:
        member = group.join(client)
        await wait_until(lambda: group.calls)
    cursors = await group.read_cursors("a")
    assert (cursors["hosts/owner"], cursors.get("hosts/suspect-attempts")) == (0, None)
    await assert_error(member, ErrorCode.CLIENT_CLOSED)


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


async def test_suspect_runs_alone_and_two_such_deaths_make_a_dead_letter(group, monkeypatch):
    monkeypatch.setattr(_attempt_scheduler, "_MIN_PERIOD_SECONDS", 60)
    gate = group.add_gate("suspect")
    await group.send_input("suspect", "a", "b")
    await group.send_input("killer", "c")
    for inbox, count in ("a", 1), ("b", 1), ("c", 2):
        counts = {"suspect-attempts": 3, "isolated-attempts": count, "counted": 1}
        await group.set_cursors(inbox, owner=7, **counts)
    async with group.join() as member:
        [letter] = await group.take_records(group.dead_letters, 1)
        await wait_until(lambda: group.calls)
        await group.send_input("other", "d")
        await wait_until(lambda: member._context.attempts._blocked_slots)
        states = await group.client.stat_many(group.prefix + inbox for inbox in "ab")
        counts = [state.cursors["hosts/isolated-attempts"] for state in states.values()]
        assert (sorted(counts), group.calls) == ([1, 2], {"suspect": 1})
        gate.set_result(None)
        assert await group.take_replies(3) == ["suspect", "other", "suspect"]
    assert letter.text == "killer"


async def test_isolated_attempt_sends_heartbeats_while_it_blocks_the_loop(group):
    async def block_loop(record, reply):
        stream = member._context.settings.get_members_stream()
        name = str(member._context.host_id ^ 1)

        async def wait_for_heartbeat():
            async with connect(address) as client, asyncio.timeout(60):
                first_count = (await client.stat(stream)).cursors[name]
                while (await client.stat(stream)).cursors[name] >= first_count:
                    await asyncio.sleep(0.05)

        with ThreadPoolExecutor() as executor:
            executor.submit(asyncio.run, wait_for_heartbeat()).result()
        reply.append(record.sender, record.text)

    address = group.client.gateway_address
    await group.send_input("suspect", "a")
    await group.set_cursors("a", owner=7, counted=1, **{"suspect-attempts": 2})
    async with group.join(handler=block_loop, max_attempts=1) as member:
        assert await group.take_replies(1) == ["suspect"]


async def test_isolated_attempt_waits_for_its_first_background_heartbeat(group, monkeypatch):
    monkeypatch.setattr(_attempt, "_HEARTBEAT_RETRY_SECONDS", 0.01)
    cursors_at_failures, isolated_slots = [], []
    start_heartbeat = _attempt.BackgroundHeartbeat.start

    async def fail_twice(heartbeat):
        if len(cursors_at_failures) == 2:
            return await start_heartbeat(heartbeat)
        isolated_slots.append(member._context.attempts._isolated_slot)
        cursors_at_failures.append(await group.read_cursors("a"))
        return False

    monkeypatch.setattr(_attempt.BackgroundHeartbeat, "start", fail_twice)
    await group.send_input("suspect", "a")
    await group.set_cursors("a", owner=7, counted=1, **{"suspect-attempts": 2})
    initial_cursors = await group.read_cursors("a")
    member = group.join()
    async with member:
        assert await group.take_replies(1) == ["suspect"]
    assert cursors_at_failures == [initial_cursors] * 2
    assert isolated_slots[1] is None


async def test_suspect_waits_for_an_owner_with_background_heartbeats(group):
    stream = f"consumer-groups/hosts/members/{group.prefix}"
    await group.client.commit(Transaction().set_cursor(stream, "6", -1))
    for inbox, owner in ("blocked", 7), ("dead", 9):
        await group.send_input(inbox, inbox)
        counts = {"suspect-attempts": 4, "isolated-attempts": 2, "counted": 1}
        await group.set_cursors(inbox, owner=owner, **counts)
    async with group.join(host_timeout=3600) as member:
        await group.take_records(group.dead_letters, 1)
        round_count = member._context.round_count
        await wait_until(lambda: member._context.round_count > round_count + 5)
        assert (await group.read_cursors("blocked"))["hosts/owner"] == 7
        await group.client.commit(Transaction().remove_cursor(stream, "6"))
        letters = await group.take_records(group.dead_letters, 2)
    assert [letter.text for letter in letters] == ["dead", "blocked"]


async def test_isolation_ends_after_its_period_without_a_count(group, monkeypatch):
    loop, skipped_seconds = asyncio.get_running_loop(), 0
    read_time = loop.time
    monkeypatch.setattr(loop, "time", lambda: read_time() + skipped_seconds)
    monkeypatch.setattr(_attempt_scheduler, "_WITHDRAWAL_SECONDS", 40)
    group.add_gate("suspect")
    await group.send_input("suspect", "a")
    await group.set_cursors("a", owner=7, counted=1, **{"suspect-attempts": 4})
    task = asyncio.create_task(group.join())
    await wait_until(lambda: group.calls)
    await group.send_input("other", "b")
    # The period of level 5.
    skipped_seconds += 40
    async with asyncio.timeout(30):
        while "hosts/isolated-attempts" in (cursors := await group.read_cursors("a")):
            await asyncio.sleep(0.01)
    assert (cursors["hosts/suspect-attempts"], group.calls["other"]) == (6, 0)
    skipped_seconds += 40
    assert await group.take_replies(1) == ["other"]
    task.cancel()
    await asyncio.wait([task])


async def test_stalled_reply_is_no_suspect_and_prevents_no_isolation(group, monkeypatch):
    commit_on_inbox = GroupContext.commit_on_inbox

    async def refuse_replies(self, transaction, connection_number=None, timeout=None):
        if timeout:
            raise TandemError(ErrorCode.QUOTA_EXCEEDED, "the receiver's quota is full")
        await commit_on_inbox(self, transaction, connection_number)

    monkeypatch.setattr(GroupContext, "commit_on_inbox", refuse_replies)
    monkeypatch.setattr(_attempt_scheduler, "_MIN_PERIOD_SECONDS", 3600)
    for inbox, count in ("a", 0), ("b", 2), ("c", 3):
        await group.send_input(inbox, inbox)
        await group.set_cursors(inbox, owner=7, counted=1, **{"suspect-attempts": count})
    async with group.join():
        await wait_until(lambda: len(group.calls) == 3)
        first_suspect = next(name for name in group.calls if name != "a")
        assert "hosts/suspect-attempts" not in await group.read_cursors(first_suspect)


async def test_suspect_beside_a_running_attempt_is_not_isolated(monkeypatch):
    monkeypatch.setattr(_attempt_scheduler, "_MIN_PERIOD_SECONDS", 0.01)
    scheduler = _attempt_scheduler.AttemptScheduler(asyncio.get_running_loop())
    scheduler.request_slot(0, lambda: None)
    slot = scheduler.request_slot(3, lambda: None)
    await wait_until(lambda: slot.is_granted)
    assert not slot.is_isolated


async def test_suspect_runs_before_lower_levels_that_have_prevented_its_isolation():
    scheduler = _attempt_scheduler.AttemptScheduler(asyncio.get_running_loop())
    others = [scheduler.request_slot(3, lambda: None) for _ in range(16)]
    slot = scheduler.request_slot(5, lambda: None)
    await wait_until(lambda: any(each.is_granted for each in [slot, *others]))
    assert (slot.is_granted, slot.is_isolated) == (True, True)
    scheduler.release_slot(slot)
    await wait_until(lambda: others[-1].is_granted)
    assert [other for other in others if other.is_granted] == others[-2:]


async def test_counts_of_another_offset_or_an_earlier_release_are_ignored(group):
    for text in "skipped", "next":
        await group.send_input(text, "a")
    counts = {"failures": 3, "takeovers": 4, "suspect-attempts": 4, "isolated-attempts": 2}
    await group.set_cursors("a", position=1, owner=7, counted=1, **counts)
    async with group.join():
        assert await group.take_replies(1) == ["next"]


@pytest.mark.parametrize("is_wrapped", [False, True])
async def test_outage_in_the_handler_is_no_failure(group, is_wrapped):
    async def fail_once(record, reply):
        await group.echo_input(record, reply)
        if group.calls[record.text] == 1:
            error = TandemError(ErrorCode.TIMEOUT, "the partition has no leader")
            raise ExceptionGroup("tools", [error]) if is_wrapped else error

    await group.send_input("input", "a")
    async with group.join(handler=fail_once, max_attempts=1):
        assert await group.take_replies(1) == ["input"]


@pytest.mark.parametrize("is_outcome_known", [False, True], ids=["commit", "follow"])
async def test_changed_history_is_a_failure_only_from_a_follow(group, is_outcome_known):
    async def fail_once(record, reply):
        await group.echo_input(record, reply)
        if group.calls.total() == 1:
            raise TandemError(ErrorCode.HISTORY_CHANGED, "lost", is_outcome_known=is_outcome_known)

    for text in "stale", "next":
        await group.send_input(text, "a")
    expected = ["next"] if is_outcome_known else ["stale", "next"]
    async with group.join(handler=fail_once, max_attempts=1):
        assert await group.take_replies(len(expected)) == expected


async def test_handler_that_raises_a_base_exception_gets_a_dead_letter(group):
    class PanicException(BaseException):
        pass

    async def raise_panic(record, reply):
        if record.text == "invalid":
            raise PanicException("the tokenizer panicked")
        await group.echo_input(record, reply)

    for text in "invalid", "next":
        await group.send_input(text, "a")
    async with group.join(handler=raise_panic, max_attempts=1):
        assert await group.take_replies(1) == ["next"]
    (letter,) = await group.take_records(group.dead_letters, 1)
    assert "the tokenizer panicked" in letter.headers["dead-letter-error"]


async def test_handler_that_cancels_its_own_task_fails_one_attempt(group):
    async def cancel_once(record, reply):
        await group.echo_input(record, reply)
        if group.calls[record.text] == 1:
            asyncio.current_task().cancel()
            await asyncio.sleep(0)

    await group.send_input("input", "a")
    async with group.join(handler=cancel_once):
        assert await group.take_replies(1) == ["input"]


@pytest.mark.parametrize("is_lost", [False, True])
async def test_reply_after_a_reconnect_needs_its_input(group, monkeypatch, is_lost):
    resolve_position, checked_offsets = _attempt.resolve_position, []

    async def check_position(context, stream, position, timeout):
        checked_offsets.append(position.value)
        if is_lost:
            raise TandemError(ErrorCode.HISTORY_CHANGED, "the record is lost")
        return await resolve_position(context, stream, position, timeout)

    monkeypatch.setattr(_attempt, "resolve_position", check_position)
    gate, inbox = group.add_gate("input"), group.prefix + "a"
    await group.client.commit(Transaction(sender=group.caller).append(inbox, "input").close(inbox))
    async with group.join():
        await wait_until(lambda: group.calls)
        group.client._core.gateway._fail_attempt(ErrorCode.UNAVAILABLE, "a test")
        await wait_until(lambda: group.client._core.commits.connection_number == 1)
        gate.set_result(None)
        assert await group.take_replies(1) == ["input"]
    assert (checked_offsets, group.calls) == ([1], {"input": 2 if is_lost else 1})


async def test_reply_is_not_sent_again_on_the_next_connection(cluster, client):
    commits = client._core.commits
    reply = Transaction(ordered=False).append("a", "reply")
    future = commits.submit_for_host(reply, 60, commits.connection_number)
    await wait_until(commits.has_unresolved_commits)
    client._core.gateway._fail_attempt(ErrorCode.UNAVAILABLE, "a test")
    await assert_error(future, ErrorCode.EXPIRED, False)
    await assert_error(commits.submit_for_host(reply, 60, 0), ErrorCode.EXPIRED, False)


async def test_positions_are_read_again_after_a_change_of_the_history(group):
    await group.send_input("input", "a")
    async with group.join() as member:
        await group.take_replies(1)
        await group.set_cursors("a", position=0)
        member.on_history_changed()
        assert await group.take_replies(2) == ["input"] * 2


async def test_position_is_moved_to_the_inputs_that_exist(group, caplog):
    await group.send_input("input", "past", "trimmed")
    await group.set_cursors("past", position=5)
    await group.client.trim(group.prefix + "trimmed", 1)
    async with group.join():
        await wait_until(lambda: "moves back to 1" in caplog.text and "0 to 0 of" in caplog.text)
        await group.send_input("later", "past", "trimmed")
        assert await group.take_replies(2) == ["later"] * 2


async def test_large_inputs_wait_for_memory_and_delay_no_small_one(group, real_node):
    large_text = "x" * 400_000
    gate = group.add_gate(large_text)
    for index in range(10):
        await group.send_input(large_text, index)
    async with (
        connect(real_node.addresses[0], delivery_budget_bytes=1 << 20) as client,
        group.join(client) as member,
    ):
        await wait_until(lambda: len(member._context.input_memory._budgets[1].waiters) == 7)
        await group.send_input("small", "small")
        assert await group.take_replies(1) == ["small"]
        assert group.calls[large_text] == 3
        gate.set_result(None)
        await group.take_replies(11)


async def test_replies_beyond_the_memory_are_computed_once_more(group, real_node):
    async def answer_at_once(record, reply):
        group.calls[record.stream] += 1
        if len(group.calls) == 20:
            gate.set()
        await gate.wait()
        reply.append(record.sender, bytes(50_000))

    gate = asyncio.Event()
    await group.send_input("input", *range(20))
    async with (
        connect(real_node.addresses[0], submission_buffer_bytes=200_000) as client,
        group.join(client, handler=answer_at_once, max_attempts=1),
    ):
        await group.take_replies(20)
    assert Counter(group.calls.values()) == {1: 3, 2: 17}


async def test_hosts_of_one_event_loop_share_their_scheduler(group, real_node):
    async with (
        connect(real_node.addresses[0]) as client,
        group.join(client) as first,
        group.client.consume(f"{group.name}/jobs/", group="b", handler=group.echo_input) as second,
    ):
        assert first._context.attempts is second._context.attempts


async def test_isolated_attempt_keeps_its_counts_while_its_removed_host_owns_it(group):
    gate = group.add_gate("suspect")
    await group.send_input("suspect", "a")
    await group.set_cursors("a", owner=7, counted=1, **{"suspect-attempts": 9})
    async with group.join() as member:
        await wait_until(lambda: group.calls)
        context = member._context
        await group.client.commit(member._membership.create_removal(context.host_id))
        round_count = context.round_count
        await wait_until(lambda: context.round_count > round_count + 5)
        cursors = await group.read_cursors("a")
        await group.set_cursors("a", owner=7)
        await group.client.commit(member._membership.create_removal(context.host_id))
        async with asyncio.timeout(30):
            while "hosts/isolated-attempts" in await group.read_cursors("a"):
                await asyncio.sleep(0.01)
        gate.set_result(None)
    assert (cursors["hosts/suspect-attempts"], cursors["hosts/isolated-attempts"]) == (10, 1)


@pytest.mark.parametrize("exiting_task", ["handler", "child", "application"])
async def test_handler_that_exits_leaves_its_counts(group, real_node, exiting_task):
    async def exit_process():
        raise SystemExit(2)

    async def handle_input(record, reply):
        if exiting_task == "handler":
            await exit_process()
        elif exiting_task == "child":
            await asyncio.gather(exit_process(), asyncio.Event().wait())
        group.calls[record.text] += 1
        await asyncio.Event().wait()

    async def exit_after_call():
        await wait_until(lambda: group.calls)
        await exit_process()

    async def run_host():
        async with connect(real_node.addresses[0]) as client:
            application = asyncio.create_task(exit_after_call())
            application.add_done_callback(lambda task: task.cancelled() or task.exception())
            await group.join(client, handler=handle_input)

    def run_process():
        with pytest.raises(SystemExit):
            asyncio.run(run_host())

    await group.send_input("fatal", "a")
    await group.set_cursors("a", owner=7, counted=1, **{"suspect-attempts": 9})
    await asyncio.to_thread(run_process)
    expected_count = None if exiting_task == "application" else 1
    assert (await group.read_cursors("a")).get("hosts/isolated-attempts") == expected_count


async def test_group_consumes_the_dead_letters_of_another(group):
    stream = f"consumer-groups/{group.name}/dead-letters"
    await group.client.commit(Transaction(sender=group.caller).append(stream, "letter"))
    async with group.client.consume(stream, group="retry", handler=group.echo_input):
        assert await group.take_replies(1) == ["letter"]


@pytest.mark.parametrize("code", [ErrorCode.EXPIRED, ErrorCode.HISTORY_CHANGED])
@pytest.mark.parametrize("has_committed", [False, True])
async def test_unknown_outcomes_give_one_reply(group, monkeypatch, code, has_committed):
    commit = GroupContext.commit
    results = iter(["claim", "reply", "next"])

    async def lose_results(self, transaction, *arguments, **options):
        is_lost = transaction.sender == group.prefix + "a" and next(results, None)
        if has_committed or not is_lost:
            await commit(self, transaction, *arguments, **options)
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
        if stream == group.prefix + "a" and not next(earlier_reads, False):
            state = state._replace(first_offset=1)
            state.start_offset = 1
        return state

    monkeypatch.setattr(GroupContext, "stat_stream", report_expiry)
    await group.send_input("answered before", "a")
    await group.send_input("later", "a")
    async with group.join():
        assert await group.take_replies(1) == ["later"]


async def test_expired_inboxes_are_reported_page_by_page(group, caplog, monkeypatch):
    list_page, queries = _expiry_check.list_expired_page, []
    pages = [["a", "failed"], ["z"]]

    async def add_expiries(requests, prefix, after, page_size, cursor_name, after_timestamp):
        timestamp, _ = await list_page(
            requests, prefix, after, page_size, cursor_name, after_timestamp
        )
        queries.append((after, after_timestamp, timestamp))
        names = pages.pop(0) if pages else []
        return timestamp, [StreamSummary(prefix + name, 3, 3) for name in names]

    monkeypatch.setattr(_expiry_check, "list_expired_page", add_expiries)
    monkeypatch.setattr(_expiry_check, "_PAGE_STREAMS", 2)
    monkeypatch.setattr(_expiry_check, "_INTERVAL_ROUNDS", 1)
    async with group.join():
        await wait_until(lambda: len(queries) >= 3)

    assert [query[:2] for query in queries[:3]] == [
        ("", 0),
        (group.dead_letters, 0),
        ("", queries[0][2]),
    ]
    assert all(f'"{group.prefix}{name}" at offset 3' in caplog.text for name in "az")
    assert group.dead_letters not in caplog.text


async def test_refused_check_of_an_input_is_no_failure(group, monkeypatch):
    resolve_position, errors = _attempt.resolve_position, [ErrorCode.LIMIT_EXCEEDED]

    async def refuse_once(*arguments):
        if errors:
            raise TandemError(errors.pop(), "the token has too many follows")
        return await resolve_position(*arguments)

    monkeypatch.setattr(_attempt, "resolve_position", refuse_once)
    monkeypatch.setattr(_attempt.InputFollow, "get_checked_connection_number", lambda self: -1)
    monkeypatch.setattr(_inbox, "_ERROR_DELAY_SECONDS", 0.01)
    await group.send_input("input", "a")
    async with group.join(max_attempts=1):
        assert await group.take_replies(1) == ["input"]


async def test_input_stays_if_its_dead_letter_is_refused(group, caplog, monkeypatch):
    monkeypatch.setattr(_inbox, "_ERROR_DELAY_SECONDS", 0.01)
    await group.send_input("input", "a", "failed")
    await group.client.delete(group.dead_letters)
    async with group.join(handler=lambda record, reply: 1 / 0, max_attempts=1):
        await wait_until(lambda: caplog.text.count("cannot consume") >= 3)
        assert caplog.text.count("attempt 1 at") == 1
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
    assert (await group.read_cursors("a"))["hosts/owner"] == 0


async def test_refuses_invalid_settings(group):
    with pytest.raises(ValueError, match="without /"):
        group.client.consume("a", group="x/y", handler=group.echo_input)
    with pytest.raises(ValueError, match="max_attempts is 0"):
        group.join(max_attempts=0)
