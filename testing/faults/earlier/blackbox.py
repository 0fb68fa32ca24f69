"""A local cluster driven through the command line. Run the scripts from the project's root."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

TANDEM = os.environ.get("TANDEM_BIN", "bin/tandem")
BASE_PORT = 9400
STREAMS = [f"agent-{index}" for index in range(300)]


class ViolationError(Exception):
    pass


def require(condition: object, message: str) -> None:
    if not condition:
        raise ViolationError(message)


def wait_until(predicate: Callable[[], object], timeout_s: float, message: str) -> None:
    deadline = time.time() + timeout_s
    while not predicate():
        require(time.time() < deadline, f"timeout after {timeout_s} s: {message}")
        time.sleep(0.2)


def parse_json_lines(text: str) -> list[dict]:
    return [json.loads(line) for line in text.split("\n")[:-1] if line]


class Cluster:
    def __init__(self, node_count: int) -> None:
        self.node_count = node_count
        self.directory = Path(tempfile.mkdtemp(prefix="tandem-check-"))
        self.servers = ",".join(f"127.0.0.1:{BASE_PORT + index}" for index in range(node_count))
        self.children: list[subprocess.Popen] = []
        self.paused_pids: set[int] = set()

    def run(
        self, *arguments: str, stdin: str = "", timeout_s: float = 60
    ) -> subprocess.CompletedProcess:
        return subprocess.run(
            [TANDEM, *arguments],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env=os.environ | {"TANDEM_SERVERS": self.servers},
        )

    def spawn(self, *arguments: str, servers: str | None = None) -> tuple[subprocess.Popen, Path]:
        output = self.directory / f"client-{len(self.children)}.out"
        self.children.append(
            subprocess.Popen(
                [TANDEM, *arguments],
                stdin=subprocess.PIPE,
                stdout=output.open("w"),
                stderr=subprocess.DEVNULL,
                text=True,
                env=os.environ | {"TANDEM_SERVERS": servers or self.servers},
                start_new_session=True,
            )
        )
        return self.children[-1], output

    def start(self) -> None:
        result = self.run(
            "cluster",
            "start",
            "--nodes",
            str(self.node_count),
            "--partitions",
            "48",
            "--dir",
            str(self.directory / "cluster"),
            "--base-port",
            str(BASE_PORT),
            timeout_s=600,
        )
        require(result.returncode == 0, f"cluster start failed: {result.stderr[-200:]}")

    def close(self) -> None:
        for pid in self.paused_pids:
            os.kill(pid, signal.SIGCONT)
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        self.run("cluster", "stop", "--dir", str(self.directory / "cluster"))
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_data_directory(self, node: int) -> Path:
        return self.directory / "cluster" / f"node-{node}" / "data"

    def signal_node(self, node: int, signal_number: int) -> None:
        pid = int((self.get_data_directory(node).parent / "pid").read_text())
        os.kill(pid, signal_number)
        (self.paused_pids.add if signal_number == signal.SIGSTOP else self.paused_pids.discard)(pid)
        time.sleep(0.3)

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            result = self.run("status", "--json")
            return result.returncode == 0 and json.loads(result.stdout)["healthy"]

        wait_until(is_healthy, 40, "status is not healthy")

    def commit(self, transactions: list[dict]) -> list[dict]:
        output = self.run(
            "commit", stdin="".join(json.dumps(item) + "\n" for item in transactions)
        ).stdout
        results = sorted(parse_json_lines(output), key=lambda result: result["line"])
        require(
            len(results) == len(transactions),
            f"{len(results)} results for {len(transactions)} transactions",
        )
        return results
