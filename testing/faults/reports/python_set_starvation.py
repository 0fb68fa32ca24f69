#!/usr/bin/env python3
"""A Python follow set yields nothing from its other streams while one stream gets one record per
iteration.

An agent handles each record of its stream by appending its next step to that stream. Ten other
streams of the same set get one record each. In the control the agent has two steps in flight
instead of one.
"""

import asyncio

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import Transaction, connect

OTHER_STREAMS = [f"agent-{index}" for index in range(1, 11)]
STEP_COUNT = 300
WORK_SECONDS = 0.05


async def count_other_records(address):
    async with connect(address) as client, connect(address) as writer:
        for _ in range(2 if IS_CONTROL else 1):
            await client.commit(Transaction().append("agent-0", "step"))
        other_count = 0
        with client.follow_many(["agent-0", *OTHER_STREAMS]) as records:
            async for record in records:
                if record.stream != "agent-0":
                    other_count += 1
                    continue
                if record.offset == 5:
                    await asyncio.gather(
                        *(
                            writer.commit(Transaction().append(stream, "result"))
                            for stream in OTHER_STREAMS
                        )
                    )
                if record.offset == STEP_COUNT:
                    return other_count
                await client.commit(Transaction().append("agent-0", "step"))
                await asyncio.sleep(WORK_SECONDS)


def test_follow_set_fairness():
    other_count = asyncio.run(count_other_records(Cluster(1).form_cluster().get_addresses()))
    return (
        other_count < len(OTHER_STREAMS),
        f"the set yielded {other_count} of {len(OTHER_STREAMS)} acknowledged records of "
        f"other streams, "
        f"while it yielded {STEP_COUNT - 5} later records of agent-0",
    )


run_test(test_follow_set_fairness)
