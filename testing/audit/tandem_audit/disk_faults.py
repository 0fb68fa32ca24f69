"""Faults of disks and machines that overlap with outages of other replicas."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from signal import SIGKILL, SIGTERM

from . import damage, volume
from .cluster import Node
from .fault_context import FaultContext


async def create_backup(context: FaultContext, node: Node) -> None:
    if node.backup_directory.exists():
        await volume.delete_directory(node.backup_directory)
    with context.pause_nodes([node]):
        await volume.copy_directory(node.data_directory, node.backup_directory)


@contextlib.asynccontextmanager
async def restart_beside_stale_replica(
    context: FaultContext, node: Node, needs_backup: bool = False
) -> AsyncIterator[None]:
    """Runs the block while `node` is stopped, and restarts it with only a stale replica in reach.

    If the two form a majority although `node` has lost its latest writes, they overwrite
    acknowledged records that only the third replica still has. The backup, if `needs_backup`, is
    newer than anything that the stale replica has seen of `node`.
    """
    stale, current = await context.choose_replica_peers(node)
    async with contextlib.AsyncExitStack() as outages:
        async with context.make_unreachable(stale):
            if needs_backup:
                await asyncio.sleep(2)
                await create_backup(context, node)
            await context.sleep_between(3, 5)
            await node.stop(SIGKILL)
            await outages.enter_async_context(context.make_unreachable(current))
        yield
        context.cluster.start_node(node)
        async with context.probe_nodes([node, stale]):
            await context.sleep_between(9, 13)


async def roll_back_disk(context: FaultContext, node: Node) -> None:
    async with restart_beside_stale_replica(context, node, needs_backup=True):
        await volume.replace_directory(node.backup_directory, node.data_directory)
        if context.generator.random() < 0.5:
            node.clear_continuity()


async def wipe_disk(context: FaultContext, node: Node) -> None:
    with context.record_overlapping_fault("wipe", node):
        async with restart_beside_stale_replica(context, node):
            await volume.delete_directory(node.data_directory)


async def start_without_volume(context: FaultContext, node: Node) -> None:
    """Starts `node` once on an empty directory, and then on its own disk again."""
    async with (
        restart_beside_stale_replica(context, node),
        run_on_empty_directories(context, [node]),
    ):
        await context.sleep_between(1, 5)


async def start_two_without_volumes(context: FaultContext, node: Node) -> None:
    """If the empty directories retire the volumes, a partition has lost its majority for good."""
    nodes = [node, (await context.choose_replica_peers(node))[0]]
    await asyncio.gather(*(each.stop(SIGKILL) for each in nodes))
    async with run_on_empty_directories(context, nodes):
        await context.sleep_between(10, 12)
    for each in nodes:
        context.cluster.start_node(each)


@contextlib.asynccontextmanager
async def run_on_empty_directories(context: FaultContext, nodes: list[Node]) -> AsyncIterator[None]:
    """`nodes` are stopped, and have their own disks, before and after the block."""
    for node in nodes:
        node.data_directory.rename(node.directory / "unmounted")
        node.data_directory.mkdir()
        context.cluster.start_node(node)
    for node in nodes:
        await context.cluster.wait_until_listening(node)
    yield
    await asyncio.gather(*(node.stop(SIGKILL) for node in nodes))
    for node in nodes:
        await volume.replace_directory(node.directory / "unmounted", node.data_directory)


async def damage_last_write(context: FaultContext, node: Node) -> None:
    async with restart_beside_stale_replica(context, node):
        await asyncio.to_thread(damage.erase_log_tail, node.data_directory, context.generator)


async def damage_files(context: FaultContext, node: Node) -> None:
    async with restart_beside_stale_replica(context, node):
        await asyncio.to_thread(damage.damage_records, node.data_directory, damage.SAMPLED_LABEL)
        if context.generator.random() < 0.5:
            damage.damage_tables(node.data_directory)


async def damage_all_logs(context: FaultContext, _: Node) -> None:
    """Damages different records on every node at once."""
    await context.cluster.kill_nodes()
    for index, node in enumerate(context.cluster.members):
        pattern = rb"content-\d*%d5#" % index
        await asyncio.to_thread(damage.damage_records, node.data_directory, pattern)
    context.cluster.start_nodes()


async def damage_two_stores(context: FaultContext, node: Node) -> None:
    """Damages the stores of two replicas while the third is unreachable."""
    second, intact = await context.choose_replica_peers(node)
    async with context.make_unreachable(intact):
        for each in (node, second):
            await each.stop(SIGKILL)
            damage.damage_tables(each.data_directory)
            context.cluster.start_node(each)
        await context.sleep_between(6, 10)


async def fill_disks(context: FaultContext, node: Node) -> None:
    """Fills the disks of one or two replicas to the last byte while the third is unreachable."""
    cluster = context.cluster
    second, third = await context.choose_replica_peers(node)
    nodes = context.generator.choice([[node], [node, second]])
    await move_to_volumes(context, nodes)
    async with context.make_unreachable(third):
        for each in nodes:
            each.may_exit = True
            await volume.fill_volume(each.data_directory)
        await context.sleep_between(4, 6)
        for each in nodes:
            await each.stop(SIGKILL)
            # A failed write may stop a node, but a start on a full disk must succeed.
            each.may_exit = False
            cluster.start_node(each)
        await context.sleep_between(5, 7)
    await context.sleep_between(2, 4)
    await move_from_volumes(context, nodes)


async def move_to_volumes(context: FaultContext, nodes: list[Node]) -> None:
    cluster = context.cluster
    for each in nodes:
        await each.stop(SIGKILL)
        await volume.mount_volume(each.data_directory)
        cluster.start_node(each)
    await cluster.wait_until_healthy()


async def move_from_volumes(context: FaultContext, nodes: list[Node]) -> None:
    """Frees the volumes, which alone must make the cluster healthy, and then unmounts them."""
    cluster = context.cluster
    for each in nodes:
        await volume.free_volume(each.data_directory)
    await cluster.wait_until_healthy()
    for each in nodes:
        await each.stop(SIGKILL)
        await volume.unmount_volume(each.data_directory)
        cluster.start_node(each)


async def reboot_node(context: FaultContext, node: Node) -> None:
    async with restart_beside_stale_replica(context, node):
        node.clear_continuity()


async def reboot_all_nodes(context: FaultContext, node: Node) -> None:
    """Reboots every machine, and `node` returns with an old disk."""
    await create_backup(context, node)
    await context.sleep_between(2, 4)
    await context.cluster.kill_nodes()
    await volume.replace_directory(node.backup_directory, node.data_directory)
    for each in [node, *context.list_others(node)]:
        each.clear_continuity()
        context.cluster.start_node(each)
        await context.sleep_between(0, 4)


async def overlap_random_faults(context: FaultContext, node: Node) -> None:
    """Gives every node its own sequence of outages and reboots, and `node` an old disk once."""
    await create_backup(context, node)
    deadline = time.monotonic() + 25

    async def run_faults(member: Node) -> None:
        await context.sleep_between(0, 8)
        while time.monotonic() < deadline:
            if context.generator.random() < 0.5:
                async with context.make_unreachable(member):
                    await context.sleep_between(0.5, 4)
            else:
                await member.stop(context.generator.choice([SIGKILL, SIGTERM]))
                member.clear_continuity()
                if member is node and node.backup_directory.exists():
                    await volume.replace_directory(node.backup_directory, node.data_directory)
                context.cluster.start_node(member)
            await context.sleep_between(3, 10)

    await asyncio.gather(*map(run_faults, context.cluster.members))
