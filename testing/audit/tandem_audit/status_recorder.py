"""Records at every node what `status` says, and whether a transaction on all partitions commits."""

import asyncio
import dataclasses
import itertools
import time

from .client import Client
from .cluster import PARTITION_COUNT, Cluster, Node
from .connection import Connection, run_in_background
from .history import COMMITTED, CommitProbe, History, StatusSample, Submission

SAMPLE_INTERVAL_SECONDS = 0.4


async def record_status_and_commits(cluster: Cluster, history: History) -> None:
    """Runs until cancelled."""
    nodes = [*cluster.members, cluster.spare]
    connection = Connection(cluster.administrator)
    async with run_in_background(connection.run()):
        stream_lists = await asyncio.gather(
            *(find_stream_per_partition(connection, f"probe/{node.host}/") for node in nodes)
        )
    async with asyncio.TaskGroup() as tasks:
        for node, streams in zip(nodes, stream_lists, strict=True):
            endpoint = dataclasses.replace(cluster.administrator, addresses=[node.address])
            client = Client(endpoint, History())
            client.obeys_goaway = False
            tasks.create_task(client.run())
            tasks.create_task(record_status(client, node, history))
            tasks.create_task(record_commits(client, node, streams, history))


async def find_stream_per_partition(connection: Connection, prefix: str) -> list[str]:
    streams: dict[int, str] = {}
    names = (f"{prefix}{index}" for index in itertools.count())
    while len(streams) < PARTITION_COUNT:
        name = next(names)
        streams[await connection.find_partition(name)] = name
    return list(streams.values())


async def record_status(client: Client, node: Node, history: History) -> None:
    while True:
        start_time = time.monotonic()
        status = await client.get_status()
        # Release 0.1.0 has neither field.
        state, summary = status.get("state", ""), status.get("summary", "")
        sample = StatusSample(start_time, time.monotonic(), node.address, state, summary)
        history.status_samples.append(sample)
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


async def record_commits(client: Client, node: Node, streams: list[str], history: History) -> None:
    while True:
        if client.is_connected():
            probe = CommitProbe(time.monotonic(), node.address)
            history.commit_probes.append(probe)
            submission = Submission("", "probe", streams[0], streams, [0] * len(streams))
            await client.submit(submission).wait()
            probe.end_time, probe.is_committed = time.monotonic(), submission.status == COMMITTED
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
