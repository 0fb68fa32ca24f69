"""Changes a retention rule while nodes are unreachable, and records what is listed and trimmed."""

import asyncio
import contextlib
import dataclasses
import json
import time

from .cluster import Node
from .command_line import CommandError, repeat_command, run_command
from .connection import Connection, Endpoint, run_in_background
from .fault_context import FaultContext
from .history import RetentionSample
from .workload import PROGRESS_TIMEOUT_SECONDS

STREAM_COUNT = 32
OBSERVATION_SECONDS = 12
STEP_DOWN_SECONDS = 3
REQUEST_TIMEOUT_SECONDS = 10
"""How long a gateway holds a request for a partition without a leader."""


async def count_trimmed_streams(endpoint: Endpoint, streams: list[str]) -> int:
    lines = (await repeat_command(endpoint, "stat", "--json", *streams)).splitlines()
    return sum(json.loads(line)["first_offset"] > 0 for line in lines)


async def is_rule_listed(endpoint: Endpoint, prefix: str) -> bool:
    listing = json.loads(await repeat_command(endpoint, "retention", "list", "--json"))
    return any(rule["prefix"] == prefix for rule in listing["rules"])


async def create_streams(endpoint: Endpoint) -> tuple[str, list[str]]:
    """Returns a new prefix, and its streams of one record each."""
    prefix = f"retention/{time.time_ns():x}/"
    streams = [f"{prefix}{index}" for index in range(STREAM_COUNT)]
    await run_command(endpoint, "append", *(each for stream in streams for each in (stream, "x")))
    return prefix, streams


async def interrupt_repeated_request(context: FaultContext, _: Node) -> None:
    """Partition 0 loses its majority between the two requests of one change."""
    cluster = context.cluster
    prefix, streams = await create_streams(cluster.administrator)
    gateway, *others = context.generator.sample((await cluster.list_replica_sets())[0], 3)
    connection = Connection(dataclasses.replace(cluster.administrator, addresses=[gateway.address]))
    is_acknowledged = False
    async with contextlib.AsyncExitStack() as outages, run_in_background(connection.run()):
        rule = {"prefix": prefix, "max_age_s": 1}
        arguments = (await connection.send_admin_request("retention", rule))[0]
        for other in others:
            await outages.enter_async_context(context.make_unreachable(other))
        # A leader that has not yet noticed the outage would log the change, and commit it later.
        await asyncio.sleep(STEP_DOWN_SECONDS)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(connection.run_admin_command("retention", arguments), 2)
            is_acknowledged = True
        await asyncio.sleep(REQUEST_TIMEOUT_SECONDS)
    await record_retention(context, prefix, streams, is_acknowledged)


async def interrupt_retention_change(context: FaultContext, node: Node) -> None:
    endpoint = context.cluster.administrator
    prefix, streams = await create_streams(endpoint)
    # Partition 0 loses its majority first, because release 0.1.0 listed that partition's rules.
    replicas = (await context.cluster.list_replica_sets())[0]
    others = sorted(context.list_others(node), key=lambda other: other not in replicas)
    async with contextlib.AsyncExitStack() as outages:
        for other in others[: len(others) // 2 + context.generator.randint(0, 1)]:
            await outages.enter_async_context(context.make_unreachable(other))
        gateway = dataclasses.replace(endpoint, addresses=[node.address])
        options = (f"--prefix={prefix}", "--max-age=1s", "--timeout=2")
        try:
            await run_command(gateway, "retention", "set", *options)
            is_acknowledged = True
        except CommandError:
            is_acknowledged = False
    await record_retention(context, prefix, streams, is_acknowledged)


async def record_retention(
    context: FaultContext, prefix: str, streams: list[str], is_acknowledged: bool
) -> None:
    endpoint = context.cluster.administrator
    deadline = time.monotonic() + OBSERVATION_SECONDS
    async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
        while True:
            trimmed_count = await count_trimmed_streams(endpoint, streams)
            is_listed = await is_rule_listed(endpoint, prefix)
            sample = RetentionSample(prefix, is_acknowledged, trimmed_count, is_listed)
            context.history.retention_samples.append(sample)
            if trimmed_count == STREAM_COUNT or (not is_listed and time.monotonic() > deadline):
                break
            await asyncio.sleep(2)
    print(f"        {sample}")
