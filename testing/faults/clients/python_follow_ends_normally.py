"""A Python Follow that has failed with OFFSET_TRIMMED then ends normally, as if it were complete.

Two tasks iterate over one follow, and it is iterated once more afterwards. --control uses a read,
which raises its error again.
"""

import asyncio

import rig

import tandemlog


async def consume_records(records):
    try:
        async for _ in records:
            pass
    except tandemlog.TandemError as error:
        return error.code.name
    return "normal end"


async def iterate_after_error(servers):
    async with tandemlog.connect(servers) as client:
        for _ in range(10):
            await client.commit(tandemlog.Transaction().append("inbox", "input"))
        await client.trim("inbox", 5)
        if rig.IS_CONTROL:
            records = client.read("inbox", 0)
            outcomes = [await consume_records(records)]
        else:
            records = client.follow("inbox", 0)
            outcomes = await asyncio.gather(consume_records(records), consume_records(records))
        outcomes.append(await consume_records(records))
    return "normal end" in outcomes, f"the iterations over a trimmed, live stream had {outcomes}"


rig.run_scenario(
    lambda: asyncio.run(iterate_after_error(rig.Cluster(1).initialize().get_addresses()))
)
