"""A read of several streams shows a trim without a commit that was acknowledged before the trim
began.

One client moves a record between two streams: it appends to one, waits for the acknowledgement, and
then trims the other to its end. At least one stream therefore has a record at every moment. Other
clients read both streams in one snapshot, together with unused names (--padding), and must never
get an empty result. The trigger is a leader change by `node drain --leaders-only` and its
`--cancel`, in turn. --control changes no leader.
"""

import asyncio
import json
import time

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import Transaction

READER_COUNT = get_option("--readers", 2)
PADDING_COUNT = get_option("--padding", 4000)
SECONDS = get_option("--seconds", 120)


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=2g").form_cluster(12)
    status = cluster.get_status()
    drained_node = status["partitions"][0]["leader"]
    streams = [cluster.find_names("queue", partition)[0] for partition in (0, 1)]
    names = [f"unused-{index}" for index in range(PADDING_COUNT)] + streams
    writer = tandemlog.Client(cluster.get_addresses())
    await writer.commit(Transaction().append(streams[0], "job"))
    is_running, read_count, empty_count, error_count = True, 0, 0, 0

    async def move_record():
        next_offsets, source = [1, 0], 0
        while is_running:
            target = 1 - source
            result = await writer.commit(Transaction().append(streams[target], "job"))
            next_offsets[target] = result.offsets[0] + 1
            await writer.trim(streams[source], next_offsets[source])
            source = target

    def read_snapshots(node):
        nonlocal read_count, empty_count, error_count
        body = json.dumps({"streams": names})
        while is_running:
            response = cluster.send_http(node, "POST", "/v1/read", body)
            if response is None or '"error"' in response:
                error_count += 1  # A read may fail after a leader change.
                time.sleep(0.05)
            else:
                read_count += 1
                empty_count += '"job"' not in response

    readers = [asyncio.to_thread(read_snapshots, index % 3) for index in range(READER_COUNT)]
    tasks = [asyncio.create_task(coroutine) for coroutine in (move_record(), *readers)]
    deadline, change_count = time.monotonic() + SECONDS, 0
    while time.monotonic() < deadline and empty_count < 3:
        await asyncio.sleep(0.7)
        if not IS_CONTROL:
            arguments = {
                "node": drained_node,
                "leaders_only": True,
                "cancel": change_count % 2 == 1,
            }
            await writer.run_admin_command("drain", arguments)
            change_count += 1
    is_running = False
    await asyncio.gather(*tasks)
    return (
        empty_count,
        f"{empty_count} of {read_count} successful reads returned no record ({error_count} "
        f"reads failed, {change_count} drain commands)",
    )


run_scenario(run_test)
