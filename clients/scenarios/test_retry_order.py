"""A sender's order against a coordinator with seeded faults."""

import asyncio
import random
from collections import defaultdict

import pytest
from remote_client import Transaction

from fake_gateway import ReceivedCommit, encode_error
from tandemlog import ErrorCode, TandemError
from tandemlog._commits import ABORTED, REFUSED, RESEND


class FaultyCoordinator:
    """Commits a sequence only after its predecessor, and remembers each decision."""

    def __init__(self, seed: int) -> None:
        self.logs: dict[str, list[str]] = defaultdict(list)
        self._random = random.Random(seed)
        # The offset of each decided sequence, or None if it aborted.
        self.decisions: dict[int, int | None] = {}
        self._watermark = 0

    def on_commit(self, commit: ReceivedCommit) -> None:
        draw = self._random.random()
        if draw < 0.08:
            commit.answer(REFUSED, encode_error(ErrorCode.OVERLOADED))
        elif draw < 0.12:
            commit.answer(RESEND)
        else:
            self._run_later(self._decide, commit)
            if draw < 0.13:
                commit.gateway.transport.abort()

    def _run_later(self, callback, *arguments) -> None:
        asyncio.get_running_loop().call_later(self._random.random() * 0.003, callback, *arguments)

    def _decide(self, commit: ReceivedCommit) -> None:
        self._watermark = max(self._watermark, commit.watermark)
        if commit.sequence not in self.decisions:
            is_chained = not commit.previous or self.decisions.get(commit.previous) is not None
            if is_chained and commit.sequence >= self._watermark and self._random.random() > 0.05:
                self.decisions[commit.sequence] = len(self.logs[commit.sender])
                self.logs[commit.sender].append(commit.text)
            else:
                self.decisions[commit.sequence] = None
        offset = self.decisions[commit.sequence]
        if self._random.random() < 0.1:
            self._run_later(commit.answer, RESEND)
        elif offset is None:
            self._run_later(commit.answer, ABORTED, encode_error(ErrorCode.ABORTED))
        else:
            self._run_later(commit.answer_offset, offset)


@pytest.mark.parametrize("seed", range(16))
async def test_commits_at_most_once_and_in_submission_order(cluster, client, seed):
    coordinator = FaultyCoordinator(seed)
    cluster.on_commit = coordinator.on_commit

    async def run_sender(sender):
        generator = random.Random(f"{seed}-{sender}")
        futures = []
        for index in range(12):
            timeout = generator.choice([0.005, 60, 60]) if index < 11 else 60
            if index == 11:
                await asyncio.wait(futures)
            client.discard_failed(sender)
            futures.append(client.commit(Transaction().append(sender, str(index)), timeout=timeout))
            await asyncio.sleep(generator.random() * 0.002)
        outcomes = await asyncio.gather(*futures, return_exceptions=True)
        log = coordinator.logs[sender]
        assert log == sorted(set(log), key=int)
        assert log[-1] == "11"
        for index, outcome in enumerate(outcomes):
            if not isinstance(outcome, TandemError):
                assert log[outcome.offsets[0]] == str(index)
            elif outcome.is_outcome_known:
                assert str(index) not in log

    await asyncio.gather(*(run_sender(f"sender-{index}") for index in range(10)))
    assert None in coordinator.decisions.values()


@pytest.mark.parametrize("seed", range(8))
async def test_retries_in_any_order_keep_the_order_of_the_first_calls(cluster, client, seed):
    coordinator = FaultyCoordinator(seed)
    cluster.on_commit = coordinator.on_commit
    generator = random.Random(seed)
    texts = list(map(str, range(12)))

    async def commit_until_stored(text):
        transaction = Transaction().append("sender", text)
        while True:
            try:
                return await client.commit(transaction, timeout=generator.choice([0.002, 60]))
            except TandemError:
                await asyncio.sleep(generator.random() * 0.002)

    await asyncio.wait_for(asyncio.gather(*map(commit_until_stored, texts)), 120)
    assert coordinator.logs["sender"] == texts
