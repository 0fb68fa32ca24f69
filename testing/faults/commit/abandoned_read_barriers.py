"""Reads of streams in doubt accumulate at a leader, until it refuses reads, follows and trims of
all its other streams.

Two of five nodes fail, so that one partition has no majority and one broadcast from it to 500
streams of a healthy partition stays in doubt. A dashboard polls `stat` for those 500 streams once a
second. Another client polls an unrelated stream of the healthy partition. --control runs no
dashboard.
"""

import asyncio
import time

from outage import Outage
from rig import IS_CONTROL, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

STREAM_COUNT = get_option("--streams", 500)
SECONDS = get_option("--seconds", 130)


async def get_outcome(awaitable):
    try:
        await asyncio.wait_for(awaitable, 15)
        return "succeeded"
    except (TandemError, TimeoutError):
        return "got no answer in 15 s"


async def run_test():
    outage = Outage("-XX:MaxRAM=1g")
    cluster, partition = outage.cluster, outage.healthy_partitions[0]
    [sender], [unrelated] = (
        cluster.find_names("sender", outage.dead_partition),
        cluster.find_names("unrelated", partition),
    )
    receivers = cluster.find_names("receiver", partition, STREAM_COUNT)
    writer, dashboard, bystander = (
        tandemlog.Client(cluster.get_addresses(outage.live_nodes), pin_gateway=True)
        for _ in range(3)
    )
    await writer.commit(Transaction().append(unrelated, "record"))
    broadcast = Transaction().append(sender, "receipt")
    for receiver in receivers:
        broadcast.append(receiver, "task")
    # A single participant would vote last, and abort alone in the outage.
    broadcast.append(cluster.find_names("other", outage.healthy_partitions[1])[0], "task")
    outage.pause_nodes()
    background = [asyncio.create_task(get_outcome(writer.commit(broadcast)))]
    await asyncio.sleep(0.3)
    outage.kill_nodes()
    await asyncio.sleep(2)
    assert (await bystander.explain(receivers[0]))["blocked_by"], "the broadcast is not in doubt"
    start_time = time.monotonic()

    async def poll_receivers():
        while not IS_CONTROL:
            task = asyncio.create_task(dashboard.stat_many(receivers))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())
            background.append(task)
            await asyncio.sleep(1)

    poll_task = asyncio.create_task(poll_receivers())
    while (seconds := time.monotonic() - start_time) < SECONDS:
        if await get_outcome(bystander.stat(unrelated)) != "succeeded":
            break
        await asyncio.sleep(1)
    else:
        return False, f"the unrelated stream answered for {SECONDS} s"
    poll_task.cancel()
    await dashboard.close()
    operations = {
        "stat": bystander.stat(unrelated),
        "read": anext(bystander.read(unrelated)),
        "follow": anext(aiter(bystander.follow(unrelated))),
        "trim": bystander.trim(unrelated, 0),
        "commit": bystander.commit(Transaction().append(unrelated, "record")),
    }
    outcomes = dict(
        zip(operations, await asyncio.gather(*map(get_outcome, operations.values())), strict=False)
    )
    return (
        True,
        f"the unrelated stream stopped answering after {seconds:.0f} s; with the dashboard "
        f"closed: {outcomes}",
    )


run_scenario(run_test)
