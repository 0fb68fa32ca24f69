"""While a client has over 4,096 unresolved transactions, every later commit of it stays in the heap
of every replica.

Two of five nodes fail while one client has 6,000 transactions in flight to a partition that loses
its majority. The client then commits only to healthy partitions, each transaction to one stream in
each. --control has 3,000 in flight.
"""

import asyncio
import time

from outage import Outage
from rig import IS_CONTROL, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

UNRESOLVED_COUNT = 3000 if IS_CONTROL else 6000
SECONDS = get_option("--seconds", 140)


async def run_test():
    outage = Outage("-XX:MaxRAM=" + get_option("--ram", "400m"))
    cluster = outage.cluster
    client = tandemlog.Client(cluster.get_addresses(outage.live_nodes), pin_gateway=True)
    stream_groups = list(
        zip(
            *(
                cluster.find_names("agent", partition, 500)
                for partition in outage.healthy_partitions
            ),
            strict=False,
        )
    )
    dead_streams = cluster.find_names("other", outage.dead_partition, UNRESOLVED_COUNT)
    commit_count = 0

    async def commit_repeatedly(streams, deadline):
        nonlocal commit_count
        while time.monotonic() < deadline:
            transaction = Transaction()
            for stream in streams:
                transaction.append(stream, "x")
            try:
                await client.commit(transaction)
                commit_count += 1
            except TandemError:
                pass

    # The gateway raises the client's window while commits are fast.
    await asyncio.gather(
        *(commit_repeatedly(streams, time.monotonic() + 5) for streams in stream_groups[:4])
    )
    transactions = [Transaction().append(stream, "x") for stream in dead_streams]
    outage.pause_nodes()
    asyncio.gather(*map(client.commit, transactions), return_exceptions=True)
    await asyncio.sleep(0.4)
    outage.kill_nodes()
    await asyncio.sleep(3)
    start_time = time.monotonic()
    asyncio.gather(*(commit_repeatedly(streams, start_time + SECONDS) for streams in stream_groups))
    exited_nodes = []
    while time.monotonic() < start_time + SECONDS and not exited_nodes:
        await asyncio.sleep(5)
        exited_nodes = [
            node for node in outage.live_nodes if cluster.get_exit_codes()[node] is not None
        ]
        print(f"{time.monotonic() - start_time:.0f} s: {commit_count} commits")
    print(*cluster.find_log_lines("OutOfMemoryError")[:3], sep="\n")
    return exited_nodes, (
        f"{len(exited_nodes)} of the 3 remaining nodes exited within "
        f"{time.monotonic() - start_time:.0f} s, "
        f"after {commit_count} commits to {len(outage.healthy_partitions)} partitions each"
    )


run_scenario(run_test)
