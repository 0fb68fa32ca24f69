"""Server processes, commands and HTTP calls for scripts that move or damage nodes.
 Run from a checkout's root.

TEST_PORT is the first of 100 ports.
TEST_KEEP=1 keeps the temporary directory. Exit codes: 0 correct, 1 the bug shows, 2 not staged.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster, set_cluster
from idempotency_keys import add_missing_keys
from rigs.common import log_step, run_and_exit, wait_until

sys.path.insert(0, "clients/python/src")
TANDEM = os.path.abspath("bin/tandem")
BASE_PORT = int(os.environ.get("TEST_PORT", "22000"))
HTTP_PORT_OFFSET = 50
IS_CONTROL = "--control" in sys.argv


class Servers:
    """A node index selects a data directory and, unless `ports` has an entry for it, a port. Index
    0 gets node id 1. An empty node joins its entry of `cluster_ids`, or else the first cluster.
    """

    instances: ClassVar[list] = []

    def __init__(self, options=()):
        self.options, self.processes = list(options), {}
        self.root = Path(tempfile.mkdtemp(prefix="tandem-operator-"))
        self.memory_root = Path(tempfile.mkdtemp(prefix="tandem-operator-", dir="/dev/shm"))
        self.ports = {}
        self.java_options = "-XX:MaxRAM=1g -XX:TieredStopAtLevel=1"
        Servers.instances.append(self)
        self.cluster_id = None
        self.cluster_ids = {}

    def get_address(self, node):
        return f"127.0.0.1:{self.ports.get(node, BASE_PORT + node)}"

    def get_listen_address(self, node):
        return self.get_address(node)

    def get_addresses(self, nodes):
        return ",".join(map(self.get_address, nodes))

    def get_data_directory(self, node):
        return self.root / f"data-{node}"

    def read_log(self, node):
        return (self.root / f"log-{node}").read_text(errors="replace")

    def start_nodes(self, nodes, join=(0, 1, 2), options=(), environment=None):
        for node in nodes:
            (self.memory_root / str(node)).mkdir(exist_ok=True)
            command = [
                TANDEM,
                "server",
                "--data-dir",
                str(self.get_data_directory(node)),
                "--listen",
                self.get_listen_address(node),
                "--advertise",
                self.get_address(node),
                "--http-listen",
                f"127.0.0.1:{BASE_PORT + HTTP_PORT_OFFSET + node}",
                *self.options,
                *options,
            ]
            if join:
                command += ["--join", self.get_addresses(join)]
            command += ["--continuity-dir", str(self.memory_root / str(node))]
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | get_join_environment(
                        self.cluster_ids.get(node, self.cluster_id), self.get_data_directory(node)
                    )
                    | {"TANDEM_JAVA_OPTS": self.java_options}
                    | (environment or {}),
                )

    def form_cluster(self, nodes, *init_options):
        nodes = list(nodes)
        self.cluster_ids |= dict.fromkeys(nodes)
        self.start_nodes([node for node in nodes if not self.is_running(node)], join=nodes[:3])
        self.initialize(nodes, *init_options)
        assert self.wait_healthy(nodes[0]), "the new cluster is not healthy"

    def initialize(self, nodes, *init_options):
        cluster_id = initialize_cluster(partial(self.run_command, nodes), len(nodes), *init_options)
        self.cluster_ids |= dict.fromkeys(nodes, cluster_id)
        self.cluster_id = self.cluster_id or cluster_id

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def stop_nodes(self, nodes, signal_number=signal.SIGTERM):
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes[node].wait()

    def kill_nodes(self, nodes):
        self.stop_nodes(nodes, signal.SIGKILL)

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def clear_continuity(self, nodes):
        """Has the effect of a reboot on stopped nodes."""
        for node in nodes:
            shutil.rmtree(self.memory_root / str(node), ignore_errors=True)

    def copy_data(self, source, target):
        self.delete_data([target])
        return subprocess.run(
            [
                "cp",
                "-a",
                "--sparse=always",
                self.get_data_directory(source),
                self.get_data_directory(target),
            ]
        ).returncode

    def set_cluster(self, nodes, cluster_id="new"):
        """Prepares the directories of `nodes` as a copy, or with their own id as a move."""
        cluster_id = set_cluster(map(self.get_data_directory, nodes), cluster_id)
        self.cluster_ids |= dict.fromkeys(nodes, cluster_id)

    def delete_data(self, nodes):
        for node in nodes:
            shutil.rmtree(self.get_data_directory(node), ignore_errors=True)

    def run_command(self, nodes, *arguments, timeout=90):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input="",
                capture_output=True,
                text=True,
                timeout=timeout,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses(nodes)},
            )
        except subprocess.TimeoutExpired as error:
            return subprocess.CompletedProcess(
                arguments, 124, "", f"no exit after {timeout} s: {(error.stderr or b'')[-200:]}"
            )

    def show_command(self, nodes, *arguments, timeout=90):
        result = self.run_command(nodes, *arguments, timeout=timeout)
        log_step(
            "tandem",
            *arguments,
            "-> exit",
            result.returncode,
            (result.stdout.strip() + " " + result.stderr.strip()[-300:])[:1500],
        )
        return result

    def call_http(self, node, method, path, body=None, headers=None, timeout=10):
        """Returns (status, JSON lines). The status is 0 if no complete response came."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", BASE_PORT + HTTP_PORT_OFFSET + node, timeout=timeout
        )
        if "TEST_SECRET" in os.environ:
            headers = {"Authorization": "Bearer " + os.environ["TEST_SECRET"], **(headers or {})}
        try:
            connection.request(
                method,
                path,
                add_missing_keys(
                    path, body if body is None or isinstance(body, str) else json.dumps(body)
                ),
                headers or {},
            )
            response = connection.getresponse()
            return response.status, [
                json.loads(line) for line in response.read().splitlines() if line.startswith(b"{")
            ]
        except (OSError, http.client.HTTPException) as error:
            return 0, [{"status": "unknown", "error": type(error).__name__}]
        finally:
            connection.close()

    def get_status(self, node):
        code, lines = self.call_http(node, "GET", "/v1/status", timeout=4)
        return lines[0] if code == 200 else {}

    def wait_healthy(self, node, seconds=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), seconds)

    def commit_transactions(self, node, transactions, seconds=20):
        code, lines = self.call_http(
            node,
            "POST",
            f"/v1/commit?timeout_ms={seconds * 1000}",
            "\n".join(map(json.dumps, transactions)),
            {"Content-Type": "application/x-ndjson"},
            timeout=seconds + 5,
        )
        return lines if code == 200 else lines[:1] * len(transactions)

    def commit_exchanges(self, node, tag, count, streams, seconds=20, padding=0):
        """Commits two-stream exchanges, and returns the acknowledged records as {(stream, offset):
        data}.
        """
        transactions = [
            {
                "appends": [
                    {
                        "stream": streams[(index + side) % len(streams)],
                        "data": f"{tag}-{index}/{side}" + " " * padding,
                    }
                    for side in (0, 1)
                ]
            }
            for index in range(count)
        ]
        return {
            (append["stream"], offset): append["data"]
            for transaction, result in zip(
                transactions, self.commit_transactions(node, transactions, seconds), strict=False
            )
            if result.get("status") == "committed"
            for append, offset in zip(transaction["appends"], result["offsets"], strict=False)
        }

    def read_records(self, node, streams, timeout=10):
        """Returns {(stream, offset): data} of one snapshot, or None if the read failed."""
        code, lines = self.call_http(
            node, "POST", "/v1/read", {"streams": streams}, timeout=timeout
        )
        if code != 200 or any("error" in line for line in lines):
            return None
        return {(line["stream"], line["offset"]): line.get("data") for line in lines}

    def close(self):
        for node, process in self.processes.items():
            if process.poll() not in (None, 0, -signal.SIGKILL):
                text = self.read_log(node)
                print(
                    f"node {node} exited with code {process.returncode}:",
                    text[max(0, text.rfind(" ERROR ")) :][:1800],
                )
        self.kill_nodes(list(self.processes))
        shutil.rmtree(self.memory_root, ignore_errors=True)
        if os.environ.get("TEST_KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def run_scenario(scenario):
    run_and_exit(scenario, Servers.instances)
