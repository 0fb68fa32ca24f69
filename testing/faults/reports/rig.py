"""Starts real server processes for the scripts in this directory. Run those from a checkout's root.

TEST_PORT (default 24000) is the first of 20 ports; HTTP uses each node's port + 1000.
Exit codes: 0 if the behaviour is right, 1 while the bug shows, 2 if the test could not be staged.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import run_and_exit, wait_until

sys.dont_write_bytecode = True
PYTHON_CLIENT_PATH = os.path.abspath("clients/python/src")
sys.path.insert(0, PYTHON_CLIENT_PATH)
TANDEM = os.environ.get("TANDEM_BIN", os.path.abspath("bin/tandem"))
BASE_PORT = int(os.environ.get("TEST_PORT", "24000"))
IS_CONTROL = "--control" in sys.argv


def send_request(port, method, path, body=None, headers=None, timeout_s=10):
    """Returns the HTTP status and the JSON lines. The status is 0 without a complete response."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        if not (body is None or isinstance(body, (str, bytes))):
            body = json.dumps(body)
        connection.request(method, path, add_missing_keys(path, body), headers or {})
        response = connection.getresponse()
        lines = response.read().split(b"\n")
        return response.status, [json.loads(line) for line in lines if line.startswith(b"{")]
    except (OSError, http.client.HTTPException) as error:
        return 0, [{"status": "unknown", "error": type(error).__name__}]
    finally:
        connection.close()


class Cluster:
    """Nodes with default settings, apart from their addresses, `options` and `java_options`."""

    instances: ClassVar[list] = []

    def __init__(self, node_count=3, options=(), java_options="-XX:MaxRAM=2g", port=BASE_PORT):
        self.node_count, self.options, self.java_options = node_count, list(options), java_options
        self.port, self.processes, self.children, self.headers = port, {}, [], {}
        self.directory = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.continuity_directory = Path(
            tempfile.mkdtemp(prefix="test-continuity-", dir="/dev/shm")
        )
        Cluster.instances.append(self)
        self.cluster_id = None

    def get_address(self, node):
        return f"127.0.0.1:{self.port + node}"

    def get_addresses(self):
        return ",".join(map(self.get_address, range(self.node_count)))

    def get_data_directory(self, node):
        return self.directory / f"data-{node}"

    def read_log(self, node):
        return (self.directory / f"log-{node}").read_text(errors="replace")

    def start_nodes(self, *nodes, options=None, prefix=(), environment=None):
        for node in nodes:
            command = [
                *prefix,
                TANDEM,
                "server",
                "--data-dir",
                str(self.get_data_directory(node)),
                "--listen",
                self.get_address(node),
                "--join",
                self.get_addresses(),
                "--continuity-dir",
                str(self.continuity_directory),
                *(self.options if options is None else options),
            ]
            with (self.directory / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.get_data_directory(node))
                    | {"TANDEM_JAVA_OPTS": self.java_options}
                    | (environment or {}),
                )

    def form_cluster(self, *init_options):
        subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        self.start_nodes(*(node for node in range(self.node_count) if node not in self.processes))
        for node in range(self.node_count):
            wait_until(
                lambda node=node: (
                    not self.is_running(node) or self.send_request(node, "GET", "/ready")[0]
                ),
                60,
            )
            assert self.is_running(node), f"node {node} did not start: {self.read_log(node)[-500:]}"
        self.cluster_id = initialize_cluster(self.run_command, self.node_count, *init_options)
        assert self.wait_until_healthy(), "the new cluster is not healthy"
        return self

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def stop_nodes(self, *nodes, signal_number=signal.SIGTERM):
        self.signal_nodes(*nodes, signal_number=signal_number)
        return [self.processes[node].wait(60) for node in nodes]

    def kill_nodes(self, *nodes):
        return self.stop_nodes(*nodes, signal_number=signal.SIGKILL)

    def signal_nodes(self, *nodes, signal_number):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def run_command(self, *arguments, stdin="", timeout_s=90):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input=stdin,
                capture_output=True,
                text=True,
                timeout=timeout_s,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses()},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"no exit within {timeout_s} s")

    def start_child(self, command, **options):
        """Starts a process that `close` kills."""
        self.children.append(subprocess.Popen(command, **options))
        return self.children[-1]

    def send_request(self, node, method, path, body=None, headers=None, timeout_s=10):
        return send_request(
            self.port + 1000 + node, method, path, body, self.headers | (headers or {}), timeout_s
        )

    def get_status(self, node=0):
        code, lines = self.send_request(node, "GET", "/v1/status", timeout_s=4)
        return lines[0] if code == 200 else {}

    def wait_until_healthy(self, node=0, timeout_s=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), timeout_s)

    def describe_exits(self):
        """Returns one line for each node that has exited with an error."""
        lines = []
        for node, process in self.processes.items():
            if process.poll() not in (None, 0, -signal.SIGKILL):
                log = self.read_log(node)
                start = log.rfind(" ERROR ") if " ERROR " in log else max(0, len(log) - 400)
                lines.append(
                    f"node {node} exited with code {process.returncode}: "
                    f"{log[start : start + 1200]}"
                )
        return lines

    def close(self):
        print(*self.describe_exits(), sep="\n", end="\n" if self.describe_exits() else "")
        for process in [*self.children, *self.processes.values()]:
            process.kill()
            process.wait()
        self.processes.clear()
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.rmtree(self.continuity_directory, ignore_errors=True)


def run_test(scenario):
    run_and_exit(scenario, Cluster.instances)
