"""Real server processes, TCP proxies and plain HTTP calls for the audit. Run from the project's
root.

AUDIT_PORT (default 13000) is the first of 60 ports; HTTP uses each node's port + HTTP_PORT_OFFSET.
AUDIT_KEEP=1 keeps the temporary directory. Exit codes: 0 held, 1 the fault showed, 2 the set-up
failed.
"""

from __future__ import annotations

import asyncio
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
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import run_and_exit
from rigs.common import wait_until as wait_for

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
TANDEM = os.environ.get("TANDEM_BIN", "bin/tandem")
BASE = int(os.environ.get("AUDIT_PORT", "13000"))
HTTP_PORT_OFFSET = 1000


def call(port, method, path, body=None, headers=None, timeout=10):
    """Returns (status, JSON lines); the status is 0 if no complete response came."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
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


class Proxies:
    """One proxy before each node. A peer's HELLO names its own address, so single links can be held
    silently.
    """

    def __init__(self, cluster, count):
        self.cluster, self.isolated, self.links, self.writers = cluster, set(), set(), set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.servers = [
            asyncio.run_coroutine_threadsafe(
                asyncio.start_server(
                    lambda r, w, node=node: self.serve(node, r, w),
                    "127.0.0.1",
                    cluster.base + 10 + node,
                ),
                self.loop,
            ).result()
            for node in range(count)
        ]

    def heal(self):
        self.isolated, self.links = set(), set()

    def reset_all(self):
        self.loop.call_soon_threadsafe(
            lambda: [writer.transport.abort() for writer in list(self.writers)]
        )

    async def hold(self, source, target):
        while {source, target} & self.isolated or (source, target) in self.links:
            await asyncio.sleep(0.02)

    async def pump(self, source, target, reader, writer):
        try:
            while data := await reader.read(1 << 18):
                await self.hold(source, target)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        await self.hold(source, target)
        writer.close()

    async def serve(self, node, reader, writer):
        ends = {writer}
        try:
            length = await reader.readexactly(4)
            hello = await reader.readexactly(int.from_bytes(length, "big"))
            match = re.search(rb"127\.0\.0\.1:(\d{5})", hello)
            source = int(match[1]) - self.cluster.base - 10 if match else None
            await self.hold(source, node)
            node_reader, node_writer = await asyncio.open_connection(
                "127.0.0.1", self.cluster.base + node
            )
            ends.add(node_writer)
            self.writers |= ends
            node_writer.write(length + hello)
            await asyncio.gather(
                self.pump(source, node, reader, node_writer),
                self.pump(node, source, node_reader, writer),
            )
        except (OSError, EOFError):
            writer.transport.abort()
        self.writers -= ends


class Cluster:
    """Every server setting is the default, but for the addresses, a 3 GB machine,
    `server_options` and `node_options`.
    """

    opened: ClassVar[list[Cluster]] = []

    def __init__(self, size=3, base=BASE, proxied=False, server_options=()):
        self.server_options, self.node_options, self.node_environments = server_options, {}, {}
        self.size, self.base, self.processes = size, base, {}
        self.environment, self.headers = dict(os.environ), {}
        self.root = Path(tempfile.mkdtemp(prefix="tandem-audit-"))
        self.net = Proxies(self, 8) if proxied else None
        Cluster.opened.append(self)
        self.cluster_id = None

    def address(self, node):
        return f"127.0.0.1:{self.base + node + (10 if self.net else 0)}"

    def addresses(self, nodes=None):
        return ",".join(
            self.address(node) for node in (range(self.size) if nodes is None else nodes)
        )

    def data(self, node):
        return self.root / f"data-{node}"

    def log(self, node):
        return (self.root / f"log-{node}").read_text(errors="replace")

    def start(self, *nodes, join=None):
        for node in nodes:
            with (self.root / f"log-{node}").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [
                        TANDEM,
                        "server",
                        "--data-dir",
                        str(self.data(node)),
                        "--listen",
                        f"127.0.0.1:{self.base + node}",
                        "--advertise",
                        self.address(node),
                        "--join",
                        join or self.addresses(range(min(3, self.size))),
                        "--http-listen",
                        f"127.0.0.1:{self.base + HTTP_PORT_OFFSET + node}",
                        *self.server_options,
                        *self.node_options.get(node, ()),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=self.environment
                    | get_join_environment(self.cluster_id, self.data(node))
                    | {"TANDEM_JAVA_OPTS": "-XX:MaxRAM=3g"}
                    | self.node_environments.get(node, {}),
                )

    def form(self, join=None, init_options=()):
        subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
        self.start(*range(self.size), join=join)
        self.cluster_id = initialize_cluster(self.cli, self.size, *init_options)
        assert self.wait_healthy(), "the new cluster is not healthy"
        return self

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait()

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def pause(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def copy_disk(self, node, name=None):
        """An instantaneous copy, as a volume snapshot takes it."""
        target = self.root / (name or f"copy-{node}")
        shutil.rmtree(target, ignore_errors=True)
        self.pause(node)
        time.sleep(0.05)
        subprocess.run(["cp", "-a", "--sparse=always", self.data(node), target], check=True)
        self.resume(node)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.data(node))

    def restore_disk(self, node):
        self.wipe(node)
        (self.root / f"copy-{node}").rename(self.data(node))

    def quarantines(self):
        return [
            len(list(self.data(node).glob("tandem.quarantined*")))
            for node in sorted(self.processes)
        ]

    def cli(self, *arguments, nodes=None, stdin="", timeout=90):
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input=stdin,
                capture_output=True,
                text=True,
                timeout=timeout,
                env=self.environment | {"TANDEM_SERVERS": self.addresses(nodes)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def http(self, node, method, path, body=None, headers=None, timeout=10):
        return call(
            self.base + HTTP_PORT_OFFSET + node,
            method,
            path,
            body,
            self.headers | (headers or {}),
            timeout,
        )

    def status(self, node):
        code, lines = self.http(node, "GET", "/v1/status", timeout=4)
        return lines[0] if code == 200 else {}

    def wait_healthy(self, node=0, seconds=60):
        return wait_for(lambda: self.status(node).get("healthy"), seconds)

    def wait_ready(self, node, seconds=30):
        return wait_for(lambda: self.http(node, "GET", "/ready", timeout=2)[0] == 200, seconds)

    def commit(self, node, transactions, seconds=20):
        code, lines = self.http(
            node,
            "POST",
            f"/v1/commit?timeout_ms={seconds * 1000}",
            "\n".join(map(json.dumps, transactions)),
            {"Content-Type": "application/x-ndjson"},
            timeout=seconds + 5,
        )
        return lines if code == 200 else lines[:1] * len(transactions)

    def exchange(self, node, tag, count, streams, seconds=20, padding=0):
        """Commits two-stream exchanges; returns the acknowledged records as {(stream, offset):
        data}.
        """
        transactions = [
            {
                "appends": [
                    {
                        "stream": streams[(index + side) % len(streams)],
                        "data": f"{tag}-{index}-{side}" + " " * padding,
                    }
                    for side in (0, 1)
                ]
            }
            for index in range(count)
        ]
        return {
            (append["stream"], offset): append["data"]
            for transaction, result in zip(
                transactions, self.commit(node, transactions, seconds), strict=False
            )
            if result["status"] == "committed"
            for append, offset in zip(transaction["appends"], result["offsets"], strict=False)
        }

    def read(self, node, streams, timeout=8):
        """Returns {(stream, offset): data}, or None if the read did not succeed."""
        code, lines = self.http(node, "POST", "/v1/read", {"streams": streams}, timeout=timeout)
        if code != 200 or any("error" in line for line in lines):
            return None
        return {(line["stream"], line["offset"]): line.get("data") for line in lines}

    def read_eventually(self, node, streams, seconds=40):
        found = wait_for(
            lambda: None if (records := self.read(node, streams)) is None else [records], seconds
        )
        return found[0] if found else None

    def close(self):
        for node, process in self.processes.items():
            if process.poll() not in (None, 0, -signal.SIGKILL):
                print(
                    f"node {node} exited with code {process.returncode}:",
                    self.log(node)[self.log(node).rfind(" ERROR ") :][:1200],
                )
        self.kill(*self.processes)
        if not os.environ.get("AUDIT_KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)


def count_lost(acknowledged, records):
    return sum(records.get(place) != data for place, data in acknowledged.items())


def run(scenario):
    run_and_exit(scenario, Cluster.opened)
