"""Faults while replicas move away from a node and back."""

import asyncio
from signal import SIGKILL

from . import volume
from .cluster import Node
from .command_line import repeat_command
from .fault_context import FaultContext


async def interrupt_moves(context: FaultContext) -> None:
    """Restarts or reboots one member while another is unreachable."""
    unreachable, restarted = context.generator.sample(context.cluster.members, 2)
    await context.sleep_between(0.3, 1.5)
    async with context.make_unreachable(unreachable):
        await context.sleep_between(0, 2)
        await restarted.stop(SIGKILL)
        if context.generator.random() < 0.5:
            restarted.clear_continuity()
        context.cluster.start_node(restarted)
        await context.sleep_between(2, 5)


async def drain_and_move_back(context: FaultContext, node: Node) -> None:
    """Interrupts a drain, its reversal and a removal. A lost disk then exposes a missing copy."""
    cluster, spare = context.cluster, context.cluster.spare

    async def run_node_command(*arguments: str) -> None:
        command = repeat_command(cluster.administrator, "node", *arguments)
        await asyncio.gather(command, interrupt_moves(context))

    with context.record_overlapping_fault("membership", spare):
        await cluster.add_spare()
        await run_node_command("drain", node.address)
        await run_node_command("drain", node.address, "--cancel")
        await cluster.wait_until_healthy()
        wiped, _ = await context.choose_replica_peers(node)
        with context.record_overlapping_fault("wipe", wiped):
            await wiped.stop(SIGKILL)
            await volume.delete_directory(wiped.data_directory)
            cluster.start_node(wiped)
        await cluster.wait_until_healthy()
        await run_node_command("remove", spare.address)
        await cluster.retire_node(spare)
