"""The faults. Each starts on a healthy cluster and undoes itself."""

import asyncio
import itertools
import random
import shutil
import subprocess
import time
from collections.abc import Awaitable, Callable
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from . import damage
from .cluster import Cluster, Node
from .command_line import run_command
from .connection import stop_task
from .history import Fault, History
from .workload import Workload, wait_until

UNSPECIFIC_FAULTS = ("kill-all", "pause-and-kill", "partition", "overload", "damage-all")
"""Faults that affect more than the chosen node."""


class FaultInjector:
    def __init__(self, cluster: Cluster, workload: Workload, history: History, seed: int) -> None:
        self._cluster = cluster
        self._workload = workload
        self._history = history
        self._random = random.Random(seed)

    async def run(self, duration_seconds: float, names: list[str]) -> None:
        """Injects each fault once, in random order, and more until the duration has passed."""
        start_time = time.monotonic()
        for round_index in itertools.count():
            for name in self._random.sample(names, len(names)):
                await asyncio.sleep(self._random.uniform(1, 2))
                elapsed_seconds = time.monotonic() - start_time
                if round_index > 0 and elapsed_seconds > duration_seconds:
                    return
                node = self._random.choice(self._cluster.members)
                print(f"{elapsed_seconds:5.0f} s {time.strftime('%T')} {name} {node.host}")
                fault_time = time.monotonic()
                await FAULTS[name](self, node)
                addresses = [] if name in UNSPECIFIC_FAULTS else [node.address]
                self._history.faults.append(Fault(name, fault_time, time.monotonic(), addresses))
                await self._cluster.wait_until_healthy()

    def _get_others(self, node: Node) -> list[Node]:
        others = [other for other in self._cluster.members if other is not node]
        return self._random.sample(others, len(others))

    async def kill_node(self, node: Node) -> None:
        await node.stop(SIGKILL)
        await asyncio.sleep(self._random.uniform(0, 3))
        self._cluster.start_node(node)

    async def kill_all_nodes(self, _: Node) -> None:
        await asyncio.gather(*(self.kill_node(node) for node in self._cluster.members))

    async def restart_node(self, node: Node) -> None:
        if (exit_code := await node.stop(SIGTERM)) != 0:
            self._history.failures.append(f"{node.address} exited with {exit_code} on SIGTERM")
        self._cluster.start_node(node)

    async def pause_node(self, node: Node) -> None:
        node.send_signal(SIGSTOP)
        await asyncio.sleep(self._random.uniform(1, 4))
        node.send_signal(SIGCONT)

    async def pause_node_long(self, node: Node) -> None:
        """Lasts beyond the handshake and silence timeouts, so that the peers redial."""
        node.send_signal(SIGSTOP)
        await asyncio.sleep(12)
        node.send_signal(SIGCONT)

    async def pause_and_kill(self, node: Node) -> None:
        await asyncio.gather(self.pause_node(node), self.kill_node(self._get_others(node)[0]))

    async def _block_links(self, links: list[tuple[Node, Node]], minority: list[Node]) -> None:
        addresses = [node.address for node in minority]
        probes = [asyncio.create_task(self._workload.probe_node(address)) for address in addresses]
        await asyncio.sleep(0.5)
        self._cluster.set_blocked_links(links, is_blocked=True)
        start_time = time.monotonic()
        await asyncio.sleep(self._random.uniform(4.5, 6))
        if minority:
            self._history.faults.append(Fault("minority", start_time, time.monotonic(), addresses))
        self._cluster.set_blocked_links(links, is_blocked=False)
        for probe in probes:
            await stop_task(probe)

    async def partition_minority(self, node: Node) -> None:
        others = self._get_others(node)
        extra_count = (len(others) - 2) // 2
        minority, majority = [node, *others[:extra_count]], others[extra_count:]
        links = [*itertools.product(minority, majority), *itertools.product(majority, minority)]
        await self._block_links(links, minority)

    async def block_outgoing(self, node: Node) -> None:
        await self._block_links([(node, other) for other in self._get_others(node)], [node])

    async def block_incoming(self, node: Node) -> None:
        await self._block_links([(other, node) for other in self._get_others(node)], [node])

    async def block_one_link(self, node: Node) -> None:
        other = self._get_others(node)[0]
        await self._block_links([(node, other), (other, node)], [])

    async def overload_gateway(self, _: Node) -> None:
        await self._workload.overload_gateway()

    async def wipe_disk(self, node: Node) -> None:
        await node.stop(SIGKILL)
        await asyncio.to_thread(shutil.rmtree, node.data_directory)
        self._cluster.start_node(node)

    async def roll_back_disk(self, node: Node) -> None:
        backup = node.directory / "backup"
        await node.stop(SIGKILL)
        command = ["cp", "--archive", str(node.data_directory), str(backup)]
        await asyncio.to_thread(subprocess.check_call, command)
        self._cluster.start_node(node)
        await self._cluster.wait_until_healthy()
        await asyncio.sleep(2)
        await node.stop(SIGKILL)
        await asyncio.to_thread(shutil.rmtree, node.data_directory)
        backup.rename(node.data_directory)
        self._cluster.start_node(node)

    async def damage_records(self, node: Node) -> None:
        await node.stop(SIGKILL)
        damage.damage_oldest_segment(node.data_directory, self._random)
        self._cluster.start_node(node)

    async def damage_every_replica(self, node: Node) -> None:
        """Damages the same records on each running node in turn, so only a scrub preserves them."""
        copy_count = 0
        for member in [node, *self._get_others(node)]:
            copy_count += await asyncio.to_thread(
                damage.damage_early_records, member.data_directory
            )
            await self._cluster.wait_until_verified(member)
        if copy_count == 0:
            raise RuntimeError(f"no segment has a record that matches {damage.EARLY_LABEL!r}")
        # The caches may still hold intact copies.
        await self.kill_all_nodes(node)

    async def damage_store(self, node: Node) -> None:
        directory = node.data_directory
        await wait_until("the store has a table", lambda: bool(damage.list_tables(directory)))
        damage.damage_tables(directory)
        await wait_until(
            "the damaged store is dropped", lambda: not damage.has_damaged_table(directory)
        )

    async def replace_member(self, node: Node) -> None:
        """Joins the spare node, and then drains and removes `node`, which becomes the spare."""
        cluster = self._cluster
        cluster.start_node(cluster.spare)
        cluster.set_members([*cluster.members, cluster.spare])
        await cluster.wait_until_healthy()
        async with asyncio.timeout(120):
            await run_command(cluster.administrator, "node", "drain", node.address)
            await run_command(cluster.administrator, "node", "remove", node.address)
        await node.stop(SIGKILL)
        await asyncio.to_thread(shutil.rmtree, node.data_directory)
        cluster.set_members(self._get_others(node))
        cluster.spare = node


FAULTS: dict[str, Callable[[FaultInjector, Node], Awaitable[None]]] = {
    "kill": FaultInjector.kill_node,
    "kill-all": FaultInjector.kill_all_nodes,
    "restart": FaultInjector.restart_node,
    "pause": FaultInjector.pause_node,
    "long-pause": FaultInjector.pause_node_long,
    "pause-and-kill": FaultInjector.pause_and_kill,
    "partition": FaultInjector.partition_minority,
    "block-outgoing": FaultInjector.block_outgoing,
    "block-incoming": FaultInjector.block_incoming,
    "block-link": FaultInjector.block_one_link,
    "overload": FaultInjector.overload_gateway,
    "wipe": FaultInjector.wipe_disk,
    "rollback": FaultInjector.roll_back_disk,
    "damage": FaultInjector.damage_records,
    "damage-all": FaultInjector.damage_every_replica,
    "damage-store": FaultInjector.damage_store,
    "membership": FaultInjector.replace_member,
}
