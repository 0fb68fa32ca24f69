"""A node that has missed `token create` must not refuse the valid token with a final error.

A node is stopped with SIGTERM, and a token is created at another node. Clients that have only the
stopped node's address try to connect with it while the node starts.
--control creates the token before the stop.
"""

import asyncio
import collections
import signal

import rig

import tandemlog

CLIENT_COUNT = 30


async def commit_record(address, token, index):
    await asyncio.sleep(index * 0.05)
    try:
        async with tandemlog.connect(address, credential=token, connect_timeout=30) as client:
            await client.commit(tandemlog.Transaction().append(f"agent-{index}", "record"))
            return "committed"
    except tandemlog.TandemError as error:
        return error.code.name


async def run_round(cluster, node):
    if not rig.IS_CONTROL:
        cluster.stop_node(node, signal.SIGTERM)
    token = cluster.create_token(f"team-{node}", "append,sender:", nodes=[(node + 1) % 3])
    if rig.IS_CONTROL:
        cluster.stop_node(node, signal.SIGTERM)
    cluster.start_node(node)
    address = cluster.get_address(node)
    calls = [commit_record(address, token, index) for index in range(CLIENT_COUNT)]
    outcomes = collections.Counter(await asyncio.gather(*calls))
    print(f"node {node + 1}: {dict(outcomes)}")
    assert cluster.wait_until_healthy()
    return outcomes["UNAUTHENTICATED"]


def run_rounds():
    cluster = rig.Cluster(3).enable_secret().initialize("--partitions", "6")
    counts = [asyncio.run(run_round(cluster, node)) for node in range(3)]
    return any(counts), (
        f"of {CLIENT_COUNT} clients with a valid token, {counts} closed with UNAUTHENTICATED"
    )


rig.run_scenario(run_rounds)
