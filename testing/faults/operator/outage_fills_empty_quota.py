"""The outage of another partition fills the quota of a tenant that stores nothing.

Two of five nodes are killed, one of which leads the controller. The tenant's only stream is in an
available partition, and the tenant trims each record at once. Its writes must go on.
`--control` kills two nodes that do not lead the controller.
"""

import asyncio
import itertools
import os

from tools_rig import DefaultCluster, loopback

# isort: split
from rigs.common import log_step

import tandemlog
from tandemlog import TandemError, Transaction

QUOTA_BYTES = 1_000_000
RECORD_BYTES = 20_000


def select_nodes(status):
    """Returns two node ids that stop some partition, and an available partition."""
    leader_id = status["controller"]["leader"]
    for node_ids in itertools.combinations([node["id"] for node in status["nodes"]], 2):
        lost_counts = [len({*node_ids} & {*each["replicas"]}) for each in status["partitions"]]
        if (leader_id in node_ids) != loopback.IS_CONTROL and 2 in lost_counts:
            return node_ids, status["partitions"][lost_counts.index(min(lost_counts))]
    raise AssertionError("no two nodes share a partition")


async def run_case():
    cluster = DefaultCluster(size=5).form_cluster()
    cluster.check_command("quota", "set", "--prefix", "team/", "--max-stored", f"{QUOTA_BYTES}B")
    status = cluster.get_status()
    cluster.partition_count = len(status["partitions"])
    node_ids, partition = select_nodes(status)
    stream = cluster.find_names("team/queue", partition["id"])[0]
    addresses = [node["address"] for node in status["nodes"] if node["id"] in node_ids]
    killed_nodes = [node for node in range(5) if cluster.get_addresses([node]) in addresses]
    await asyncio.sleep(10)
    cluster.kill_nodes(*killed_nodes)
    await asyncio.sleep(10)

    running_addresses = cluster.get_addresses(set(range(5)) - set(killed_nodes))
    async with tandemlog.connect(running_addresses, commit_timeout=30) as client:
        for index in range(3 * QUOTA_BYTES // RECORD_BYTES):
            try:
                await client.commit(Transaction().append(stream, os.urandom(RECORD_BYTES)))
            except TandemError as error:
                if error.code.name != "QUOTA_EXCEEDED":
                    raise
                log_step(await client.stat(stream), await client.run_admin_command("quota", {}))
                return True, f"record {index} waited 30 s with nothing stored: {error}"
            await client.trim(stream, index + 1)
            await asyncio.sleep(0.25)
    return False, "the tenant wrote and trimmed three times its quota"


loopback.enter_network_namespace()
loopback.run_scenario(run_case)
