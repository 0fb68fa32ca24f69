"""Stops the nodes that `safe-to-stop` approves, also while another fault lasts."""

import asyncio
import dataclasses
import time
from collections.abc import Sequence
from signal import SIGKILL, SIGTERM, Signals

from . import disk_faults, volume
from .cluster import Node
from .command_line import CommandError, run_command
from .fault_context import FaultContext
from .history import APPROVED_STOP
from .status_rules import DETECTION_LIMIT_SECONDS
from .workload import PROGRESS_TIMEOUT_SECONDS

FAULT_SECONDS = 10
"""Long enough for `status` to be compared with the commits before any node is stopped."""
STOP_SECONDS = 7


async def is_safe_to_stop(context: FaultContext, node: Node, gateway: Node) -> bool:
    endpoint = dataclasses.replace(context.cluster.administrator, addresses=[gateway.address])
    try:
        await run_command(endpoint, "node", "safe-to-stop", node.address, "--timeout=5")
    except CommandError:
        return False
    return True


async def wait_until_safe_to_stop(context: FaultContext, node: Node) -> None:
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not await is_safe_to_stop(context, node, gateway=node):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{node.address} was not approved in {PROGRESS_TIMEOUT_SECONDS} s")


async def stop_approved_node(
    context: FaultContext, node: Node, signals: Sequence[Signals] = (SIGKILL, SIGTERM)
) -> None:
    signal_number = context.generator.choice(signals)
    print(f"        {time.strftime('%T')} approved: {signal_number.name} {node.host}")
    with context.record_overlapping_fault(APPROVED_STOP, node):
        await node.stop(signal_number)
        await asyncio.sleep(STOP_SECONDS)


async def stop_all_approved_nodes(context: FaultContext, candidates: list[Node]) -> None:
    """Asks for each candidate in turn, while the approved ones stay stopped."""
    running = list(candidates)
    for node in candidates:
        if await is_safe_to_stop(context, node, context.generator.choice(running)):
            running.remove(node)
            await stop_approved_node(context, node)
    for node in candidates:
        if node not in running:
            context.cluster.start_node(node)


async def reboot_nodes_in_turn(context: FaultContext, node: Node) -> None:
    """Each stop follows its approval at once, without a wait for `healthy`."""
    for each in [node, *await context.choose_replica_peers(node)]:
        await wait_until_safe_to_stop(context, each)
        await stop_approved_node(context, each)
        each.clear_continuity()
        context.cluster.start_node(each)


async def stop_beside_unreachable_node(context: FaultContext, node: Node) -> None:
    async with context.make_unreachable(node):
        await asyncio.sleep(context.generator.choice([0, FAULT_SECONDS]))
        await stop_all_approved_nodes(context, context.list_others(node))


async def stop_beside_cut_links(context: FaultContext, node: Node) -> None:
    """`node` reaches all other members only through one relay, which is asked for first."""
    relay, *others = context.list_others(node)
    with context.partition_nodes([node], others):
        await asyncio.sleep(FAULT_SECONDS)
        await stop_all_approved_nodes(context, [relay, *others, node])


async def stop_beside_stalled_disk(context: FaultContext, node: Node) -> None:
    node.stall_file.touch()
    with context.record_overlapping_fault("stalled-disk", node):
        # At first the stalled replicas lack only a few entries.
        for delay_seconds in (DETECTION_LIMIT_SECONDS, FAULT_SECONDS):
            await asyncio.sleep(delay_seconds)
            await stop_all_approved_nodes(context, context.list_others(node))
    node.stall_file.unlink()


async def stop_node_with_full_disk(context: FaultContext, node: Node) -> None:
    """The first step of replacing a disk. The other nodes have room."""
    await disk_faults.move_to_volumes(context, [node])
    await volume.shrink_volume(node.data_directory)
    with context.record_overlapping_fault("nearly-full-disk", node):
        await asyncio.sleep(FAULT_SECONDS)
        await wait_until_safe_to_stop(context, node)
        # After SIGTERM, HTTP commits that wait for space would keep the node running for 10 s.
        await stop_approved_node(context, node, [SIGKILL])
        context.cluster.start_node(node)
    await disk_faults.move_from_volumes(context, [node])
