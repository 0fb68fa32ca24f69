"""Small records that wait for a stalled Python consumer take many times the delivery budget.

A set follows 16,000 streams of 64 receipts with headers only, and its consumer stalls. The script
measures the growth of the process's resident memory. --control uses records of 2 KiB.
"""

import asyncio
import os
from pathlib import Path

import rig

import tandemlog

BUDGET_MEBIBYTES = 32
STREAMS = [f"agent-{index}" for index in range(1000 if rig.IS_CONTROL else 16_000)]
DATA = bytes(2048) if rig.IS_CONTROL else b"receipt"


def get_resident_mebibytes():
    page_count = int(Path("/proc/self/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGESIZE") >> 20


async def measure_stalled_set(servers):
    async with tandemlog.connect(servers) as client:
        for start in range(0, len(STREAMS), 100):
            transaction = tandemlog.Transaction()
            for stream in STREAMS[start : start + 100] * 64:
                transaction.append(stream, DATA)
            await client.commit(transaction)
        # The same follows at the tail, so that the baseline includes their state.
        with client.follow_many(STREAMS, tandemlog.Position.tail()) as records:
            await records.wait_opened()
        baseline = get_resident_mebibytes()
        with client.follow_many(STREAMS, headers_only=not rig.IS_CONTROL) as records:
            await records.wait_opened()
            await asyncio.sleep(25)
            growth = get_resident_mebibytes() - baseline
    return growth > 2 * BUDGET_MEBIBYTES, (
        f"the waiting records took {growth} MiB; delivery_budget_bytes is {BUDGET_MEBIBYTES} MiB"
    )


rig.run_scenario(
    lambda: asyncio.run(measure_stalled_set(rig.Cluster(1).initialize().get_addresses()))
)
