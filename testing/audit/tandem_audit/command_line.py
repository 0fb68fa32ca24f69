"""Records the product's Java and TypeScript clients, through processes that print JSON lines."""

import asyncio
import json
import os
from asyncio.subprocess import PIPE, Process
from pathlib import Path

from .connection import Endpoint
from .history import History, Submission
from .json_formats import encode_transaction, record_delivery, record_result

PROJECT_DIRECTORY = Path(os.environ.get("AUDIT_PROJECT", Path(__file__).resolve().parents[3]))
LAUNCHER = str(PROJECT_DIRECTORY / "bin" / "tandem")
REPEAT_TIMEOUT_SECONDS = 120


class CommandError(RuntimeError):
    """A command's exit code was not 0."""


async def start_command(endpoint: Endpoint, *arguments: str) -> Process:
    return await start_process(endpoint, LAUNCHER, *arguments)


async def start_typescript(endpoint: Endpoint, *arguments: str) -> Process:
    script = Path(__file__).with_name("typescript_client.mjs")
    return await start_process(endpoint, "node", str(script), *arguments)


async def start_process(endpoint: Endpoint, *command: str) -> Process:
    environment = {**os.environ, "TANDEM_SERVERS": ",".join(endpoint.addresses)}
    if endpoint.credential:
        environment["TANDEM_TOKEN"] = endpoint.credential
    if endpoint.ca_file:
        environment["TANDEM_TLS_CA"] = endpoint.ca_file
    return await asyncio.create_subprocess_exec(
        *command, stdin=PIPE, stdout=PIPE, stderr=PIPE, env=environment, limit=2**24
    )


async def run_command(endpoint: Endpoint, *arguments: str) -> str:
    process = await start_command(endpoint, *arguments)
    output, errors = await process.communicate()
    if process.returncode != 0:
        raise CommandError(
            f"tandem {arguments} exited with {process.returncode}: {errors[-500:]!r}"
        )
    return output.decode()


async def repeat_command(endpoint: Endpoint, *arguments: str) -> str:
    """Runs an idempotent command until it succeeds, as an operator would during an outage."""
    async with asyncio.timeout(REPEAT_TIMEOUT_SECONDS):
        while True:
            try:
                return await run_command(endpoint, *arguments)
            except CommandError as error:
                print(f"        repeating: {error}")
                await asyncio.sleep(1)


async def read_line(process: Process) -> bytes:
    """Returns the next output line. The process is not expected to end."""
    assert process.stdout is not None
    assert process.stderr is not None
    line = await process.stdout.readline()
    if not line:
        raise RuntimeError(f"a tandem command ended: {(await process.stderr.read())[-500:]!r}")
    return line


class CommitCommand:
    def __init__(self, process: Process, history: History, name: str) -> None:
        self.process = process
        self._name = name
        self.pending: dict[int, Submission] = {}
        self._history = history
        self._line_count = 0

    def submit(self, submission: Submission) -> None:
        assert self.process.stdin is not None
        self._history.add_submission(submission, self._name)
        self._line_count += 1
        self.pending[self._line_count] = submission
        self.process.stdin.write(encode_transaction(submission) + b"\n")

    async def record_results(self) -> None:
        while True:
            result = json.loads(await read_line(self.process))
            record_result(self._history, self.pending.pop(result["line"]), result)


async def record_follow_command(process: Process, streams: list[str], history: History) -> None:
    follow_ids = history.add_permanent_follows(streams)
    while True:
        record = json.loads(await read_line(process))
        record_delivery(history, follow_ids[record["stream"]], record)
