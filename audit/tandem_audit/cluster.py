"""Node processes, each in its own network namespace, routed through the recorder's namespace."""

import asyncio
import os
import secrets
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from signal import SIGKILL

from .command_line import LAUNCHER, run_command
from .connection import Endpoint
from .history import ConnectionSample, History
from .membership import MembershipObserver
from .sockets import list_connections
from .workload import PROGRESS_TIMEOUT_SECONDS

PORT = 12000
# Small limits bring checkpoints, segment reuse, cache misses, overload and scrubs into a short run.
SERVER_OPTIONS = (
    "--loops=2 --checkpoint-interval=3s --cached-streams=8 --segment-size=4MiB "
    "--admission-limit=1MiB --scrub-interval=1s"
)


def run_ip(commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


@dataclass(eq=False)
class Node:
    host: str
    directory: Path
    enter_namespace: tuple[str, ...]
    process: subprocess.Popen[bytes] | None = None

    @property
    def address(self) -> str:
        return f"{self.host}:{PORT}"

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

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

    def __init__(self, directory: Path, node_count: int, history: History) -> None:
        self._directory = directory
        self._history = history
        self._secret_file = directory / "secret"
        self._secret_file.write_text(secrets.token_hex(32))
        self._secret_file.chmod(0o600)
        run_ip("link set lo up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        *self.members, self.spare = (self._create_node(index) for index in range(node_count + 1))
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
        node = Node(f"{subnet}.2", self._directory / f"node-{index}", enter_namespace)
        node.directory.mkdir()
        return node

    async def start(self) -> None:
        hosts = [node.host for node in [*self.members, self.spare]]
        await run_command(Endpoint([]), "tls", "create", f"--dir={self._directory}/tls", *hosts)
        for node in self.members:
            self.start_node(node)
        for node in self.members:
            await self._wait_until_listening(node)
        expected_nodes = f"--expected-nodes={len(self.members)}"
        await run_command(self.administrator, "cluster", "init", "--partitions=8", expected_nodes)
        await self.wait_until_healthy()

    async def _wait_until_listening(self, node: Node) -> None:
        async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
            while True:
                try:
                    (await asyncio.open_connection(node.host, PORT))[1].close()
                    return
                except OSError:
                    await asyncio.sleep(0.2)

    def start_node(self, node: Node) -> None:
        certificate = self._directory / "tls" / node.host
        options = {
            "data-dir": node.data_directory,
            "listen": node.address,
            "join": ",".join(self._join_addresses),
            "secret-file": self._secret_file,
            "tls-ca": self.administrator.ca_file,
            "tls-cert": f"{certificate}.pem",
            "tls-key": f"{certificate}-key.pem",
        }
        command = [*node.enter_namespace, LAUNCHER, "server", *SERVER_OPTIONS.split()]
        command += [f"--{name}={value}" for name, value in options.items()]
        java_options = f"-Xms512m -Xmx512m -Djava.io.tmpdir={self._directory}"
        java_options += " " + os.environ.get("TANDEM_JAVA_OPTS", "")
        environment = {**os.environ, "TANDEM_JAVA_OPTS": java_options}
        with (node.directory / "server.log").open("ab") as log:
            node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    async def kill_nodes(self) -> None:
        await asyncio.gather(*(node.stop(SIGKILL) for node in self.members))

    def set_members(self, members: list[Node]) -> None:
        self.members = members
        self.administrator.addresses[:] = [node.address for node in members]

    def set_blocked_links(self, links: list[tuple[Node, Node]], is_blocked: bool) -> None:
        """Silently drops the packets from the first node of each pair to the second."""
        action = "add" if is_blocked else "delete"
        run_ip(
            "\n".join(
                f"rule {action} from {source.host} to {target.host} priority 10 blackhole"
                for source, target in links
            )
        )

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
                if node.process is None:
                    continue
                if node.process.poll() is not None:
                    raise RuntimeError(f"{node.address} exited with {node.process.returncode}")
                connections = list_connections(node.process.pid)
                for peer in nodes:
                    if inodes := [inode for host, inode in connections if host == peer.host]:
                        owner = f"{node.host} to {peer.host}"
                        sample = ConnectionSample(time.monotonic(), owner, inodes)
                        self._history.connection_samples.append(sample)
            await asyncio.sleep(0.5)
