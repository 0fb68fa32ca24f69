"""Checks the documented limits and the rules of trim and delete, at their boundaries."""

import asyncio
import time

from .client import Client
from .connection import Endpoint, stop_task
from .history import COMMITTED, DUPLICATE, KEY_MISMATCH, Follow, History, Submission
from .wire import RETRYABLE_ERRORS, ServerError
from .workload import wait_until

MIB = 2**20
LABEL_BYTES = len("c#0|")


class ContractCheck:
    """All requests share one connection, which an invalid request must leave usable."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._client = Client(endpoint, History())
        self._prefix = f"audit/{time.time_ns():x}/"
        self._violations: list[str] = []

    async def run(self) -> list[str]:
        """Returns the violations."""
        task = asyncio.create_task(self._client.run())
        try:
            await self._check_limits()
            await self._check_deletion()
            await self._check_unused_name()
        finally:
            await stop_task(task)
        return self._violations

    def _expect_value(self, description: str, actual: object, expected: object) -> None:
        if actual != expected:
            self._violations.append(f"{description}: {actual!r}, expected {expected!r}")

    async def _commit(self, names: list[str], size: int = 0, key: str = "") -> Submission:
        streams = [self._prefix + name for name in names]
        while True:
            submission = Submission("", "c", streams[0], streams, [size] * len(streams), key)
            await self._client.submit(submission).wait()
            if submission.error not in RETRYABLE_ERRORS:
                return submission
            await asyncio.sleep(0.1)

    async def _check_limits(self) -> None:
        name_bytes = 255 - len(self._prefix)
        many_names = [f"wide-{index}" for index in range(1025)]
        cases = [
            ("a name of 255 bytes", ["n" * name_bytes], 0, True),
            ("a name of 256 bytes", ["n" * (name_bytes - 1) + "\u00e9"], 0, False),
            ("a control character in a name", ["line\n"], 0, False),
            ("a record of 4 MiB", ["large"], 4 * MIB - LABEL_BYTES, True),
            ("a record of 4 MiB + 1", ["large"], 4 * MIB - LABEL_BYTES + 1, False),
            ("a transaction just under 16 MiB", many_names[:4], 4 * MIB - 1024, True),
            ("a transaction just over 16 MiB", many_names[:5], 16 * MIB // 5, False),
            ("1,024 streams", many_names[:1024], 0, True),
            ("1,025 streams", many_names, 0, False),
            ("10,000 records", ["long"] * 10_000, 0, True),
            ("10,001 records", ["long"] * 10_001, 0, False),
        ]
        for description, names, size, is_valid in cases:
            submission = await self._commit(names, size)
            is_rejected = submission.error in ("INVALID_REQUEST", "LIMIT_EXCEEDED")
            outcome = (submission.status == COMMITTED, is_rejected)
            self._expect_value(
                f"{description} ({submission.error})", outcome, (is_valid, not is_valid)
            )
        streams = [self._prefix + name for name in ("large", "wide-0", "wide-4", "long")]
        stat = await self._client.stat_streams(streams, is_snapshot=True)
        next_offsets = [state.next_offset for state in stat.states]
        self._expect_value("next offsets after the limit cases", next_offsets, [1, 2, 1, 10_000])

    async def _check_deletion(self) -> None:
        names, stream = ["sender", "receiver"], self._prefix + "sender"
        original = await self._commit(names, key="key")
        await self._client.trim_stream(stream, 1)
        repeat = await self._commit(names, key="key")
        self._expect_value(
            "a key after a trim", get_result(repeat), (DUPLICATE, original.timestamp)
        )
        follow = Follow(stream, "tail", 0, 0)
        self._client.open_follow(follow)
        await wait_until("a follow opens", lambda: follow.start_offset is not None)
        await self._client.delete_stream(stream)
        await wait_until("a delete ends a follow", lambda: bool(follow.end_error))
        self._expect_value("a follow of a deleted stream", follow.end_error, "STREAM_DELETED")
        for size, status in ((0, DUPLICATE), (1, KEY_MISMATCH)):
            repeat = await self._commit(names, size, key="key")
            self._expect_value(
                "a key after a delete", get_result(repeat), (status, original.timestamp)
            )
        for order in (names, names[::-1]):
            error = (await self._commit(order)).error
            self._expect_value("an append to a deleted stream", error, "STREAM_DELETED")
        stat = await self._client.stat_streams(original.streams, is_snapshot=False)
        offsets = [(state.first_offset, state.next_offset) for state in stat.states]
        self._expect_value("offsets after a delete", offsets, [(1, 1), (0, 1)])

    async def _check_unused_name(self) -> None:
        stream = self._prefix + "unused"
        try:
            await self._client.delete_stream(stream)
            error = ""
        except ServerError as failure:
            error = failure.name
        self._expect_value("a delete of an unused name", error, "STREAM_NOT_FOUND")
        self._expect_value(
            "an append after that delete", (await self._commit(["unused"])).status, COMMITTED
        )
        follow = Follow(stream, "earliest", 0, 0, record_limit=0)
        self._client.open_follow(follow)
        await wait_until("a follow opens", lambda: follow.start_offset is not None)
        await self._client.delete_stream(stream)
        await wait_until("a delete ends a follow", lambda: bool(follow.end_error))
        self._expect_value("a follow that is behind a delete", follow.end_error, "OFFSET_TRIMMED")


def get_result(submission: Submission) -> tuple[str, int]:
    return submission.error or submission.status, submission.timestamp
