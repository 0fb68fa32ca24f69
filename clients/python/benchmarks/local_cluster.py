"""Node processes on loopback, run through the tandem command."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Self

TANDEM_COMMAND = os.environ.get("TANDEM_COMMAND", str(Path(__file__).parents[3] / "bin/tandem"))

_HTTP_PORT_DISTANCE = 1000


def run_tandem(*arguments: object, **environment: str) -> str:
    """Returns the command's standard output. `environment` adds to this process's variables."""
    command = [TANDEM_COMMAND, *map(str, arguments)]
    return subprocess.run(
        command, check=True, stdout=subprocess.PIPE, text=True, env=os.environ | environment
    ).stdout


def find_base_port(node_count: int) -> int:
    """Returns free ports below the ephemeral range, so that a restarted node finds its own free."""
    for base_port in random.sample(range(14_000, 15_000 - node_count), 100):
        with contextlib.ExitStack() as sockets, contextlib.suppress(OSError):
            for port in range(base_port, base_port + node_count):
                for distance in (0, _HTTP_PORT_DISTANCE):
                    sockets.enter_context(socket.socket()).bind(("127.0.0.1", port + distance))
            return base_port
    raise OSError(f"found no {node_count} consecutive free ports from 14000 to 15000")


class LocalCluster:
    def __init__(self, directory: Path, node_count: int, options: Sequence[object] = ()) -> None:
        base_port = find_base_port(node_count)
        self.directory = directory
        self.addresses = [f"127.0.0.1:{base_port + index}" for index in range(node_count)]
        self._options = ["--nodes", node_count, "--base-port", base_port, *options]
        self._continuity_directory = tempfile.TemporaryDirectory(prefix="tandem-", dir="/dev/shm")

    def __enter__(self) -> Self:
        self.start_nodes()
        return self

    def __exit__(self, *exception_info: object) -> None:
        run_tandem("cluster", "stop", "--dir", self.directory)
        self._continuity_directory.cleanup()

    def start_nodes(self) -> None:
        """Starts the nodes that are not running, and returns when they accept writes."""
        arguments = ["cluster", "start", "--dir", self.directory, *self._options]
        run_tandem(*arguments, TANDEM_CONTINUITY_DIR=self._continuity_directory.name)

    def send_signal(self, address: str, signal_number: signal.Signals) -> None:
        pid_file = self.directory / f"node-{self.addresses.index(address)}" / "pid"
        os.kill(int(pid_file.read_text().split()[0]), signal_number)
