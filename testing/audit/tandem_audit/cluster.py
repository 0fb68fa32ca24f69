"""Node processes, each in its own network namespace, routed through the recorder's namespace."""

import asyncio
import collections
import json
import os
import secrets
import subprocess
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL

from .command_line import LAUNCHER, run_command
from .connection import Endpoint
from .history import ConnectionSample, History
from .membership import MembershipObserver
from .sockets import sample_connections
from .volume import delete_directory
from .wall_clock import DAY_SECONDS, MAX_OFFSET_SECONDS, WallClock
from .workload import PROGRESS_TIMEOUT_SECONDS

PORT = 12000
PARTITION_COUNT = 8
# Small limits bring checkpoints, segment reuse, cache misses, overload and scrubs into a short run.
SERVER_OPTIONS = (
    "--loops=2 --checkpoint-interval=3s --cached-streams=8 --segment-size=4MiB "
    "--admission-limit=1MiB --scrub-interval=1s"
)


def run_ip(commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


def build_library(name: str, output_directory: Path) -> Path:
    library, source = output_directory / f"{name}.so", Path(__file__).with_name(f"{name}.c")
    subprocess.check_call(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"])
    return library


@dataclass(eq=False)
class Node:
    host: str
    directory: Path
    enter_namespace: tuple[str, ...]
    continuity_directory: Path
    clock: WallClock
    process: subprocess.Popen[bytes] | None = None
    may_exit: bool = False

    @property
    def address(self) -> str:
        return f"{self.host}:{PORT}"

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    @property
    def backup_directory(self) -> Path:
        return self.directory / "backup"

    @property
    def stall_file(self) -> Path:
        """While it exists, the node's syncs do not return."""
        return self.directory / "stall"

    def clear_continuity(self) -> None:
        """Makes the next start of the stopped node a reboot."""
        for path in self.continuity_directory.rglob("*"):
            if path.is_file():
                path.unlink()

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)

    async def stop(self, signal_number: int) -> int:
        process, self.process = self.process, None
        assert process is not None
        process.send_signal(signal_number)
        return await asyncio.to_thread(process.wait)


class Cluster:
    """The caller must be root in private user, network and PID namespaces."""

    def __init__(
        self, directory: Path, memory_directory: Path, node_count: int, history: History
    ) -> None:
        self._memory_directory = memory_directory
        self._clock_library = build_library("wall_clock", directory)
        self._stall_library = build_library("stalled_sync", directory)
        self._block_counts: collections.Counter[tuple[Node, Node]] = collections.Counter()
        self.directory = directory
        self.slow_sync_file = directory / "slow-syncs"
        """While it exists, the syncs of all nodes take 30 to 80 ms longer."""
        self._history = history
        self._secret_file = directory / "secret"
        self._secret_file.write_text(secrets.token_hex(32))
        self._secret_file.chmod(0o600)
        run_ip("link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        *self.members, self.spare = (self._create_node(index) for index in range(node_count + 1))
        self.copy_nodes = [self._create_node(100 + index) for index in range(node_count)]
        self._cluster_id = ""
        self._join_addresses = [node.address for node in self.members]
        ca_file = str(directory / "tls" / "ca.pem")
        addresses = list(self._join_addresses)
        self.administrator = Endpoint(addresses, self._secret_file.read_text(), ca_file)

    def _create_node(self, index: int) -> Node:
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert holder.stdout is not None
        holder.stdout.readline()
        subnet, link = f"10.201.{index}", f"link{index}"
        run_ip(
            f"link add {link} type veth peer name eth0 netns {holder.pid}\n"
            f"address add {subnet}.1/24 dev {link}\nlink set {link} up"
        )
        enter_namespace = ("nsenter", f"--target={holder.pid}", "--net")
        run_ip(
            f"link set lo up\naddress add {subnet}.2/24 dev eth0\nlink set eth0 up\n"
            f"route add default via {subnet}.1",
            enter_namespace,
        )
        directory = self.directory / f"node-{index}"
        continuity_directory = self._memory_directory / directory.name
        directory.mkdir()
        continuity_directory.mkdir()
        clock = WallClock(self._clock_library, directory / "clock-offset")
        return Node(f"{subnet}.2", directory, enter_namespace, continuity_directory, clock)

    def _create_certificates(self) -> None:
        """Backdates them, so that they are valid on every wrong clock."""
        clock = WallClock(self._clock_library, self.directory / "clock-offset")
        clock.set_offset(-MAX_OFFSET_SECONDS - DAY_SECONDS)
        hosts = [node.host for node in [*self.members, self.spare, *self.copy_nodes]]
        command = [LAUNCHER, "tls", "create", f"--dir={self.directory}/tls", *hosts]
        environment = {**os.environ, **clock.environment}
        subprocess.run(command, env=environment, check=True, capture_output=True)

    async def start(self) -> None:
        self._create_certificates()
        self.start_nodes()
        for node in self.members:
            await self.wait_until_listening(node)
        expected_nodes = f"--expected-nodes={len(self.members)}"
        options = [f"--partitions={PARTITION_COUNT}", expected_nodes, "--json"]
        result = await run_command(self.administrator, "cluster", "init", *options)
        self._cluster_id = json.loads(result)["cluster_id"]
        await self.wait_until_healthy()
        # No record reaches this age, so any trim by the rule is a violation.
        await run_command(self.administrator, "retention", "set", "--prefix=audit/", "--max-age=2d")

    async def wait_until_listening(self, node: Node) -> None:
        async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
            while True:
                try:
                    (await asyncio.open_connection(node.host, PORT))[1].close()
                    return
                except OSError:
                    await asyncio.sleep(0.2)

    def start_nodes(self) -> None:
        for node in self.members:
            self.start_node(node)

    def start_node(self, node: Node, join_addresses: list[str] | None = None) -> None:
        certificate = self.directory / "tls" / node.host
        options = {
            "data-dir": node.data_directory,
            "listen": node.address,
            "join": ",".join(join_addresses or self._join_addresses),
            "secret-file": self._secret_file,
            "tls-ca": self.administrator.ca_file,
            "tls-cert": f"{certificate}.pem",
            "tls-key": f"{certificate}-key.pem",
        }
        command = [*node.enter_namespace, LAUNCHER, "server", *SERVER_OPTIONS.split()]
        command += [f"--{name}={value}" for name, value in options.items()]
        java_options = f"-Xms512m -Xmx512m -Djava.io.tmpdir={self.directory}"
        java_options += " " + os.environ.get("TANDEM_JAVA_OPTS", "")
        environment = {**os.environ, **node.clock.environment, "TANDEM_JAVA_OPTS": java_options}
        environment["LD_PRELOAD"] += f":{self._stall_library}"
        environment["AUDIT_STALL_FILE"] = str(node.stall_file)
        environment["AUDIT_SLOW_SYNC_FILE"] = str(self.slow_sync_file)
        # Release 0.1.0 ignores the variable, but would refuse the flag.
        environment["TANDEM_CONTINUITY_DIR"] = str(node.continuity_directory)
        if node not in self.copy_nodes:
            environment["TANDEM_CLUSTER_ID"] = self._cluster_id
        with (node.directory / "server.log").open("ab") as log:
            node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    async def kill_nodes(self) -> None:
        await asyncio.gather(*(node.stop(SIGKILL) for node in self.members))

    async def add_spare(self) -> None:
        self.start_node(self.spare)
        self._set_members([*self.members, self.spare])
        await self.wait_until_healthy()

    async def retire_node(self, node: Node) -> None:
        """Stops and erases a removed node, which becomes the spare."""
        await node.stop(SIGKILL)
        await delete_directory(node.data_directory)
        self._set_members([member for member in self.members if member is not node])
        self.spare = node

    def _set_members(self, members: list[Node]) -> None:
        self.members = members
        self.administrator.addresses[:] = [node.address for node in members]

    def set_blocked_links(self, links: list[tuple[Node, Node]], is_blocked: bool) -> None:
        """Silently drops the packets from the first node of each pair to the second."""
        action = "add" if is_blocked else "delete"
        commands = []
        for source, target in links:
            # Overlapping faults can block one link twice.
            self._block_counts[source, target] += 1 if is_blocked else -1
            if self._block_counts[source, target] == int(is_blocked):
                selector = f"from {source.host} to {target.host}"
                commands.append(f"rule {action} {selector} priority 10 blackhole")
        run_ip("\n".join(commands))

    async def list_replica_sets(self) -> list[list[Node]]:
        status = await MembershipObserver(self.administrator, self._history).get_status()
        node_ids = {node["address"]: node["id"] for node in status["nodes"]}
        return [
            [node for node in self.members if node_ids.get(node.address) in partition["replicas"]]
            for partition in status["partitions"]
        ]

    async def wait_until_healthy(self) -> None:
        observer = MembershipObserver(self.administrator, self._history)
        await observer.wait_until_healthy([node.address for node in self.members])

    async def wait_until_verified(self, node: Node) -> None:
        observer = MembershipObserver(self.administrator, self._history)
        await observer.wait_until_verified(node.address)

    async def watch_nodes(self) -> None:
        """Samples the node pairs' sockets, and raises if a node exits by itself."""
        nodes = [*self.members, self.spare]
        while True:
            for node in nodes:
                if node.process is None or (node.may_exit and node.process.poll() is not None):
                    continue
                if node.process.poll() is not None:
                    raise RuntimeError(f"{node.address} exited with {node.process.returncode}")
                sample_time, connections = await sample_connections(node.process.pid)
                for peer in nodes:
                    if sockets := [each for each in connections if each.remote_host == peer.host]:
                        inodes = [each.inode for each in sockets]
                        accepted_inodes = [each.inode for each in sockets if each.is_accepted]
                        owner = f"{node.host} to {peer.host}"
                        sample = ConnectionSample(sample_time, owner, inodes, accepted_inodes)
                        self._history.connection_samples.append(sample)
            await asyncio.sleep(0.5)
