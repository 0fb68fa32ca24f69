"""Starts copies of a node or of the whole cluster, at other addresses, beside the original."""

import contextlib
import dataclasses
from signal import SIGKILL

from . import volume
from .cluster import Node
from .command_line import CommandError, run_command
from .fault_context import FaultContext


async def create_copies(context: FaultContext, originals: list[Node]) -> list[Node]:
    copies = context.cluster.copy_nodes[: len(originals)]
    with context.pause_nodes(originals):
        for original, copy in zip(originals, copies, strict=True):
            await volume.copy_directory(original.data_directory, copy.data_directory)
    return copies


async def delete_copies(copies: list[Node]) -> None:
    for copy in copies:
        await copy.stop(SIGKILL)
        await volume.delete_directory(copy.data_directory)
        copy.clear_continuity()


async def clone_node(context: FaultContext, node: Node) -> None:
    """Partitions the cluster so that `node` and its copy each reach one other replica."""
    peer, _ = await context.choose_replica_peers(node)
    (copy,) = await create_copies(context, [node])
    async with context.probe_nodes([node, peer, copy]):
        with context.partition_nodes([copy, peer], context.list_others(peer)):
            context.cluster.start_node(copy)
            await context.sleep_between(10, 14)
        await context.sleep_between(2, 4)
    await delete_copies([copy])


async def copy_cluster(context: FaultContext, node: Node) -> None:
    """The copy can reach the original. A record that is written to it must not appear there."""
    cluster = context.cluster
    copies = await create_copies(context, cluster.members)
    endpoint = dataclasses.replace(cluster.administrator, addresses=[c.address for c in copies])
    cluster_id = "new"
    for copy in copies:
        options = [f"--data-dir={copy.data_directory}", f"--cluster-id={cluster_id}"]
        cluster_id = (await run_command(endpoint, "disk", "set-cluster", *options)).strip()
    async with context.make_unreachable(node):
        for copy in copies:
            cluster.start_node(copy, endpoint.addresses)
        await context.sleep_between(8, 12)
    with contextlib.suppress(CommandError):
        await run_command(endpoint, "append", "--timeout=10", context.workload.agents[0], "copy")
        print("        the copy has committed a record")
    await context.sleep_between(3, 5)
    await delete_copies(copies)
