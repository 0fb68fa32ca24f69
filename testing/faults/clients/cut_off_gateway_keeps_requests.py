"""A client that only lists, trims or deletes stays on a cut-off node until its request times out.

One of three nodes is cut off from its peers, but clients still reach it. New clients get all three
addresses. --control makes each client call stat first.
"""

import asyncio
import collections

import rig

import tandemlog
from tandemlog import Transaction

CLIENTS_PER_OPERATION = 12


async def list_streams(client, stream):
    return [summary async for summary in client.list_streams(stream)]


OPERATIONS = {
    "list": list_streams,
    "trim": lambda client, stream: client.trim(stream, 1),
    "delete": lambda client, stream: client.delete(stream),
    "stat": lambda client, stream: client.stat(stream),
    "commit": lambda client, stream: client.commit(Transaction().append(stream, "x")),
}


async def run_operation(cluster, name, stream):
    async with tandemlog.connect(cluster.get_addresses()) as client:
        is_cut_off = client.gateway_address == cluster.get_address(2)
        try:
            if rig.IS_CONTROL:
                await client.stat(stream)
            await OPERATIONS[name](client, stream)
            return name, is_cut_off, "succeeded"
        except tandemlog.TandemError as error:
            return name, is_cut_off, error.code.name


async def run_clients(cluster):
    calls = [
        (name, f"{name}-{index}") for name in OPERATIONS for index in range(CLIENTS_PER_OPERATION)
    ]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await asyncio.gather(
            *(client.commit(Transaction().append(stream, "x")) for _, stream in calls)
        )
    cluster.proxies.isolated_nodes = {2}
    await asyncio.sleep(8)
    outcomes = await asyncio.gather(*(run_operation(cluster, *call) for call in calls))
    for (name, is_cut_off, outcome), count in sorted(collections.Counter(outcomes).items()):
        print(f"{name}, first gateway {'cut off' if is_cut_off else 'healthy'}: {count} {outcome}")
    assert any(is_cut_off for _, is_cut_off, _ in outcomes), "no client chose the cut-off node"
    failure_count = sum(outcome != "succeeded" for _, _, outcome in outcomes)
    return (
        failure_count > 0,
        f"{failure_count} of {len(calls)} calls failed with 2 of 3 nodes healthy",
    )


rig.run_scenario(
    lambda: asyncio.run(
        run_clients(rig.Cluster(3, has_proxies=True).initialize("--partitions", "6"))
    )
)
