"""Simple faults, and the schedule of all. Each starts on a healthy cluster and undoes itself."""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from . import (
    clock_faults,
    connection_faults,
    copy_faults,
    damage,
    disk_faults,
    feature_faults,
    move_faults,
    order_faults,
    retention_faults,
    stop_faults,
    token_faults,
    volume,
)
from .cluster import Node
from .command_line import run_command
from .fault_context import FaultContext
from .history import Fault
from .workload import wait_until

UNSPECIFIC_FAULTS = ("kill-all", "pause-and-kill", "partition", "overload", "damage-all")
"""Faults that affect more than the chosen node."""


class FaultInjector(FaultContext):
    async def run(self, duration_seconds: float, names: list[str]) -> None:
        """Injects each fault once, in random order, and more until the duration has passed."""
        start_time = time.monotonic()
        for round_index in itertools.count():
            for name in self.generator.sample(names, len(names)):
                await asyncio.sleep(self.generator.uniform(1, 2))
                elapsed_seconds = time.monotonic() - start_time
                if round_index > 0 and elapsed_seconds > duration_seconds:
                    return
                node = self.generator.choice(self.cluster.members)
                print(f"{elapsed_seconds:5.0f} s {time.strftime('%T')} {name} {node.host}")
                fault_time = time.monotonic()
                await FAULTS[name](self, node)
                is_unspecific = name in UNSPECIFIC_FAULTS or name in OVERLAPPING_FAULTS
                addresses = [] if is_unspecific else [node.address]
                self.history.faults.append(Fault(name, fault_time, time.monotonic(), addresses))
                await self.cluster.wait_until_healthy()

    async def kill_node(self, node: Node) -> None:
        await node.stop(SIGKILL)
        await asyncio.sleep(self.generator.uniform(0, 3))
        self.cluster.start_node(node)

    async def kill_all_nodes(self, _: Node) -> None:
        await asyncio.gather(*(self.kill_node(node) for node in self.cluster.members))

    async def restart_node(self, node: Node) -> None:
        if (exit_code := await node.stop(SIGTERM)) != 0:
            self.history.failures.append(f"{node.address} exited with {exit_code} on SIGTERM")
        self.cluster.start_node(node)

    async def restart_under_curl(self, node: Node) -> None:
        await self._interrupt_curl(node, self.restart_node)

    async def kill_under_curl(self, node: Node) -> None:
        await self._interrupt_curl(node, self.kill_node)

    async def _interrupt_curl(
        self, node: Node, restart_node: Callable[[Node], Awaitable[None]]
    ) -> None:
        """Restarts `node` while it has HTTP commits of curl in flight."""
        restarted = asyncio.Event()

        async def send_commits() -> None:
            while not restarted.is_set():
                await self.workload.send_curl_commits(node.address, 40)

        async with asyncio.TaskGroup() as tasks:
            for _ in range(16):
                tasks.create_task(send_commits())
            await self.sleep_between(1, 2)
            await restart_node(node)
            restarted.set()

    async def pause_node(self, node: Node) -> None:
        node.send_signal(SIGSTOP)
        await asyncio.sleep(self.generator.uniform(1, 4))
        node.send_signal(SIGCONT)

    async def pause_node_long(self, node: Node) -> None:
        """Lasts beyond the handshake and silence timeouts, so that the peers redial."""
        node.send_signal(SIGSTOP)
        await asyncio.sleep(12)
        node.send_signal(SIGCONT)

    async def pause_and_kill(self, node: Node) -> None:
        await asyncio.gather(self.pause_node(node), self.kill_node(self.list_others(node)[0]))

    async def _block_links(self, links: list[tuple[Node, Node]], minority: list[Node]) -> None:
        addresses = [node.address for node in minority]
        async with self.probe_nodes(minority):
            await asyncio.sleep(0.5)
            self.cluster.set_blocked_links(links, is_blocked=True)
            start_time = time.monotonic()
            await self.sleep_between(4.5, 6)
            if minority:
                self.history.faults.append(
                    Fault("minority", start_time, time.monotonic(), addresses)
                )
            self.cluster.set_blocked_links(links, is_blocked=False)

    async def partition_minority(self, node: Node) -> None:
        others = self.list_others(node)
        extra_count = (len(others) - 2) // 2
        minority, majority = [node, *others[:extra_count]], others[extra_count:]
        links = [*itertools.product(minority, majority), *itertools.product(majority, minority)]
        await self._block_links(links, minority)

    async def block_outgoing(self, node: Node) -> None:
        await self._block_links([(node, other) for other in self.list_others(node)], [node])

    async def block_incoming(self, node: Node) -> None:
        await self._block_links([(other, node) for other in self.list_others(node)], [node])

    async def block_one_link(self, node: Node) -> None:
        other = self.list_others(node)[0]
        await self._block_links([(node, other), (other, node)], [])

    async def overload_gateway(self, _: Node) -> None:
        await self.workload.overload_gateway()

    async def wipe_disk(self, node: Node) -> None:
        await node.stop(SIGKILL)
        await volume.delete_directory(node.data_directory)
        self.cluster.start_node(node)

    async def roll_back_disk(self, node: Node) -> None:
        await disk_faults.create_backup(self, node)
        await asyncio.sleep(2)
        await node.stop(SIGKILL)
        await volume.replace_directory(node.backup_directory, node.data_directory)
        self.cluster.start_node(node)

    async def damage_records(self, node: Node) -> None:
        await node.stop(SIGKILL)
        damage.damage_oldest_segment(node.data_directory, self.generator)
        self.cluster.start_node(node)

    async def damage_every_replica(self, node: Node) -> None:
        """Damages the same records on each running node in turn, so only a scrub preserves them."""
        copy_count = 0
        for member in [node, *self.list_others(node)]:
            copy_count += await asyncio.to_thread(
                damage.damage_records, member.data_directory, damage.EARLY_LABEL
            )
            await self.cluster.wait_until_verified(member)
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
        cluster = self.cluster
        await cluster.add_spare()
        async with asyncio.timeout(120):
            await run_command(cluster.administrator, "node", "drain", node.address)
            await run_command(cluster.administrator, "node", "remove", node.address)
        await cluster.retire_node(node)


