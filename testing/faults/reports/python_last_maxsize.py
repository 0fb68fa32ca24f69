#!/usr/bin/env python3
"""A Python follow from `Position.last(sys.maxsize)` opens, and never yields a record. The control
asks for one less.
"""

import asyncio
import contextlib
import sys

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import Position, Transaction, connect


async def collect_offsets(address):
    async with connect(address) as client:
        await client.commit(Transaction().append("agent-1", "a").append("agent-1", "b"))
        offsets = []
        with (
            client.follow("agent-1", Position.last(sys.maxsize - IS_CONTROL)) as records,
            contextlib.suppress(TimeoutError),
        ):
            await records.wait_opened()
            await client.commit(Transaction().append("agent-1", "c"))
            async with asyncio.timeout(5):
                async for record in records:
                    offsets.append(record.offset)
        return offsets


def test_last_maxsize():
    offsets = asyncio.run(collect_offsets(Cluster(1).form_cluster().get_addresses()))
    return offsets != [0, 1, 2], f"the follow yielded offsets {offsets} in 5 s, expected [0, 1, 2]"


run_test(test_last_maxsize)
