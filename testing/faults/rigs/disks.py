"""Starts real server processes for scripts that fill or damage disks. Run from a checkout's root.

TEST_PORT (default 14000) is the first of 40 ports. TEST_KEEP=1 keeps the temporary directory.
Exit codes: 0 correct behaviour, 1 the bug showed, 2 the scenario could not be staged.
"""

from __future__ import annotations

import asyncio
import collections
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import ClassVar

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster  # noqa: E402
from rigs.common import log_step, run_and_exit, wait_until  # noqa: E402, F401

import tandemlog  # noqa: E402

TANDEM = "bin/tandem"
FIRST_PORT = int(os.environ.get("TEST_PORT", "14000"))
HTTP_PORT_OFFSET = 20
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


class Cluster:
    """All settings are the defaults, apart from the addresses, the directories, `max_ram` and
    `server_options`.
    """

    instances: ClassVar[list[Cluster]] = []

    def __init__(self, size=3, server_options=(), max_ram="1g"):
        self.size, self.server_options, self.max_ram = size, list(server_options), max_ram
        self.processes, self.node_options, self.node_environments = {}, {}, {}
        self.root = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.continuity_root = Path(tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm"))
        self.mount_points = []
        Cluster.instances.append(self)
        self.cluster_id = None

    def get_address(self, node):
        return f"127.0.0.1:{FIRST_PORT + node}"

    def get_addresses(self, nodes=None):
        return ",".join(
            self.get_address(node) for node in (range(self.size) if nodes is None else nodes)
        )

    def get_data_directory(self, node):
        return self.root / f"data-{node}"

    def read_output(self, node):
        return (self.root / f"output-{node}").read_text(errors="replace")

    def start_nodes(self, *nodes):
        for node in nodes:
            (self.continuity_root / str(node)).mkdir(exist_ok=True)
            with (self.root / f"output-{node}").open("a") as output:
                self.processes[node] = subprocess.Popen(
                    [
                        TANDEM,
                        "server",
                        "--data-dir",
                        self.get_data_directory(node),
                        "--listen",
                        self.get_address(node),
                        "--join",
                        self.get_addresses(range(min(3, self.size))),
                        "--continuity-dir",
                        self.continuity_root / str(node),
                        "--http-listen",
                        f"127.0.0.1:{FIRST_PORT + HTTP_PORT_OFFSET + node}",
                        *self.server_options,
                        *self.node_options.get(node, ()),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.get_data_directory(node))
                    | {"TANDEM_JAVA_OPTS": f"-XX:MaxRAM={self.max_ram}"}
                    | self.node_environments.get(node, {}),
                )

    def form_cluster(self, *init_options):
        self.start_nodes(*range(self.size))
        self.cluster_id = initialize_cluster(self.run_command, self.size, *init_options)
        assert self.wait_healthy(), "the new cluster is not healthy"
        # On a busy machine, a node that has waited for processors leads nothing for 45 s or more.
        assert wait_until(
            lambda: all(
                partition["leader"] == partition["target"][0]
                for partition in self.get_status()["partitions"]
            ),
            200,
        ), "the preferred leaders do not lead"
        return self

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def stop_nodes(self, *nodes):
        self.kill_nodes(*nodes, signal_number=signal.SIGTERM)

    def clear_continuity(self, node):
        """Makes the node's next start a reboot."""
        shutil.rmtree(self.continuity_root / str(node))

    def run_command(self, *arguments, nodes=None, timeout_seconds=60):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input="",
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses(nodes)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def send_get(self, node, path):
        connection = http.client.HTTPConnection(
            "127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET + node, timeout=5
        )
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def get_status(self, node=0):
        code, body = self.send_get(node, "/v1/status")
        return json.loads(body) if code == 200 else {}

    def get_metrics(self, node):
        lines = self.send_get(node, "/metrics")[1].splitlines()
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if line.startswith("tandem_")
        }

    def get_event_count(self, node, event):
        return int(self.get_metrics(node).get(f'tandem_events_total{{event="{event}"}}', 0))

    def wait_healthy(self, node=0, timeout_seconds=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), timeout_seconds)

    def wait_ready(self, node, timeout_seconds=40):
        return wait_until(lambda: self.send_get(node, "/ready")[0] == 200, timeout_seconds)

    def get_node_status(self, node, asked_node=None):
        nodes = self.get_status(node if asked_node is None else asked_node).get("nodes", [])
        return next(
            (
                entry
                for entry in nodes
                if entry["address"] == self.get_address(node) and entry["state"] == "up"
            ),
            {},
        )

    def wait_verified_leader(self, node, timeout_seconds=60):
        """Waits until the cluster is healthy, and `node` has verified its log and is a leader."""

        def is_verified_leader():
            entry = self.get_node_status(node)
            return (
                entry.get("leader_count")
                and entry.get("scrub", {}).get("state") == "verified"
                and self.get_status(node).get("healthy")
            )

        return wait_until(is_verified_leader, timeout_seconds)

    def mount_tmpfs(self, node, size_mib):
        directory = self.get_data_directory(node)
        directory.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", directory],
            check=True,
        )
        self.mount_points.append(directory)

    def list_used_mib(self, nodes=None):
        return [
            int(self.get_metrics(node).get("tandem_disk_used_bytes", 0)) // MIB
            for node in nodes or range(self.size)
        ]

    def close(self):
        self.kill_nodes(*self.processes)
        for directory in self.mount_points:
            subprocess.run(["umount", directory])
        shutil.rmtree(self.continuity_root, ignore_errors=True)
        if not os.environ.get("TEST_KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)


class LogFiles:
    """The segments of a node's log, addressed by log position."""

    BLOCK_BYTES = 4096
    SEAL_MARKER = bytes.fromhex("FE5EA1ED")

    def __init__(self, data_directory):
        self.paths = {
            int(path.stem, 16): path for path in (data_directory / "tandem/log").glob("*.segment")
        }
        (
            _,
            _,
            self.segment_bytes,
            self.start_position,
            self.end_segment,
            _,
            self.generation_start,
        ) = struct.unpack_from(
            ">iqiqqiq", (data_directory / "tandem/log/manifest").read_bytes(), 16
        )

    def read_bytes(self):
        """Returns the bytes from `start_position` to the end of the last segment."""
        segments = range(self.start_position // self.segment_bytes, self.end_segment)
        return b"".join(self.paths[segment].read_bytes() for segment in segments)[
            self.start_position % self.segment_bytes :
        ]

    def write_block(self, position, block):
        with self.paths[position // self.segment_bytes].open("r+b") as file:
            file.seek(position % self.segment_bytes)
            file.write(block)
            file.flush()
            os.fsync(file.fileno())


async def select_led_streams(client, node_id, streams):
    return [stream for stream in streams if (await client.explain(stream))["leader"] == node_id]


async def wait_for_leader(client, node_id, streams, timeout_seconds=40):
    deadline = time.monotonic() + timeout_seconds
    while await select_led_streams(client, node_id, streams) != list(streams):
        assert time.monotonic() < deadline, f"leadership has not returned to node {node_id}"
        await asyncio.sleep(0.25)


async def read_data(client, stream):
    return [record.data async for record in client.read([stream], tandemlog.Position.earliest())]


async def try_commit(client, transaction, timeout_seconds=3):
    """Returns "committed", or the name of the error code."""
    try:
        await client.commit(transaction, timeout=timeout_seconds)
        return "committed"
    except tandemlog.TandemError as error:
        client.discard_failed(transaction.sender)
        return error.code.name


async def count_outcomes(client, streams):
    """Commits one small record to each stream, and counts the outcomes."""
    outcomes = await asyncio.gather(
        *(try_commit(client, tandemlog.Transaction().append(stream, "probe")) for stream in streams)
    )
    return dict(collections.Counter(outcomes))


async def append_records(client, streams, total_mib, record_bytes=64 << 10, library=tandemlog):
    """Appends `total_mib` to `streams` in turn, with 64 commits in flight."""
    data = os.urandom(record_bytes)
    for first_index in range(0, int(total_mib * MIB) // record_bytes, 64):
        await asyncio.gather(
            *(
                client.commit(library.Transaction().append(streams[index % len(streams)], data))
                for index in range(first_index, first_index + 64)
            )
        )


def enter_network_namespace():
    """Runs this script again in a network namespace of its own. Needs root."""
    if not os.environ.get("TEST_IN_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, *sys.argv],
            os.environ | {"TEST_IN_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_bandwidth(rate, burst="1mb"):
    """Limits the loopback device of the script's own network namespace, which all nodes share."""
    assert os.environ.get("TEST_IN_NAMESPACE")
    subprocess.run(
        [
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            rate,
            "burst",
            burst,
            "latency",
            "50ms",
        ],
        check=True,
    )


def run_scenario(scenario):
    run_and_exit(lambda: asyncio.run(scenario()), Cluster.instances)
