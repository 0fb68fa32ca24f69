"""Records the product's own client, through `tandem commit` and `tandem follow`."""

import asyncio
import json
import os
import time
from asyncio.subprocess import PIPE, Process
from pathlib import Path

from .connection import Endpoint
from .history import COMMITTED, DUPLICATE, Follow, History, Submission, create_payload

LAUNCHER = str(Path(__file__).resolve().parents[2] / "bin" / "tandem")


async def start_command(endpoint: Endpoint, *arguments: str) -> Process:
    environment = {**os.environ, "TANDEM_SERVERS": ",".join(endpoint.addresses)}
    if endpoint.credential:
        environment["TANDEM_TOKEN"] = endpoint.credential
    if endpoint.ca_file:
        environment["TANDEM_TLS_CA"] = endpoint.ca_file
    return await asyncio.create_subprocess_exec(
        LAUNCHER, *arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE, env=environment, limit=2**24
    )


async def run_command(endpoint: Endpoint, *arguments: str) -> str:
    process = await start_command(endpoint, *arguments)
    output, errors = await process.communicate()
    if process.returncode != 0:
        raise RuntimeError(
            f"tandem {arguments} exited with {process.returncode}: {errors[-500:]!r}"
        )
    return output.decode()


async def read_line(process: Process) -> bytes:
    """Returns the next output line. The process is not expected to end."""
    assert process.stdout is not None
    assert process.stderr is not None
    line = await process.stdout.readline()
    if not line:
        raise RuntimeError(f"a tandem command ended: {(await process.stderr.read())[-500:]!r}")
    return line


class CommitCommand:
    def __init__(self, process: Process, history: History) -> None:
        self.process = process
        self.pending: dict[int, Submission] = {}
        self._history = history
        self._line_count = 0

    def submit(self, submission: Submission) -> None:
        assert self.process.stdin is not None
        submission.client = "command-line"
        submission.submit_time = time.monotonic()
        self._history.submissions.append(submission)
        self._line_count += 1
        self.pending[self._line_count] = submission
        appends = [
            {"stream": stream, "data": create_payload(submission.content_id, index, size).decode()}
            for index, (stream, size) in enumerate(
                zip(submission.streams, submission.sizes, strict=True)
            )
        ]
        line = {"appends": appends, "idempotency_key": submission.key or None}
        self.process.stdin.write(json.dumps(line).encode() + b"\n")

    async def record_results(self) -> None:
        while True:
            result = json.loads(await read_line(self.process))
            submission = self.pending.pop(result["line"])
            submission.result_time = time.monotonic()
            submission.status, submission.error = result["status"], result.get("error", "")
            if submission.status == COMMITTED:
                submission.status = DUPLICATE if result["duplicate"] else COMMITTED
                submission.timestamp = int(result["timestamp"])
                submission.offsets = result["offsets"]


async def record_follow_command(process: Process, streams: list[str], history: History) -> None:
    follow_ids = {
        stream: history.add_follow(
            Follow(stream, "offset", 0, time.monotonic(), start_offset=0, must_reach_tail=True)
        )
        for stream in streams
    }
    while True:
        record = json.loads(await read_line(process))
        client_id, _, sequence = record["transaction"].partition("-")
        transaction_id = f"{client_id:0>16}-{sequence}"
        fields = (record["offset"], int(record["timestamp"]), transaction_id, record["sender"])
        data = record.get("data", "").encode()
        history.add_delivery(follow_ids[record["stream"]], time.monotonic(), fields, data)
