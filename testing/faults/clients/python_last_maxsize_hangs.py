"""A Python follow from Position.last(sys.maxsize) opens, and then never yields a record.

--control uses Position.last(10**9).
"""

import asyncio
import contextlib
import sys

import rig

import tandemlog

RECORD_COUNT = 10**9 if rig.IS_CONTROL else sys.maxsize


async def follow_last_records(servers):
    offsets = []
    async with tandemlog.connect(servers) as client:
        await client.commit(tandemlog.Transaction().append("inbox", "before"))
        with client.follow("inbox", tandemlog.Position.last(RECORD_COUNT)) as records:
            await records.wait_opened()
            await client.commit(tandemlog.Transaction().append("inbox", "after"))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(10):
                    async for record in records:
                        offsets.append(record.offset)
    return offsets != [
        0,
        1,
    ], f"last({RECORD_COUNT}) yielded the offsets {offsets} of [0, 1] in 10 s"


rig.run_scenario(
    lambda: asyncio.run(follow_last_records(rig.Cluster(1).initialize().get_addresses()))
)