InjectFault = Callable[[FaultInjector, Node], Awaitable[None]]
OVERLAPPING_FAULTS: dict[str, InjectFault] = {
    "rollback-in-outage": disk_faults.roll_back_disk,
    "wipe-in-outage": disk_faults.wipe_disk,
    "unmounted-in-outage": disk_faults.start_without_volume,
    "lost-tail-in-outage": disk_faults.damage_last_write,
    "damage-in-outage": disk_faults.damage_files,
    "full-in-outage": disk_faults.fill_disks,
    "reboot-in-outage": disk_faults.reboot_node,
    "damage-all-logs": disk_faults.damage_all_logs,
    "damage-two-stores": disk_faults.damage_two_stores,
    "reboot-all": disk_faults.reboot_all_nodes,
    "random-overlap": disk_faults.overlap_random_faults,
    "clone-node": copy_faults.clone_node,
    "copy-cluster": copy_faults.copy_cluster,
    "move-back": move_faults.drain_and_move_back,
    "clock-steps": clock_faults.step_clocks,
    "clock-at-start": clock_faults.start_with_wrong_clocks,
    "suspend": clock_faults.suspend_all_nodes,
    "retention-timeout": retention_faults.interrupt_retention_change,
    "partition-in-handshake": connection_faults.partition_during_handshakes,
    "two-unmounted": disk_faults.start_two_without_volumes,
    "retention-in-outage": retention_faults.interrupt_repeated_request,
    "revoke-in-outages": token_faults.revoke_during_outages,
    "leader-changes": order_faults.change_leaders,
    "rolling-reboot": stop_faults.reboot_nodes_in_turn,
    "stop-in-outage": stop_faults.stop_beside_unreachable_node,
    "stop-with-cut-links": stop_faults.stop_beside_cut_links,
    "stop-with-stalled-disk": stop_faults.stop_beside_stalled_disk,
    "stop-full-node": stop_faults.stop_node_with_full_disk,
    "split-in-outage": feature_faults.split_partition,
    "quota-in-outage": feature_faults.limit_agents,
    "backup-in-outage": feature_faults.restore_backup,
    "group-in-outage": feature_faults.take_over_inboxes,
    "slow-disk-overload": feature_faults.overload_slow_disks,
}
FAULTS: dict[str, InjectFault] = {
    "kill": FaultInjector.kill_node,
    "kill-all": FaultInjector.kill_all_nodes,
    "restart": FaultInjector.restart_node,
    "pause": FaultInjector.pause_node,
    "long-pause": FaultInjector.pause_node_long,
    "revoke-in-pause": token_faults.revoke_during_pause,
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
    "restart-under-curl": FaultInjector.restart_under_curl,
    "kill-under-curl": FaultInjector.kill_under_curl,
    **OVERLAPPING_FAULTS,
}
