"""The memory of a Python host of a consumer group must not grow with the backlog of its inboxes.

One node with default settings has --inboxes inboxes with one input of 1 MB each. A host then joins
whose handler takes 1 s behind a semaphore of 4, as the guide advises. With --control a prefix
follow with an equally slow consumer takes the place of the group.
"""

import asyncio
import re
import sys
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog

INBOX_COUNT = get_option("--inboxes", 1500)
INPUT = "x" * 1_000_000
DELIVERY_BUDGET_MEBIBYTES = 32
MAX_GROWTH_MEBIBYTES = 8 * DELIVERY_BUDGET_MEBIBYTES


def get_resident_mebibytes():
    return int(re.search(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[1]) >> 10


async def scenario():
    cluster = Cluster(1, java_options="-XX:MaxRAM=2g").form_cluster()
    for index in range(INBOX_COUNT):  # The node compresses HTTP commits, which spares the disk.
        status, _ = cluster.post_commit(0, {"appends": [{"stream": f"in/{index}", "data": INPUT}]})
        assert status == 200, f"the commit got status {status}"
    start_mebibytes = get_resident_mebibytes()
    semaphore, handled_offsets = asyncio.Semaphore(4), []

    async def handle_input(record, _transaction=None):
        async with semaphore:
            await asyncio.sleep(1)
            handled_offsets.append(record.offset)

    async def consume_follow(follow):
        async for record in follow:
            await handle_input(record)

    client = tandemlog.Client(cluster.get_addresses(), compression="none")
    if IS_CONTROL:
        _consumer = asyncio.ensure_future(consume_follow(client.follow_prefix("in/", 0)))  # noqa: RUF006
    else:
        _consumer = client.consume("in/", group="hosts", handler=handle_input)
    await asyncio.sleep(25)
    assert handled_offsets, "no input was handled"
    growth = get_resident_mebibytes() - start_mebibytes
    return growth > MAX_GROWTH_MEBIBYTES, (
        f"the host grew by {growth} MiB while it handled {len(handled_offsets)} of {INBOX_COUNT} "
        f"inputs, with a delivery budget of {DELIVERY_BUDGET_MEBIBYTES} MiB"
    )


run_scenario(scenario)
