"""Server processes and TCP proxies for scripts about clients. Run the scripts from a
checkout's root.

TEST_PORT is the first of 40 ports; HTTP uses each node's port + 1000. JAVA_HOME selects the JDK of
the Java programs. Exit codes: 0 correct behaviour, 1 the bug showed, 2 it could not be staged.
"""

from __future__ import annotations

import asyncio
import contextlib
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import run_and_exit, wait_until

sys.dont_write_bytecode = True
PYTHON_CLIENT_PATH = str(Path("clients/python/src").resolve())
sys.path.insert(0, PYTHON_CLIENT_PATH)
SCRIPT_DIRECTORY = Path(__file__).parent.resolve()
# The scripts in leads/ stage their cases on nodes with less memory and no optimizing compiler.
IS_SMALL = SCRIPT_DIRECTORY.name == "leads"
FIRST_PORT = int(os.environ.get("TEST_PORT", "18000"))
IS_CONTROL = "--control" in sys.argv
PROXY_PORT_OFFSET = 10
_resources = contextlib.ExitStack()


def get_java_command(*arguments):
    """Returns the command that runs a main class or a source file with the checkout's jars."""
    java_home = os.environ.get("JAVA_HOME")
    library_directory = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
    java = f"{java_home}/bin/java" if java_home else "java"
    # A client that cannot load zstd sends constant bytes uncompressed, in any release.
    options = ["-Xmx1g", "-DZstdNativePath=/dev/null/none"]
    return [java, *options, "-cp", f"{library_directory}/*", *map(str, arguments)]


def start_process(command, **options):
    """Starts a process that `run_scenario` kills at the end."""
    process = subprocess.Popen(command, text=True, **options)
    _resources.callback(process.wait)
    _resources.callback(process.kill)
    return process


class NodeProxies:
    """One proxy per node. It holds the peer traffic of `isolated_nodes`, but no client's."""

    def __init__(self, first_port, node_count):
        self.first_port = first_port
        self.isolated_nodes = set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        self.tasks = set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.servers = [
            asyncio.run_coroutine_threadsafe(
                asyncio.start_server(
                    lambda reader, writer, node=node: self.serve_connection(node, reader, writer),
                    "127.0.0.1",
                    first_port + PROXY_PORT_OFFSET + node,
                ),
                self.loop,
            ).result()
            for node in range(node_count)
        ]

    async def wait_for_link(self, source, target):
        while source is not None and {source, target} & self.isolated_nodes:
            await asyncio.sleep(0.02)

    async def copy_bytes(self, source, target, reader, writer):
        try:
            while data := await reader.read(1 << 18):
                await self.wait_for_link(source, target)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        await self.wait_for_link(source, target)
        writer.close()

    async def serve_connection(self, node, reader, writer):
        self.tasks.add(asyncio.current_task())
        try:
            length = await reader.readexactly(4)
            hello = await reader.readexactly(int.from_bytes(length, "big"))
            # Only a peer's HELLO contains an address.
            match = re.search(rb"127\.0\.0\.1:(\d{4,5})", hello)
            source = int(match[1]) - self.first_port - PROXY_PORT_OFFSET if match else None
            await self.wait_for_link(source, node)
            node_reader, node_writer = await asyncio.open_connection(
                "127.0.0.1", self.first_port + node
            )
            node_writer.write(length + hello)
            await asyncio.gather(
                self.copy_bytes(source, node, reader, node_writer),
                self.copy_bytes(source, node, node_reader, writer),
            )
        except (OSError, EOFError):
            writer.transport.abort()
        self.tasks.discard(asyncio.current_task())


class SlowUplinks(NodeProxies):
    """Forwards at most 3 MB/s from each client."""

    async def copy_bytes(self, source, target, reader, writer):
        if source is not None or writer.get_extra_info("peername")[1] != self.first_port + target:
            await super().copy_bytes(source, target, reader, writer)
            return
        while data := await reader.read(30_000):
            writer.write(data)
            await asyncio.sleep(0.01)
        writer.close()


