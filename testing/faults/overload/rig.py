"""Real server processes for the scripts in this directory. Run the scripts from a checkout's root.

TEST_PORT is the first of 100 ports. TEST_LOG_DIRECTORY, if set, receives a copy of the nodes' logs.
Exit codes: 0 the behaviour is right, 1 the bug showed, 2 the scenario could not be staged.
"""

from __future__ import annotations

import http.client
import json
import os
import re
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
from rigs.common import log_step, run_and_exit, wait_until  # noqa: F401

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
TANDEM = "bin/tandem"
BASE_PORT = int(os.environ.get("TEST_PORT", "16000"))
HTTP_PORT_OFFSET = 50
IS_CONTROL = "--control" in sys.argv


class Cluster:
    """Every server setting is the default, but for the addresses, `options` and `java_options`."""

    opened: ClassVar[list[Cluster]] = []

    def __init__(self, size=3, options=(), java_options="-XX:MaxRAM=2g"):
        self.size, self.options, self.java_options = size, list(options), java_options
        self.processes, self.clients, self.node_java_options = {}, [], {}
        self.root = Path(tempfile.mkdtemp(prefix="tandem-overload-"))
        self.continuity_directory = tempfile.mkdtemp(prefix="tandem-overload-", dir="/dev/shm")
        Cluster.opened.append(self)
        self.cluster_id = None

    def get_addresses(self, nodes=None):
        return ",".join(
            f"127.0.0.1:{BASE_PORT + node}"
            for node in (range(self.size) if nodes is None else nodes)
        )

    def read_log(self, node):
        return (self.root / f"node-{node}.log").read_text(errors="replace")

    def start_nodes(self, *nodes):
        for node in nodes:
            java_options = self.node_java_options.get(node, self.java_options)
            with (self.root / f"node-{node}.log").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [
                        TANDEM,
                        "server",
                        "--data-dir",
                        str(self.root / f"data-{node}"),
                        "--listen",
                        self.get_addresses([node]),
                        "--http-listen",
                        f"127.0.0.1:{BASE_PORT + HTTP_PORT_OFFSET + node}",
                        "--continuity-dir",
                        self.continuity_directory,
                        "--join",
                        self.get_addresses(range(min(3, self.size))),
                        *self.options,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.root / f"data-{node}")
                    | {
                        "TANDEM_JAVA_OPTS": f"{java_options} -Djava.io.tmpdir={self.root} "
                        f"-XX:ErrorFile={self.root}/crash-%p.log"
                    },
                )

    def form_cluster(self, *init_options):
        subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        self.start_nodes(*range(self.size))
        self.cluster_id = initialize_cluster(self.run_command, self.size, *init_options)
        assert self.wait_healthy(), "the new cluster is not healthy"
        return self

    def get_exited_nodes(self):
        """Returns {node: exit code} for the nodes that are not running."""
        return {
            node: process.poll()
            for node, process in self.processes.items()
            if process.poll() is not None
        }

    def get_error_lines(self, node):
        return [
            line[:240]
            for line in self.read_log(node).splitlines()
            if re.search(r"ERROR|OutOf\w*MemoryError|^java\.|fatal error", line)
        ]

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def run_command(self, *arguments, timeout_seconds=90):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input="",
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses()},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def start_client(self, command, environment=None, **popen_options):
        self.clients.append(
            subprocess.Popen(
                command,
                text=True,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses()} | (environment or {}),
                **popen_options,
            )
        )
        return self.clients[-1]

    def start_java_client(self, source_name, *arguments, heap="2g", **popen_options):
        """Runs the single-file program `source_name` of this directory with the client library
        of the checkout that has `TANDEM`.
        """
        builds = Path(TANDEM).parent.parent / ".build"
        library_directory = max(builds.glob("*/lib"), key=lambda path: path.stat().st_mtime)
        return self.start_client(
            [
                f"{os.environ['JAVA_HOME']}/bin/java",
                f"-Xmx{heap}",
                "-XX:+UseParallelGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                # A client that cannot load zstd sends constant bytes uncompressed, in any release.
                "-DZstdNativePath=/dev/null/none",
                "-cp",
                f"{library_directory}/*",
                str(Path(__file__).parent / source_name),
                *map(str, arguments),
            ],
            **popen_options,
        )

    def send_http(self, node, method, path, body=None, headers=None, timeout_seconds=10):
        """Returns (status, text). The status is 0 if no complete response came."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", BASE_PORT + HTTP_PORT_OFFSET + node, timeout=timeout_seconds
        )
        try:
            connection.request(method, path, add_missing_keys(path, body), headers or {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def get_status(self):
        for node in self.processes:
            code, text = self.send_http(node, "GET", "/v1/status", timeout_seconds=4)
            if code == 200:
                return json.loads(text)
        return {}

    def get_counters(self, node):
        text = self.send_http(node, "GET", "/metrics")[1]
        return {
            name: int(float(value))
            for name, value in re.findall(
                r'^tandem_events_total\{\w+="(.*)"\} (\S+)$', text, re.MULTILINE
            )
        }

    def wait_healthy(self, timeout_seconds=60):
        return wait_until(lambda: self.get_status().get("healthy"), timeout_seconds)

    def count_probe_commits(self, timeout_seconds=10):
        """Returns how many of 100 small commits to different streams succeed, at the first node
        that answers.
        """
        body = "\n".join(
            json.dumps({"appends": [{"stream": f"probe-{index}", "data": "x"}]})
            for index in range(100)
        )
        for node in self.processes:
            code, text = self.send_http(
                node,
                "POST",
                f"/v1/commit?timeout_ms={timeout_seconds * 1000}",
                body,
                {"Content-Type": "application/x-ndjson"},
                timeout_seconds + 5,
            )
            if code == 200:
                return sum(
                    json.loads(line)["status"] == "committed"
                    for line in text.splitlines()
                    if line.startswith("{")
                )
        return 0

    def close(self):
        for process in [*self.clients, *self.processes.values()]:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("TEST_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.root.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.root, ignore_errors=True)
        shutil.rmtree(self.continuity_directory, ignore_errors=True)


def run_scenario(scenario):
    run_and_exit(scenario, Cluster.opened)
