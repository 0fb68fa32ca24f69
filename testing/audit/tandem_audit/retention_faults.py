"""Changes a retention rule while nodes are unreachable, and records what is listed and trimmed."""

import asyncio
import contextlib
import dataclasses
import json
import time

from .cluster import Node
from .command_line import CommandError, repeat_command, run_command
from .connection import Endpoint
from .fault_context import FaultContext
from .history import RetentionSample
from .workload import PROGRESS_TIMEOUT_SECONDS

STREAM_COUNT = 32
OBSERVATION_SECONDS = 12


async def count_trimmed_streams(endpoint: Endpoint, streams: list[str]) -> int:
    lines = (await repeat_command(endpoint, "stat", "--json", *streams)).splitlines()
    return sum(json.loads(line)["first_offset"] > 0 for line in lines)


async def is_rule_listed(endpoint: Endpoint, prefix: str) -> bool:
    listing = json.loads(await repeat_command(endpoint, "retention", "list", "--json"))
    return any(rule["prefix"] == prefix for rule in listing["rules"])


async def interrupt_retention_change(context: FaultContext, node: Node) -> None:
    endpoint = context.cluster.administrator
    prefix = f"retention/{time.time_ns():x}/"
    streams = [f"{prefix}{index}" for index in range(STREAM_COUNT)]
    await run_command(endpoint, "append", *(each for stream in streams for each in (stream, "x")))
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
