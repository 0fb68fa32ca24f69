"""Many small nodes in three zones, each in its own network namespace on a private bridge.

Needs root, unshare, nsenter, ip and nft. Node n (from 0) is in zone "abc"[n % 3].
"""

import concurrent.futures
import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent))
from cluster_identity import get_join_environment, initialize_cluster
from rigs.common import log_step, wait_until  # noqa: F401

PORT = int(os.environ.get("TEST_PORT", "10000"))
IS_CONTROL = "--control" in sys.argv


def map_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(64) as executor:
        return list(executor.map(function, items))


class Cluster:
    def __init__(
        self,
        size,
        spare_count=0,
        options=(),
        java_options="-XX:MaxRAM=256m -XX:ActiveProcessorCount=1",
    ):
        self.size, self.options, self.java_options = size, list(options), java_options
        self.processes, self.environments, self.filtered, self.helpers = {}, {}, set(), []
        self.root = Path(tempfile.mkdtemp(prefix="tandem-fleet-"))
        self.memory_root = Path(tempfile.mkdtemp(prefix="tandem-fleet-", dir="/dev/shm"))
        self.holders = [
            subprocess.Popen(["unshare", "--net", "sleep", "3600"])
            for _ in range(size + spare_count)
        ]
        for holder in self.holders:
            wait_until(
                lambda holder=holder: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                10,
                0.01,
            )
        hosts = [None, *range(len(self.holders))]

        def configure_host(node, device):
            # Permanent neighbors stay outside the kernel's shared limit on ARP entries.
            lines = [
                "link set lo up",
                f"link set dev {device} address {self.get_mac(node)}",
                f"link set dev {device} addrgenmode none",
                f"addr add {self.get_host(node)}/24 dev {device}",
                f"link set {device} up",
            ]
            lines += [
                f"neigh add {self.get_host(peer)} lladdr {self.get_mac(peer)} dev "
                f"{device} nud permanent"
                for peer in hosts
                if peer != node
            ]
            self.run_shell(node, "ip -batch -", "\n".join(lines) + "\n")

        self.run_shell(
            None,
            "ip -batch -",
            "link add name br0 type bridge\n"
            + "".join(
                f"link add name v{node} type veth peer name eth0 netns {holder.pid}\nlink "
                f"set dev v{node} addrgenmode none\nlink set dev v{node} master br0 up\n"
                for node, holder in enumerate(self.holders)
            ),
        )
        map_parallel(lambda node: configure_host(node, "br0" if node is None else "eth0"), hosts)
        self.cluster_id = None

    def get_prefix(self, node):
        return [] if node is None else ["nsenter", "-t", str(self.holders[node].pid), "-n"]

    def run_shell(self, node, command, stdin=None):
        subprocess.run(
            [*self.get_prefix(node), "sh", "-ec", command], input=stdin, text=True, check=True
        )

    def get_mac(self, node):
        return f"02:00:00:00:00:{250 if node is None else node + 101:02x}"

    def get_host(self, node):
        """None stands for the host of the clients."""
        return f"10.77.0.{250 if node is None else node + 101}"

    def get_node(self, address):
        return int(address.split(":")[0].split(".")[3]) - 101

    def get_addresses(self, nodes):
        return ",".join(f"{self.get_host(node)}:{PORT}" for node in nodes)

    def list_running(self):
        return sorted(node for node, process in self.processes.items() if process.poll() is None)

    def drop_packets(self, sources_by_target, action="drop"):
        """Replaces all earlier rules."""

        def apply_rules(target):
            sources = ", ".join(map(self.get_host, sources_by_target.get(target, ())))
            table = (
                f"table ip test "
                f"{{\nchain input {{\ntype filter hook input priority 0\nip saddr {{ {sources} }} {action}\n}}\n}}\n"  # noqa: E501
            )
            self.run_shell(target, "nft -f -", "flush ruleset\n" + (table if sources else ""))

        map_parallel(apply_rules, self.filtered | set(sources_by_target))
        self.filtered = set(sources_by_target)

    def cut_links(self, side, other_side, action="drop"):
        self.drop_packets(dict.fromkeys(side, other_side) | dict.fromkeys(other_side, side), action)

    def heal_links(self):
        self.drop_packets({})

    def start_node(self, node):
        (self.memory_root / str(node)).mkdir(exist_ok=True)
        with (self.root / f"log-{node}").open("a") as output:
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
                    "--zone",
                    "abc"[node % 3],
                    "--join",
                    self.get_addresses(range(3)),
                    "--continuity-dir",
                    str(self.memory_root / str(node)),
                    *self.options,
                ],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ
                | get_join_environment(self.cluster_id, self.root / f"data-{node}")
                | {"TANDEM_JAVA_OPTS": self.java_options}
                | self.environments.get(node, {}),
            )

    def form(self, *init_options):
        for node in range(self.size):
            self.start_node(node)
        self.cluster_id = initialize_cluster(self.run_cli, self.size, *init_options)
        assert self.wait_healthy(60), "the new cluster is not healthy"

    def run_cli(self, *arguments, nodes=None, timeout=60):
        try:
            return subprocess.run(
                ["bin/tandem", *arguments],
                capture_output=True,
                text=True,
                timeout=timeout,
                env=os.environ
                | {"TANDEM_SERVERS": self.get_addresses(nodes or self.list_running()[:3])},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", "timed out")

    def call(self, node, path, body=None, timeout=5):
        connection = http.client.HTTPConnection(self.get_host(node), PORT + 1000, timeout=timeout)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                body if body is None else json.dumps(body),
                {"Content-Type": "application/json"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def get_status(self, node=None):
        code, text = self.call(self.list_running()[0] if node is None else node, "/v1/status")
        return json.loads(text) if code == 200 else {}

    def get_metrics(self, node):
        lines = [
            line.rsplit(" ", 1)
            for line in self.call(node, "/metrics")[1].splitlines()
            if line.startswith("tandem_")
        ]
        return {name[len("tandem_") :]: float(value) for name, value in lines}

    def wait_healthy(self, seconds, node=None):
        return wait_until(lambda: self.get_status(node).get("healthy"), seconds, 0.5)

    def signal_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            return [self.processes.pop(node).wait() for node in nodes]

    def list_peer_sockets(self, node):
        """Returns the peer of each socket that the node's process holds to another node."""
        peers = {}
        for table in ("tcp", "tcp6"):
            for line in (
                Path(f"/proc/{self.holders[node].pid}/net/{table}").read_text().splitlines()[1:]
            ):
                fields = line.split()
                address = fields[2].split(":")[0]
                if (
                    address.endswith("004D0A")
                    and fields[9] != "0"
                    and (peer := int(address[-8:-6], 16) - 101) < 149
                    and peer != node
                ):
                    peers[fields[9]] = peer
        return list(peers.values())

    def close(self):
        for process in [*self.helpers, *self.processes.values(), *self.holders]:
            process.kill()
        for process in [*self.helpers, *self.processes.values(), *self.holders]:
            process.wait()
        shutil.rmtree(self.memory_root, ignore_errors=True)
        for path in self.root.glob("data-*") if os.environ.get("KEEP_LOGS") else [self.root]:
            shutil.rmtree(path, ignore_errors=True)


class Load:
    """Drives FleetLoad.java, which answers each command with one line of JSON."""

    def __init__(self, cluster, stream_count):
        library = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
        self.process = subprocess.Popen(
            [
                os.environ["JAVA_HOME"] + "/bin/java",
                "-Xmx2g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-cp",
                library + "/*",
                str(Path(__file__).with_name("FleetLoad.java")),
                str(stream_count),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=(cluster.root / "log-load").open("w"),
            text=True,
        )
        cluster.helpers.append(self.process)

    def call(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


def run_test(test, *arguments, **settings):
    """Runs `test(cluster)`, which returns a description of the bug or None, and exits with the
    verdict.
    """
    if not os.environ.get("IN_TEST_NAMESPACE"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", sys.executable, "-B", *sys.argv],
            os.environ | {"IN_TEST_NAMESPACE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(*arguments, **settings)
    try:
        failure = test(cluster)
        code, verdict = (1, f"FAIL: {failure}") if failure else (0, "PASS")
    except Exception as error:
        traceback.print_exc()
        code, verdict = 2, f"NOT STAGED: {error}"
    finally:
        cluster.close()
    print(verdict)
    sys.exit(code)
