"""Stages a partial outage under exchanges: two of five nodes die, and some partitions stop."""

import asyncio
import itertools
import random
import sys

sys.path.insert(0, "testing/faults")
from rigs.common import log_step, wait_until
from rigs.loopback import Cluster

import tandemlog

AGENT_COUNT = 300


class PartialOutage:
    def __init__(self):
        self.cluster = Cluster(5).form_cluster()
        status = self.cluster.get_status()
        addresses = self.cluster.get_addresses().split(",")
        indexes = {node["id"]: addresses.index(node["address"]) for node in status["nodes"]}
        # The controller keeps its majority, and at least one partition does not.
        dead_ids = next(
            set(pair)
            for partition in status["partitions"]
            for pair in itertools.combinations(partition["replicas"], 2)
            if not set(pair) <= set(status["controller"]["members"])
            or len(status["controller"]["members"]) == 5
        )
        self.dead_nodes = [indexes[node_id] for node_id in dead_ids]
        self.live_nodes = [index for index in range(5) if index not in self.dead_nodes]
        self.available_partitions = {
            partition["id"]
            for partition in status["partitions"]
            if len(dead_ids & set(partition["replicas"])) < 2
        }
        log_step(len(self.available_partitions), "of", len(status["partitions"]), "keep a majority")

    def create_client(self):
        return tandemlog.Client(self.cluster.get_addresses(self.live_nodes))

    async def select_available(self, client, names):
        """Returns the `names` whose partitions keep a majority. Call it before the outage."""
        return [
            name
            for name in names
            if (await client.explain(name))["partition"] in self.available_partitions
        ]

    async def kill_nodes(self, has_load):
        """Kills the two nodes during exchanges, or without `has_load` just after they ended."""
        client = self.create_client()
        is_running = True

        async def run_agent(index):
            while is_running:
                exchange = tandemlog.Transaction().append(f"agent/{index}", "receipt")
                exchange.append(f"agent/{random.randrange(AGENT_COUNT)}", "result")
                await client.commit(exchange)
                await asyncio.sleep(random.uniform(0, 0.1))

        agents = asyncio.gather(*map(run_agent, range(AGENT_COUNT)), return_exceptions=True)
        await asyncio.sleep(3)
        if not has_load:
            is_running = False
            await agents
            await asyncio.sleep(2)
        await asyncio.to_thread(self.cluster.kill_nodes, *self.dead_nodes)
        await asyncio.sleep(5)
        is_running = False
        await client.abort()
        await agents
        assert wait_until(self.has_available_leaders, 20), "a partition with a majority is down"

    def has_available_leaders(self):
        partitions = self.cluster.get_status(self.live_nodes[0]).get("partitions", [])
        return {each["id"] for each in partitions if each["leader"]} >= self.available_partitions
