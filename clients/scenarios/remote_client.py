"""A client of any language, called through its driver (docs/internals/testing.md)."""

import asyncio
import itertools
import json

from tandemlog import CommitResult, ErrorCode, TandemError

_ids = itertools.count(1)


class Driver:
    """A process that starts the calls in the order of their lines, and prints their outcomes."""

    def __init__(self, process):
        self._process = process
        self._futures = {}
        self._reader = asyncio.create_task(self._read_outcomes())

    @classmethod
    async def start(cls, command):
        pipe = asyncio.subprocess.PIPE
        return cls(
            await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, limit=1 << 26)
        )

    def start_call(self, name, convert_result=lambda result: result, **arguments):
        call_id, future = next(_ids), asyncio.get_running_loop().create_future()
        # A scenario may leave a call that its client's end then fails.
        future.add_done_callback(lambda _: future.cancelled() or future.exception())
        self._futures[call_id] = future, convert_result
        line = json.dumps({"id": call_id, "name": name, **arguments})
        self._process.stdin.write(f"{line}\n".encode())
        return future

    async def stop(self):
        self._process.kill()
        await self._process.wait()
        await self._reader

    async def _read_outcomes(self):
        async for line in self._process.stdout:
            outcome = json.loads(line)
            future, convert_result = self._futures.pop(outcome["id"])
            if future.cancelled():
                continue
            if "error" in outcome:
                code = ErrorCode[outcome["error"].pop("code")]
                future.set_exception(TandemError(code, **outcome["error"]))
            else:
                future.set_result(convert_result(outcome.get("result")))
        for future, _ in self._futures.values():
            if not future.done():
                future.set_exception(EOFError("the driver has exited"))


class Transaction:
    """A driver builds one object for each id, so a second commit is a retry."""

    def __init__(self, **options):
        self.fields = {"id": next(_ids), **options, "operations": []}

    def append(self, stream, text, expected_offset=None):
        return self._add_operation("append", stream, text=text, expected_offset=expected_offset)

    def set_cursor(self, stream, cursor, value):
        return self._add_operation("set_cursor", stream, cursor=cursor, value=value)

    def remove_cursor(self, stream, cursor):
        return self._add_operation("remove_cursor", stream, cursor=cursor)

    def _add_operation(self, name, stream, **fields):
        fields = {key: value for key, value in fields.items() if value is not None}
        self.fields["operations"].append({"name": name, "stream": stream, **fields})
        return self


class RemoteClient:
    """Each method starts its call at once, and returns a future. Timeouts are in seconds."""

    def __init__(self, driver):
        self._driver = driver
        self._id = next(_ids)

    def start_call(self, name, *converter, **arguments):
        return self._driver.start_call(name, *converter, client=self._id, **arguments)

    def connect(
        self,
        servers,
        timeout=60,
        silence_timeout=60,
        credential="",
        fail_fast=False,
        submission_buffer_bytes=64 << 20,
        follow_buffer_bytes=16 << 20,
    ):
        return self.start_call(
            "connect",
            servers=servers,
            timeout_ms=round(timeout * 1000),
            silence_timeout_ms=round(silence_timeout * 1000),
            credential=credential,
            fail_fast=fail_fast,
            submission_buffer_bytes=submission_buffer_bytes,
            follow_buffer_bytes=follow_buffer_bytes,
        )

    def commit(self, transaction, timeout=60):
        return self.start_call(
            "commit",
            lambda result: CommitResult(**result),
            transaction=transaction.fields,
            timeout_ms=round(timeout * 1000),
        )

    def discard_failed(self, sender):
        return self.start_call("discard_failed", stream=sender)

    def wait_writable(self):
        return self.start_call("wait_writable")

    def stat(self, stream):
        return self.start_call("stat", stream=stream)

    def trim(self, stream, offset):
        return self.start_call("trim", stream=stream, offset=offset)

    def delete(self, stream):
        return self.start_call("delete", stream=stream)

    def read(self, streams, start="earliest", limit=1 << 40):
        """Returns the stream and the offset of each record."""
        return self.start_call("read", streams=streams, start=str(start), limit=limit)

    def follow(self, stream, start="earliest"):
        follow = RemoteFollow(self)
        self.start_call("follow", follow=follow.id, stream=stream, start=str(start))
        return follow

    def close(self):
        return self.start_call("close")

    def abort(self):
        return self.start_call("abort")


class RemoteFollow:
    """Consumes only the records that a scenario takes."""

    def __init__(self, client):
        self._client = client
        self.id = next(_ids)

    def take_records(self, count):
        """Returns the offset and next_position of `count` records, or fewer if the stream ends."""
        return self._client.start_call("take_records", follow=self.id, count=count)

    async def take_offsets(self, count):
        return [record["offset"] for record in await self.take_records(count)]

    def close(self):
        return self._client.start_call("close_follow", follow=self.id)
