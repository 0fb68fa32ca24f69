"""Kills three nodes of a release under load, and archives their data for KilledReleaseTest.

Run it with the release's command and client; docs/internals/formats.md has the command line. Beside
the data directories, the archive has `transactions.jsonl`: what was submitted, and what the client
was told. With --features it also has `secret` and `token`.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import zipfile
from dataclasses import asdict, dataclass, field
from pathlib import Path

from local_cluster import TANDEM_COMMAND, find_base_port, run_tandem
from tandemlog import Client, CommitResult, ErrorCode, TandemError, Transaction, connect

STREAMS = [*(f"agent-{index}" for index in range(20)), "{tenant}-a", "{tenant}-b", "{", "{}"]
COUNTER = "counter"
DELETED = "deleted"
SECRET = "the-secret-of-this-test"
# Makes a record long enough for a client to compress it.
PADDING = " " * 300
SERVER_OPTIONS = [
    "--memory=256MiB",
    "--segment-size=1MiB",
    "--checkpoint-interval=1s",
    "--http-listen=off",
    "--key-window=36500d",
]


@dataclass
class Submission:
    """One transaction. Every tenth sets the cursor "last" of its sender, `streams[0]`."""

    index: int
    streams: list[str]
    is_keyed: bool
    # If not -1, the transaction raises the cursor "count" of COUNTER from this value.
    expected_count: int
    outcome: str = "unknown"
    timestamp: int = 0
    offsets: list[int] = field(default_factory=list)

    def create_transaction(self) -> Transaction:
        transaction = Transaction(idempotency_key=f"key-{self.index}" if self.is_keyed else None)
        for stream in self.streams:
            transaction.append(stream, str(self.index) + ("" if self.is_keyed else PADDING))
        if self.expected_count >= 0:
            transaction.expect_cursor(COUNTER, "count", self.expected_count)
            transaction.set_cursor(COUNTER, "count", self.expected_count + 1)
        if self.index % 10 == 0:
            transaction.set_cursor(self.streams[0], "last", self.index)
        return transaction


class Load:
    def __init__(self, clients: list[Client]) -> None:
        self.submissions: list[Submission] = []
        self._clients = clients
        self._count = 0

    async def submit_transactions(self, rate: float, seconds: float) -> None:
        for _ in range(round(seconds * 200)):
            for _ in range(round(rate / 200)):
                self._submit_transaction()
            await asyncio.sleep(0.005)

    def _submit_transaction(self) -> None:
        streams = random.sample(STREAMS, random.choice([1, 2, 2, 2, 3, 5]))
        streams += random.choices([[], [COUNTER], [DELETED]], [90, 8, 2])[0]
        expected_count = self._count if COUNTER in streams else -1
        submission = Submission(
            len(self.submissions), streams, random.random() < 0.5, expected_count
        )
        self.submissions.append(submission)
        client = self._clients[STREAMS.index(streams[0]) % len(self._clients)]
        result = client.commit(submission.create_transaction(), timeout=3600)
        result.add_done_callback(lambda _: self._record_outcome(submission, result))

    def _record_outcome(self, submission: Submission, result: asyncio.Future[CommitResult]) -> None:
        try:
            submission.timestamp, submission.offsets, _ = result.result()
            submission.outcome = "committed"
            self._count = max(self._count, submission.expected_count + 1)
        except TandemError as error:
            if error.code in (ErrorCode.CONDITION_FAILED, ErrorCode.STREAM_DELETED):
                submission.outcome = "failed"


def start_nodes(
    command: str, directory: Path, addresses: list[str]
) -> list[subprocess.Popen[bytes]]:
    options = [f"--join={','.join(addresses)}", *SERVER_OPTIONS]
    # The default heap is a share of the machine's memory, which a node touches before it listens.
    environment = {**os.environ, "TANDEM_JAVA_OPTS": "-Xms512m -Xmx512m"}
    nodes = []
    for index, address in enumerate(addresses):
        arguments = [f"--data-dir={directory}/node-{index}", f"--listen={address}", *options]
        nodes.append(subprocess.Popen([command, "server", *arguments], env=environment))
    return nodes


async def wait_until_healthy(client: Client) -> None:
    while not (await client.run_admin_command("status", {})).get("healthy"):
        await asyncio.sleep(0.2)


async def use_features(address: str, directory: Path) -> None:
    """Stores the state that release 0.3.0 has added, as KilledReleaseTest expects it."""

    async def run_command(command: str) -> str:
        return await asyncio.to_thread(run_tandem, *command.split(), "--servers", address)

    # An explicit codec fails without zstd, where the load's clients would not compress.
    async with connect(address, credential=SECRET, compression="zstd") as client:
        first = Transaction().append("job/{7}", "first").append("job/{7}", "second" * 100)
        await client.commit(first.set_cursor("job/{7}", "lease", 1))
        token, *_ = await asyncio.gather(
            run_command("token create viewer --allow read:job/ --expires-in 36500d"),
            run_command("quota set --prefix limited/ --max-stored 1GB --record-rate 5000"),
            run_command("retention set --prefix job/ --max-idle 36500d"),
            run_command("partition split 0"),
        )
        (directory / "token").write_text(token.strip())
        last = Transaction().trim("job/{7}", 1).remove_cursor("job/{7}", "lease")
        await client.commit(last.set_metadata("job/{7}", {"status": "done"}).close("job/{7}"))


async def run_until_paused(
    load: Load, client: Client, nodes: list[subprocess.Popen[bytes]], rate: float
) -> None:
    await asyncio.gather(client.delete(DELETED), load.submit_transactions(rate, 0.1))
    # A paused leader leaves transactions in doubt. The last node logs entries that no other has.
    for node in nodes:
        await load.submit_transactions(max(rate, 1000), 0.1)
        node.send_signal(signal.SIGSTOP)


async def write_data(directory: Path, rate: float, seconds: float, has_features: bool) -> None:
    base_port = find_base_port(3)
    addresses = [f"127.0.0.1:{base_port + index}" for index in range(3)]
    # Only a cluster with a secret creates tokens.
    credential = SECRET if has_features else None
    if has_features:
        os.environ["TANDEM_SECRET_FILE"] = str(directory / "secret")
        (directory / "secret").touch(0o600)
        (directory / "secret").write_text(SECRET)
    clients = [Client(address, credential=credential, pin_gateway=True) for address in addresses]
    load = Load(clients)
    nodes = start_nodes(TANDEM_COMMAND, directory, addresses)
    try:
        run_tandem(
            "cluster",
            "init",
            "--servers",
            addresses[0],
            "--partitions=6",
            "--expected-nodes=3",
            "--timeout=60",
        )
        await wait_until_healthy(clients[0])
        await clients[0].commit(Transaction().append(DELETED, "first"))
        await load.submit_transactions(rate, seconds)
        if has_features:
            features = asyncio.create_task(use_features(addresses[0], directory))
            while not features.done():
                await load.submit_transactions(rate, 0.1)
            await features
        await run_until_paused(load, clients[0], nodes, rate)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
        for client in clients:
            # Since release 0.3.0, close() waits for unfinished commits unless it is cancelled.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(client.close(), 1)
    lines = (json.dumps(asdict(submission)) + "\n" for submission in load.submissions)
    (directory / "transactions.jsonl").write_text("".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", type=Path)
    parser.add_argument("--rate", type=float, default=200, help="transactions per second")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--features", action="store_true", help="use those of release 0.3.0")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(
            write_data(Path(directory), arguments.rate, arguments.seconds, arguments.features)
        )
        with zipfile.ZipFile(arguments.archive, "w", zipfile.ZIP_DEFLATED) as archive:
            for path in sorted(Path(directory).rglob("*")):
                # RocksDB's diagnostic logs hold the writer's host name and paths.
                if not path.name.startswith("LOG"):
                    archive.write(path, path.relative_to(directory))


if __name__ == "__main__":
    main()
