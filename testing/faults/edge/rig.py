"""Starts real nodes as separate processes, and calls them over HTTP, WebSocket and the command
line.

Run the scripts from the root of a checkout. TEST_PORT is the first of 20 ports; HTTP uses each
node's port + 1000. Exit codes: 0 the behaviour is right, 1 the bug shows, 2 the scenario could not
be staged.
"""

import base64
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import run_and_exit

sys.dont_write_bytecode = True
TANDEM = os.path.abspath("bin/tandem")
BASE_PORT = int(os.environ.get("TEST_PORT", "20000"))
IS_CONTROL = "--control" in sys.argv


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


class Cluster:
    instances: ClassVar[list] = []

    def __init__(
        self,
        size=3,
        java_options="-XX:MaxRAM=2g",
        is_secure=False,
        server_options=(),
        base_port=BASE_PORT,
    ):
        self.size, self.base_port, self.java_options = size, base_port, java_options
        self.server_options, self.node_options = list(server_options), {}
        self.processes, self.other_processes = {}, []
        self.root = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.continuity_directory = Path(tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm"))
        self.client_environment = dict(os.environ)
        self.secret, self.tls_context = None, None
        Cluster.instances.append(self)
        if is_secure:
            self.enable_secret()
            self.server_options += self.run_cli(
                "tls", "create", "--dir", str(self.root / "tls"), "127.0.0.1"
            ).stdout.split()
            self.client_environment["TANDEM_TLS_CA"] = str(self.root / "tls/ca.pem")
            self.tls_context = ssl.create_default_context(cafile=self.root / "tls/ca.pem")
        self.cluster_id = None

    def enable_secret(self):
        self.secret = base64.b64encode(os.urandom(32)).decode()
        (self.root / "secret").write_text(self.secret)
        self.server_options += ["--secret-file", str(self.root / "secret")]
        self.client_environment["TANDEM_SECRET_FILE"] = str(self.root / "secret")

    def get_addresses(self, nodes=None):
        return ",".join(
            f"127.0.0.1:{self.base_port + node}"
            for node in (range(self.size) if nodes is None else nodes)
        )

    def get_http_port(self, node):
        return self.base_port + 1000 + node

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
                        "--join",
                        self.get_addresses(range(min(3, self.size))),
                        "--continuity-dir",
                        str(self.continuity_directory),
                        *self.server_options,
                        *self.node_options.get(node, []),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    cwd=self.root,
                    env=os.environ
                    | get_join_environment(self.cluster_id, self.root / f"data-{node}")
                    | {"TANDEM_JAVA_OPTS": self.java_options},
                )

    def form_cluster(self, *init_options):
        self.start_nodes(*range(self.size))
        self.cluster_id = initialize_cluster(self.run_cli, self.size, *init_options)
        assert self.wait_until_healthy(), "the new cluster is not healthy"
        return self

    def send_signal(self, node, signal_number):
        self.processes[node].send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            self.processes[node].wait()

    def run_cli(self, *arguments, nodes=None, stdin="", timeout_seconds=90, token=None):
        environment = (
            self.client_environment
            | {"TANDEM_SERVERS": self.get_addresses(nodes)}
            | ({"TANDEM_TOKEN": token} if token else {})
        )
        try:
            return subprocess.run(
                [TANDEM, *arguments],
                input=stdin,
                capture_output=True,
                text=isinstance(stdin, str),
                timeout=timeout_seconds,
                env=environment,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def create_token(self, name, *options):
        result = self.run_cli("token", "create", name, *options)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def create_headers(self, token=None):
        credential = self.secret if token is None else token
        return {"Authorization": "Bearer " + credential} if credential else {}

    def open_connection(self, node, timeout_seconds=10):
        if self.tls_context:
            return http.client.HTTPSConnection(
                "127.0.0.1",
                self.get_http_port(node),
                timeout=timeout_seconds,
                context=self.tls_context,
            )
        return http.client.HTTPConnection(
            "127.0.0.1", self.get_http_port(node), timeout=timeout_seconds
        )

    def open_socket(self, node, timeout_seconds=10):
        connection = self.open_connection(node, timeout_seconds)
        connection.connect()
        return connection.sock

    def send_request(
        self, node, method, path, body=None, headers=None, timeout_seconds=10, token=None
    ):
        """Returns (status, body). The status is 0 if no complete response arrived."""
        connection = self.open_connection(node, timeout_seconds)
        try:
            content = (
                json.dumps(body, ensure_ascii=False).encode() if isinstance(body, dict) else body
            )
            content = add_missing_keys(path, content, headers)
            connection.request(method, path, content, self.create_headers(token) | (headers or {}))
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"status": "unknown", "error": type(error).__name__}).encode()
        finally:
            connection.close()

    def request_json(self, *arguments, **options):
        status, body = self.send_request(*arguments, **options)
        return status, [json.loads(line) for line in body.split(b"\n") if line]

    def get_metrics(self, node):
        status, body = self.send_request(node, "GET", "/metrics")
        lines = body.decode().splitlines() if status == 200 else []
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if not line.startswith("#")
        }

    def wait_until_healthy(self, node=0, timeout_seconds=60):
        return wait_until(
            lambda: self.request_json(node, "GET", "/v1/status")[1][0].get("healthy"),
            timeout_seconds,
        )

    def close(self):
        for process in [*self.processes.values(), *self.other_processes]:
            process.kill()
            process.wait()
        shutil.rmtree(self.root, ignore_errors=True)
        shutil.rmtree(self.continuity_directory, ignore_errors=True)


