"""Faults that interrupt two nodes while they connect to each other."""

import asyncio
import contextlib
from signal import SIGKILL

from .cluster import Node
from .fault_context import FaultContext

SEARCH_DELAY_SECONDS = 3
"""Covers the time from a node's listening to its first search for members."""


async def partition_during_handshakes(context: FaultContext, node: Node) -> None:
    """Cuts the link of two starting nodes, each of which waits for an answer from the other."""
    cluster = context.cluster
    peer, *others = context.list_others(node)
    await asyncio.gather(node.stop(SIGKILL), peer.stop(SIGKILL))
    with contextlib.ExitStack() as partitions:
        # Without a majority, both nodes also search for members.
        partitions.enter_context(context.partition_nodes([node, peer], others))
        cluster.start_node(node)
        await cluster.wait_until_listening(node)
        with contextlib.ExitStack() as peer_pause:
            # The kernel of a paused process accepts connections, so their handshakes stay open.
            with context.pause_nodes([node]):
                cluster.start_node(peer)
                await cluster.wait_until_listening(peer)
                await asyncio.sleep(SEARCH_DELAY_SECONDS)
                peer_pause.enter_context(context.pause_nodes([peer]))
            await asyncio.sleep(SEARCH_DELAY_SECONDS)
            partitions.enter_context(context.partition_nodes([node], [peer]))
        await context.sleep_between(5, 7)
