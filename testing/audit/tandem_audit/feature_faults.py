"""Runs splits, backups, quotas, consumer groups and overloads while a node is unreachable."""

import asyncio
import contextlib
import dataclasses
import json
import time
from collections.abc import AsyncIterator
from signal import SIGCONT, SIGKILL, SIGSTOP

from .cluster import Node
from .command_line import repeat_command, run_command, start_typescript
from .connection import Endpoint, run_in_background
from .copy_faults import delete_copies
from .fault_context import FaultContext
from .history import History, Stat
from .membership import MembershipObserver
from .python_client import PythonClient
from .workload import PROGRESS_TIMEOUT_SECONDS

QUOTA_LIMITS = ("--record-rate=50", "--write-rate=30KB", "--max-stored=10KB")
INBOX_COUNT = 12
OVERLOAD_PHASE_SECONDS = 4
OVERLOAD_RATES = (1000, 30_000, 5000, 30_000, 1000)
"""Exchanges per second. The changes make a node's loops share threads, and separate again."""


async def interrupt_node(context: FaultContext, node: Node) -> None:
    await context.sleep_between(0.5, 3)
    async with context.make_unreachable(node):
        await context.sleep_between(2, 5)


async def split_partition(context: FaultContext, node: Node) -> None:
    administrator = context.cluster.administrator
    observer = MembershipObserver(administrator, context.history)
    partition = context.generator.choice((await observer.get_status())["partitions"])
    await asyncio.gather(
        repeat_command(administrator, "partition", "split", str(partition["id"])),
        interrupt_node(context, node),
    )


async def limit_agents(context: FaultContext, node: Node) -> None:
    """The quota covers 11 of the 24 agents, so it refuses parts of senders' pipelines."""
    administrator = context.cluster.administrator
    prefix = f"--prefix={context.workload.prefix}agent-1"
    for limit in QUOTA_LIMITS:
        await repeat_command(administrator, "quota", "set", prefix, "--replace", limit)
        await interrupt_node(context, node)
        await context.cluster.wait_until_healthy()
    await repeat_command(administrator, "quota", "remove", prefix)


@contextlib.asynccontextmanager
async def start_empty_cluster(context: FaultContext) -> AsyncIterator[Endpoint]:
    node = context.cluster.copy_nodes[0]
    endpoint = dataclasses.replace(context.cluster.administrator, addresses=[node.address])
    context.cluster.start_node(node, endpoint.addresses)
    await context.cluster.wait_until_listening(node)
    await run_command(endpoint, "cluster", "init", "--replicas=1", "--partitions=3")
    yield endpoint
    await delete_copies([node])


async def restore_backup(context: FaultContext, node: Node) -> None:
    """Records the restored streams as a snapshot of the original, at the backup's timestamp."""
    history, agents = context.history, context.workload.agents
    target = str(context.cluster.directory / "backups")
    start_time = time.monotonic()
    output, _ = await asyncio.gather(
        repeat_command(context.cluster.administrator, "backup", "create", target, "--json"),
        interrupt_node(context, node),
    )
    end_time = time.monotonic()
    async with start_empty_cluster(context) as endpoint:
        await run_command(endpoint, "backup", "restore", target)
        reader = PythonClient(endpoint, history)
        states = await reader.record_streams(agents)
        await reader.close()
    history.stats.append(Stat(start_time, end_time, int(json.loads(output)["timestamp"]), states))


async def take_over_inboxes(context: FaultContext, node: Node) -> None:
    """Pauses one host of a group and kills another. Each reply stream must equal its inbox."""
    endpoint, group = context.cluster.administrator, f"group-{time.time_ns():x}"
    prefix = f"{group}/in/"
    senders = {f"{prefix}{index}": f"{group}/out/{index}" for index in range(INBOX_COUNT)}
    paused, killed = [await start_typescript(endpoint, "consume", prefix, group) for _ in range(2)]
    client = PythonClient(endpoint, History())
    async with (
        asyncio.timeout(2 * PROGRESS_TIMEOUT_SECONDS),
        client.copy_inputs_to_senders(prefix, group),
    ):
        async with run_in_background(client.send_inputs(senders)):
            await context.sleep_between(3, 5)
            paused.send_signal(SIGSTOP)
            await interrupt_node(context, node)
            await context.sleep_between(2, 4)
            paused.send_signal(SIGCONT)
            await context.sleep_between(1, 4)
            killed.send_signal(SIGKILL)
            await context.sleep_between(1, 2)
        inputs, replies = await client.read_consumed_streams(senders, group)
    print(f"        {sum(map(len, inputs))} inputs")
    if inputs != replies:
        context.history.failures.append(f"{group} has answered {inputs} with {replies}")
    paused.kill()
    await asyncio.gather(paused.wait(), killed.wait(), client.close())


async def overload_slow_disks(context: FaultContext, node: Node) -> None:
    """Kills `node` while all syncs are slow, under a benchmark that checks its own records."""
    cluster = context.cluster
    workload_file = cluster.directory / "overload.json"
    phases = [{"duration_s": OVERLOAD_PHASE_SECONDS, "rate_per_s": rate} for rate in OVERLOAD_RATES]
    workload = {"name": "overload", "seed": 1, "agents": 5000, "phases": phases}
    result_bytes = {"distribution": "fixed", "value": 32}
    workload_file.write_text(json.dumps(workload | {"result_bytes": result_bytes}))

    async def kill_node() -> None:
        await context.sleep_between(2 * OVERLOAD_PHASE_SECONDS, 4 * OVERLOAD_PHASE_SECONDS)
        await node.stop(SIGKILL)
        cluster.start_node(node)

    cluster.slow_sync_file.touch()
    options = [f"--workload={workload_file}", f"--servers={cluster.members[0].address}"]
    output, _ = await asyncio.gather(
        run_command(cluster.administrator, "bench", *options), kill_node()
    )
    cluster.slow_sync_file.unlink()
    report = json.loads(output)
    print(f"        {report['committed_per_s']} of {report['offered_per_s']} exchanges/s")
    # Its records would lengthen every later scrub, rebuild and copy of a disk.
    await repeat_command(cluster.administrator, "delete", "--prefix=bench-", "--yes")
