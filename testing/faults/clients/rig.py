"""Server processes and TCP proxies for the client scripts. Run the scripts from a checkout's root.

TEST_PORT is the first of 40 ports; HTTP uses each node's port + 1000. JAVA_HOME selects the JDK of
the Java programs. Exit codes: 0 correct behaviour, 1 the bug showed, 2 it could not be staged.
"""

from __future__ import annotations

import asyncio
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
import time
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster

sys.dont_write_bytecode = True
PYTHON_CLIENT_PATH = str(Path("clients/python/src").resolve())
sys.path.insert(0, PYTHON_CLIENT_PATH)
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
FIRST_PORT = int(os.environ.get("TEST_PORT", "18000"))
IS_CONTROL = "--control" in sys.argv
PROXY_PORT_OFFSET = 10
_clusters: list[Cluster] = []
_processes: list[subprocess.Popen] = []


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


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
    _processes.append(process)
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
        self.node_count = node_count
        self.server_options = list(server_options)
        self.client_options = list(client_options)
        self.max_ram = "2g"
        self.processes = {}
        self.directory = Path(tempfile.mkdtemp(prefix="tandem-clients-"))
        self.continuity_directory = tempfile.mkdtemp(prefix="tandem-clients-", dir="/dev/shm")
        self.proxies = NodeProxies(FIRST_PORT, node_count) if has_proxies else None
        _clusters.append(self)
        self.cluster_id = None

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
            | {"TANDEM_JAVA_OPTS": f"-XX:MaxRAM={self.max_ram}"}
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

    def run_command(self, *arguments, nodes=None, timeout=90):
        return subprocess.run(
            ["bin/tandem", *arguments, *self.client_options],
            input="",
            capture_output=True,
            text=True,
            timeout=timeout,
            env=os.environ | {"TANDEM_SERVERS": self.get_addresses(nodes)},
        )

    def get_status(self, node=0):
        if self.client_options:
            result = self.run_command("status", "--json", nodes=[node])
            return json.loads(result.stdout) if result.returncode == 0 else {}
        connection = http.client.HTTPConnection("127.0.0.1", FIRST_PORT + 1000 + node, timeout=5)
        try:
            connection.request("GET", "/v1/status")
            response = connection.getresponse()
            return json.loads(response.read()) if response.status == 200 else {}
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def wait_until_healthy(self, node=0, timeout=60):
        return wait_until(lambda: self.get_status(node).get("healthy"), timeout)


def run_scenario(scenario):
    """`scenario` returns whether the bug showed, and a verdict of one line."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, verdict = scenario()
        exit_code, verdict = int(bool(is_bug)), ("BUG: " if is_bug else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"NOT STAGED: {error!r}"
    finally:
        for process in _processes:
            process.kill()
            process.wait()
        for cluster in _clusters:
            shutil.rmtree(cluster.directory, ignore_errors=True)
            shutil.rmtree(cluster.continuity_directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)
