"""Real nodes, each in its own network namespace on a private bridge. Needs root, unshare, nsenter,
ip and nft.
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

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from idempotency_keys import add_missing_keys
from rigs.common import wait_until

PORT = int(os.environ.get("TEST_PORT", "10000"))


def enter_namespace():
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, "-B", *sys.argv],
            os.environ | {"IN_TEST_NAMESPACE": "1"},
        )


class Cluster:
    def __init__(self, size, options=(), java_options="-XX:MaxRAM=1500m", spare_count=0):
        self.size, self.options, self.java_options, self.processes, self.node_options = (
            size,
            list(options),
            java_options,
            {},
            {},
        )
        self.root = Path(tempfile.mkdtemp(prefix="tandem-test-"))
        self.memory_root = Path(tempfile.mkdtemp(prefix="tandem-test-", dir="/dev/shm"))
        self.holders = [
            subprocess.Popen(["unshare", "--net", "sleep", "3000"])
            for _ in range(size + spare_count)
        ]
        for holder in self.holders:
            wait_until(
                lambda holder=holder: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                10,
            )
        self.run_shell(
            None,
            "ip link set lo up; ip link add name br0 type bridge; ip link set dev br0 "
            "address 02:00:00:00:00:64; ip addr add 10.77.0.100/24 dev br0; ip link set br0 up",
        )
        for node, holder in enumerate(self.holders):
            self.run_shell(
                None,
                f"ip link add name v{node} type veth peer name eth0 netns {holder.pid}; ip "
                f"link set dev v{node} master br0 up",
            )
            self.run_shell(
                node,
                f"ip link set lo up; ip addr add {self.get_host(node)}/24 dev eth0; ip "
                f"link set eth0 up",
            )
        self.cluster_id = None

    def get_prefix(self, node):
        return [] if node is None else ["nsenter", "-t", str(self.holders[node].pid), "-n"]

    def run_shell(self, node, command, stdin=None):
        subprocess.run(
            [*self.get_prefix(node), "sh", "-ec", command], input=stdin, text=True, check=True
        )

    def get_host(self, node):
        return f"10.77.0.{100 if node is None else node + 1}"

    def get_addresses(self, nodes=None):
        return ",".join(
            f"{self.get_host(node)}:{PORT}"
            for node in (range(self.size) if nodes is None else nodes)
        )

    def set_rules(self, target, rules):
        """Applies each (source, nft statement) of `rules` to packets that arrive at `target`. None
        stands for the clients.
        """
        body = "".join(f"ip saddr {self.get_host(source)} {action}\n" for source, action in rules)
        self.run_shell(
            target,
            "nft -f -",
            "flush ruleset\ntable ip test {\nchain input {\ntype filter hook input priority 0\n"
            + body
            + "}\n}\n",
        )

    def start(self, node):
        (self.memory_root / str(node)).mkdir(exist_ok=True)
        with (self.root / f"log-{node}").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [
                    *self.get_prefix(node),
                    "bin/tandem",
                    "server",
                    "--data-dir",
                    str(self.root / f"data-{node}"),
                    "--listen",
                    self.get_addresses([node]),
                    "--insecure",
                    "--join",
                    self.get_addresses(range(min(3, self.size))),
                    "--continuity-dir",
                    str(self.memory_root / str(node)),
                    *self.options,
                    *self.node_options.get(node, ()),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ
                | get_join_environment(self.cluster_id, self.root / f"data-{node}")
                | {"TANDEM_JAVA_OPTS": self.java_options},
            )

    def form(self, *init_options):
        for node in range(self.size):
            self.start(node)
        self.cluster_id = initialize_cluster(self.run_cli, self.size, *init_options)
        assert self.wait_healthy(60), "the new cluster is not healthy"

    def run_cli(self, *arguments, timeout=60):
        try:
            return subprocess.run(
                ["bin/tandem", *arguments],
                capture_output=True,
                text=True,
                timeout=timeout,
                env=os.environ | {"TANDEM_SERVERS": self.get_addresses()},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def call(self, node, path, body=None, timeout=5, headers={}):  # noqa: B006
        connection = http.client.HTTPConnection(self.get_host(node), PORT + 1000, timeout=timeout)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                add_missing_keys(
                    path, body if body is None or isinstance(body, str) else json.dumps(body)
                ),
                headers,
            )
            response = connection.getresponse()
            return response.status, [
                json.loads(line) for line in response.read().splitlines() if line.startswith(b"{")
            ]
        except (OSError, http.client.HTTPException):
            return 0, []
        finally:
            connection.close()

    def get_status(self, node=0):
        code, lines = self.call(node, "/v1/status")
        return lines[0] if code == 200 else {}

    def wait_healthy(self, seconds, node=0):
        return wait_until(lambda: self.get_status(node).get("healthy"), seconds)

    def kill(self, node, signal_number=signal.SIGKILL):
        self.processes[node].send_signal(signal_number)
        return self.processes[node].wait()

    def list_peer_sockets(self, node):
        """Returns (peer, TCP state, local port, remote port) of each socket that the node's process
        holds to another node.
        """
        sockets = {}
        for table in ("tcp", "tcp6"):
            for line in (
                Path(f"/proc/{self.holders[node].pid}/net/{table}").read_text().splitlines()[1:]
            ):
                fields = line.split()
                address, port = fields[2].split(":")
                if (
                    address.endswith("004D0A")
                    and fields[9] != "0"
                    and (peer := int(address[-8:-6], 16) - 1) < 99
                    and peer != node
                ):
                    sockets[fields[9]] = (
                        peer,
                        int(fields[3], 16),
                        int(fields[1].split(":")[1], 16),
                        int(port, 16),
                    )
        return list(sockets.values())

    def close(self, keep=False):
        for process in [*self.processes.values(), *self.holders]:
            process.kill()
            process.wait()
        shutil.rmtree(self.memory_root, ignore_errors=True)
        for path in self.root.glob("data-*") if keep else [self.root]:
            shutil.rmtree(path, ignore_errors=True)
