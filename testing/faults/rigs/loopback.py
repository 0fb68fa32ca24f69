"""Starts real server processes. Run the scripts from the root of a checkout.

TEST_PORT (default 12000) is the first of 40 ports; HTTP uses each node's port + 10.
TEST_KEEP=1 keeps the temporary directory. TANDEM_HOME selects another build of the server.
Exit codes: 0 if the behaviour is right, 1 if the bug shows, 2 if it could not be staged.
"""

from __future__ import annotations

import asyncio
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
from idempotency_keys import add_missing_key
from rigs.common import run_and_exit, wait_until

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
TANDEM = str(Path(os.environ.get("TANDEM_HOME", ".")) / "bin/tandem")
FIRST_PORT = int(os.environ.get("TEST_PORT", "12000"))
HTTP_PORT_OFFSET = 10
IS_CONTROL = "--control" in sys.argv
MASK_64 = (1 << 64) - 1


def get_option(name, default):
    """Returns the value of `--name value` with the type of `default`."""
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def enter_network_namespace():
    """Restarts the script in its own network namespace. Needs `unshare` and `ip`, and root or user
    namespaces.
    """
    if not os.environ.get("TEST_IN_NAMESPACE"):
        command = ["unshare", "--net", *([] if os.geteuid() == 0 else ["--map-root-user"])]
        if (
            not shutil.which("unshare")
            or subprocess.run([*command, "ip", "link", "set", "lo", "up"]).returncode != 0
        ):
            print("NOT STAGED: cannot create a network namespace")
            sys.exit(2)
        os.execvpe(
            "unshare",
            [*command, sys.executable, *sys.argv],
            os.environ | {"TEST_IN_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)


def get_partition(name, partition_count):
    """Computes the same value as Names.getPartition."""
    value = 0xCBF29CE484222325
    for byte in name.encode():
        value = ((value ^ byte) * 0x100000001B3) & MASK_64
    value = ((value ^ value >> 33) * 0xFF51AFD7ED558CCD) & MASK_64
    value = ((value ^ value >> 33) * 0xC4CEB9FE1A85EC53) & MASK_64
    return ((value ^ value >> 33) >> 32) * partition_count >> 32


class Cluster:
    """Every server setting is the default, apart from addresses, directories and `options`."""

    instances: ClassVar[list[Cluster]] = []

    def __init__(self, size=3, options=(), java_options="-XX:MaxRAM=1g"):
        self.size, self.options, self.java_options = size, list(options), java_options
        self.processes, self.node_options, self.partition_count = {}, {}, 0
        self.root = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.continuity_directory = tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm")
        Cluster.instances.append(self)
        self.cluster_id = None

    def get_addresses(self, nodes=None):
        return ",".join(
            f"127.0.0.1:{FIRST_PORT + node}"
            for node in (range(self.size) if nodes is None else nodes)
        )

    def read_log(self, node):
        return (self.root / f"log-{node}").read_text(errors="replace")

    def start_nodes(self, *nodes):
        for node in nodes:
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [
                        TANDEM,
                        "server",
                        "--data-dir",
                        str(self.root / f"data-{node}"),
                        "--listen",
                        self.get_addresses([node]),
                        "--http-listen",
                        f"127.0.0.1:{FIRST_PORT + HTTP_PORT_OFFSET + node}",
                        "--join",
                        self.get_addresses(range(min(3, self.size))),
                        *self.options,
                        *self.node_options.get(node, ()),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.root / f"data-{node}")
                    | {
                        "TANDEM_CONTINUITY_DIR": self.continuity_directory,
                        "TANDEM_JAVA_OPTS": f"{self.java_options} -Djava.io.tmpdir={self.root} "
                        f"-XX:ErrorFile={self.root}/crash-%p.log",
                    },
                )

    def form_cluster(self, partition_count=None):
        subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        self.start_nodes(*range(self.size))
        options = ["--partitions", str(partition_count)] if partition_count else []
        self.cluster_id = initialize_cluster(self.run_command, self.size, *options)
        assert self.wait_healthy(), "the new cluster is not healthy"
        self.partition_count = partition_count
        return self

    def find_names(self, prefix, partition, count=1):
        """Returns `count` stream names with `prefix` that belong to `partition`."""
        names, index = [], 0
        while len(names) < count:
            if get_partition(f"{prefix}-{index}", self.partition_count) == partition:
                names.append(f"{prefix}-{index}")
            index += 1
        return names

    def get_exit_codes(self):
        return [self.processes[node].poll() for node in sorted(self.processes)]

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def run_command(self, *arguments, nodes=None, stdin="", timeout=90):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input=stdin,
                capture_output=True,
                text=True,
                timeout=timeout,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses(nodes)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def send_http(self, node, method, path, body=None):
        """Returns the body of a complete response with status 200, or else None."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET + node, timeout=4
        )
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def post_commit(self, node, transaction, timeout_millis=30_000, seen_timestamp=0):
        """Returns the HTTP status and the decoded result of one POST /v1/commit."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET + node, timeout=timeout_millis / 1000 + 10
        )
        path = f"/v1/commit?timeout_ms={timeout_millis}"
        if seen_timestamp:
            path += f"&seen_timestamp={seen_timestamp}"
        try:
            connection.request("POST", path, json.dumps(add_missing_key(transaction)))
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def get_status(self, node=0):
        return json.loads(self.send_http(node, "GET", "/v1/status") or "{}")

    def wait_healthy(self, node=0, seconds=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), seconds)

    def find_log_lines(self, *patterns):
        return [
            f"node {node}: {line[:220]}"
            for node in sorted(self.processes)
            for line in self.read_log(node).splitlines()
            if any(pattern in line for pattern in patterns)
        ]

    def close(self):
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.continuity_directory, ignore_errors=True)
        if not os.environ.get("TEST_KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)


def run_scenario(scenario):
    run_and_exit(lambda: asyncio.new_event_loop().run_until_complete(scenario()), Cluster.instances)