class Cluster:
    def __init__(self, node_count=3, has_proxies=False, server_options=(), client_options=()):
        self.client_options = list(client_options)
        self.max_ram = "1g" if IS_SMALL else "2g"
        self.node_count = node_count
        self.server_options = list(server_options)
        self.processes = {}
        self.directory = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.continuity_directory = tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm")
        self.proxies = NodeProxies(FIRST_PORT, node_count) if has_proxies else None
        self.secret = None
        self.node_environments = {}
        for directory in (self.directory, self.continuity_directory):
            _resources.callback(shutil.rmtree, directory, ignore_errors=True)
        self.cluster_id = None

    def enable_secret(self):
        self.secret = os.urandom(32).hex()
        secret_path = self.directory / "secret"
        secret_path.write_text(self.secret)
        self.server_options += ["--secret-file", str(secret_path)]
        return self

    def read_log(self, node):
        return (self.directory / f"log-{node}").read_text(errors="replace")

    def get_address(self, node):
        return f"127.0.0.1:{FIRST_PORT + node + (PROXY_PORT_OFFSET if self.proxies else 0)}"

    def get_addresses(self, nodes=None):
        return ",".join(map(self.get_address, range(self.node_count) if nodes is None else nodes))

    def start_node(self, node, join=None):
        command = ["bin/tandem", "server", "--data-dir", str(self.directory / f"data-{node}")]
        command += ["--listen", f"127.0.0.1:{FIRST_PORT + node}"]
        command += ["--advertise", self.get_address(node), "--join", join or self.get_addresses()]
        command += ["--continuity-dir", self.continuity_directory, *self.server_options]
        environment = (
            os.environ
            | get_join_environment(self.cluster_id, self.directory / f"data-{node}")
            | self.node_environments.get(node, {})
        )
        environment["TANDEM_JAVA_OPTS"] = f"-XX:MaxRAM={self.max_ram}" + (
            " -XX:TieredStopAtLevel=1" if IS_SMALL else ""
        )
        with (self.directory / f"log-{node}").open("a") as log:
            self.processes[node] = start_process(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment
            )

    def initialize(self, *options):
        subprocess.run(["bin/tandem", "--help"], capture_output=True)  # Builds once, if needed.
        for node in range(self.node_count):
            self.start_node(node)
        self.cluster_id = initialize_cluster(self.run_command, self.node_count, *options)
        assert self.wait_until_healthy(), "the new cluster is not healthy"
        return self

    def stop_node(self, node, signal_number=signal.SIGKILL):
        self.processes[node].send_signal(signal_number)
        self.processes[node].wait()

    def run_command(self, *arguments, nodes=None, timeout=90, token=None):
        environment = os.environ | {"TANDEM_SERVERS": self.get_addresses(nodes)}
        if token or self.secret:
            environment["TANDEM_TOKEN"] = token or self.secret
        return subprocess.run(
            ["bin/tandem", *arguments, *self.client_options],
            input="",
            capture_output=True,
            text=True,
            timeout=timeout,
            env=environment,
        )

    def create_token(self, name, grant, nodes=None):
        result = self.run_command("token", "create", name, "--allow", grant, nodes=nodes)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def call_http(self, node, path, body=None, token=None, timeout=10):
        """Returns (status, JSON lines). The status is 0 if no complete response arrived."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", FIRST_PORT + 1000 + node, timeout=timeout
        )
        credential = token or self.secret
        headers = {"Authorization": f"Bearer {credential}"} if credential else {}
        try:
            content = add_missing_keys(path, body and json.dumps(body))
            connection.request("POST" if body else "GET", path, content, headers)
            response = connection.getresponse()
            lines = response.read().splitlines()
            return response.status, [json.loads(line) for line in lines if line.startswith(b"{")]
        except (OSError, http.client.HTTPException):
            return 0, []
        finally:
            connection.close()

    def get_status(self, node=0):
        if self.client_options:
            result = self.run_command("status", "--json", nodes=[node])
            return json.loads(result.stdout) if result.returncode == 0 else {}
        status, lines = self.call_http(node, "/v1/status", timeout=5)
        return lines[0] if status == 200 else {}

    def wait_until_healthy(self, node=0, timeout=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), timeout)


def run_scenario(scenario):
    run_and_exit(scenario, [_resources])
