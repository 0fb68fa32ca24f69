"""Requests that wait for a partition without a leader block a client's requests for healthy
streams.

Three nodes have one replica per partition, and one is killed. Each of 15,000 agents on one client
then calls stat for one of 300 streams. --control leaves out the agents whose partition is down.
"""

import asyncio

import rig

import tandemlog

AGENTS_PER_STREAM = 50


async def get_outcome(client, stream):
    try:
        await client.stat(stream)
        return "succeeded"
    except tandemlog.TandemError as error:
        return error.code.name


async def run_agents(cluster):
    streams = [f"inbox-{index}" for index in range(300)]
    cluster.stop_node(2)
    await asyncio.sleep(3)
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=5) as client:
        outcomes = await asyncio.gather(*(get_outcome(client, stream) for stream in streams))
    healthy = {
        stream for stream, outcome in zip(streams, outcomes, strict=False) if outcome == "succeeded"
    }
    assert 0 < len(healthy) < len(streams), f"{len(healthy)} streams are healthy"
    calls = [
        stream for stream in streams * AGENTS_PER_STREAM if stream in healthy or not rig.IS_CONTROL
    ]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        outcomes = await asyncio.gather(*(get_outcome(client, stream) for stream in calls))
    failure_count = sum(
        stream in healthy and outcome != "succeeded"
        for stream, outcome in zip(calls, outcomes, strict=False)
    )
    healthy_count = len(healthy) * AGENTS_PER_STREAM
    return failure_count > 0, f"{failure_count} of {healthy_count} calls for healthy streams failed"


rig.run_scenario(
    lambda: asyncio.run(
        run_agents(rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1"))
    )
)
