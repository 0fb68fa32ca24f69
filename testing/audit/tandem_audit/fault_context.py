"""What every fault needs, and the outages that a fault can overlap with."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from signal import SIGCONT, SIGKILL, SIGSTOP

from .cluster import Cluster, Node
from .connection import stop_task
from .history import OVERLAPPING_PAUSE, Fault, History
from .workload import Workload


@dataclass
class FaultContext:
    cluster: Cluster
    workload: Workload
    history: History
    generator: random.Random

    def list_others(self, node: Node) -> list[Node]:
        """Returns the other members, in random order."""
        others = [other for other in self.cluster.members if other is not node]
        return self.generator.sample(others, len(others))

    async def choose_replica_peers(self, node: Node) -> list[Node]:
        """Returns the other replicas of a random partition of `node`, in random order."""
        replica_sets = [each for each in await self.cluster.list_replica_sets() if node in each]
        replicas = self.generator.choice(replica_sets or [self.cluster.members])
        return [other for other in self.list_others(node) if other in replicas][:2]

    async def sleep_between(self, min_seconds: float, max_seconds: float) -> None:
        await asyncio.sleep(self.generator.uniform(min_seconds, max_seconds))

    @contextlib.contextmanager
    def record_overlapping_fault(self, name: str, node: Node) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        fault = Fault(name, start_time, time.monotonic(), [node.address], is_overlapping=True)
        self.history.faults.append(fault)

    @contextlib.contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        with contextlib.ExitStack() as pauses:
            for node in nodes:
                pauses.enter_context(self.record_overlapping_fault(OVERLAPPING_PAUSE, node))
                node.send_signal(SIGSTOP)
                pauses.callback(node.send_signal, SIGCONT)
            yield

    @contextlib.contextmanager
    def partition_nodes(self, first: list[Node], second: list[Node]) -> Iterator[None]:
        links = [*itertools.product(first, second), *itertools.product(second, first)]
        self.cluster.set_blocked_links(links, is_blocked=True)
        yield
        self.cluster.set_blocked_links(links, is_blocked=False)

    @contextlib.asynccontextmanager
    async def make_unreachable(self, node: Node) -> AsyncIterator[None]:
        """Kills, pauses or partitions `node` for the duration of the block."""
        kind = self.generator.choice(["kill", "pause", "partition"])
        print(f"        {time.strftime('%T')} with {kind} {node.host}")
        if kind == "kill":
            await node.stop(SIGKILL)
            yield
            self.cluster.start_node(node)
        elif kind == "pause":
            with self.pause_nodes([node]):
                yield
        else:
            with self.partition_nodes([node], self.list_others(node)):
                yield

    @contextlib.asynccontextmanager
    async def probe_nodes(self, nodes: list[Node]) -> AsyncIterator[None]:
        probes = [asyncio.create_task(self.workload.probe_node(node.address)) for node in nodes]
        yield
        for probe in probes:
            await stop_task(probe)
