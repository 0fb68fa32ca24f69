"""Revokes a token while a node cannot hear of it, and then uses the token at that node."""

import asyncio
import contextlib
import dataclasses
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from signal import SIGCONT, SIGKILL, SIGSTOP

from .client import Client
from .cluster import Node
from .connection import run_in_background
from .fault_context import FaultContext
from .history import History
from .token_holder import TokenHolder, append_records, create_token_arguments, generate_token
from .workload import PROGRESS_TIMEOUT_SECONDS

SESSION_COUNT = 16
CLOSE_TIMEOUT_SECONDS = 30


@contextlib.asynccontextmanager
async def hold_token(
    context: FaultContext, node: Node
) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Yields a function that revokes a token, which is in use at `node` and at each other node."""
    others = context.list_others(node)
    endpoint = context.cluster.administrator
    addresses = [other.address for other in others]
    administrator = Client(dataclasses.replace(endpoint, addresses=addresses), History())
    name, token = f"revoked-{time.time_ns():x}", generate_token()
    holders = [
        TokenHolder(
            dataclasses.replace(endpoint, addresses=[each.address], credential=token),
            administrator,
            name,
            index,
        )
        for index, each in enumerate([node] * SESSION_COUNT + others)
    ]

    async def revoke_token() -> None:
        await administrator.run_admin_command("token.revoke", {"name": name})
        for holder in holders:
            holder.start_writes()
        await append_records(administrator, [f"{name}/later"])

    async with (
        asyncio.timeout(PROGRESS_TIMEOUT_SECONDS),
        run_in_background(administrator.run()),
        asyncio.TaskGroup() as group,
    ):
        await administrator.run_admin_command("token.create", create_token_arguments(name, token))
        await append_records(administrator, [holder.stream for holder in holders])
        tasks = [group.create_task(holder.run_until_refused()) for holder in holders]
        for holder in holders:
            await holder.has_connected.wait()
        yield revoke_token
        await asyncio.wait_for(asyncio.gather(*tasks), CLOSE_TIMEOUT_SECONDS)
        # A request that the node has forwarded can outlive its connection.
        await context.cluster.wait_until_healthy()
        context.history.revoked_token_uses += [await holder.get_effects() for holder in holders]


async def revoke_during_pause(context: FaultContext, node: Node) -> None:
    async with hold_token(context, node) as revoke_token:
        node.send_signal(SIGSTOP)
        await asyncio.sleep(2)
        await revoke_token()
        await asyncio.sleep(0.2)
        node.send_signal(SIGCONT)


async def revoke_during_outages(context: FaultContext, node: Node) -> None:
    """Revokes one token in a partition, one while `node` is down, and one before all are killed."""
    cluster = context.cluster
    async with hold_token(context, node) as revoke_token:
        with context.partition_nodes([node], context.list_others(node)):
            await context.sleep_between(0, 2)
            await revoke_token()
    async with hold_token(context, node) as revoke_token:
        await node.stop(SIGKILL)
        await revoke_token()
        with context.partition_nodes([node], context.list_others(node)):
            cluster.start_node(node)
            await cluster.wait_until_listening(node)
            await context.sleep_between(0, 2)
    async with hold_token(context, node) as revoke_token:
        await node.stop(SIGKILL)
        await revoke_token()
        await asyncio.gather(*(other.stop(SIGKILL) for other in context.list_others(node)))
        cluster.start_nodes()