class WebSocket:
    def __init__(self, cluster, node, token=None):
        self.socket, self.buffer, self.is_closed = cluster.open_socket(node), bytearray(), False
        headers = cluster.create_headers(token) | {
            "Host": "127.0.0.1",
            "Upgrade": "websocket",
            "Connection": "Upgrade",
            "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": base64.b64encode(os.urandom(16)).decode(),
        }
        self.socket.sendall(
            (
                "GET /v1/websocket HTTP/1.1\r\n"
                + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                + "\r\n"
            ).encode()
        )
        while b"\r\n\r\n" not in self.buffer:
            self.fill_buffer(len(self.buffer) + 1)
        head, self.buffer = self.buffer.split(b"\r\n\r\n", 1)
        if b" 101 " not in head:
            raise ConnectionError(f"the handshake failed: {bytes(head[:40])} {bytes(self.buffer)}")

    def fill_buffer(self, byte_count):
        while len(self.buffer) < byte_count:
            data = self.socket.recv(1 << 18)
            if not data:
                raise ConnectionError("the connection is closed")
            self.buffer += data

    def send_message(self, message):
        payload = (
            json.dumps(message, ensure_ascii=False).encode()
            if isinstance(message, dict)
            else message
        )
        size = len(payload)
        length = (
            bytes([0x80 | size])
            if size < 126
            else b"\xfe" + struct.pack(">H", size)
            if size < 65536
            else b"\xff" + struct.pack(">Q", size)
        )
        self.socket.settimeout(10)
        self.socket.sendall(b"\x81" + length + bytes(4) + payload)

    def receive_events(self, timeout_seconds=1):
        """Returns the events of the next frame, or None after timeout_seconds or the end of the
        connection.
        """
        self.socket.settimeout(timeout_seconds)
        try:
            self.fill_buffer(2)
            size, header_size = self.buffer[1], {126: 4, 127: 10}.get(self.buffer[1], 2)
            self.fill_buffer(header_size)
            size = int.from_bytes(self.buffer[2:header_size], "big") if header_size > 2 else size
            self.fill_buffer(header_size + size)
        except TimeoutError:
            return None
        except OSError:
            self.is_closed = True
            return None
        opcode, payload = self.buffer[0] & 15, bytes(self.buffer[header_size : header_size + size])
        del self.buffer[: header_size + size]
        return json.loads(payload) if opcode == 1 else []

    def collect_events(self, idle_seconds=1):
        events = []
        while (batch := self.receive_events(idle_seconds)) is not None:
            events += batch
        return events


def run_scenario(scenario):
    run_and_exit(scenario, Cluster.instances)
