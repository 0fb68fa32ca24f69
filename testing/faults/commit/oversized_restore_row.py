"""The history of an archived client is restored in one log row, which stops each leader if it
exceeds the entry limit.

A client gets 70,000 final failures for exchanges with a deleted receiver whose name has 255 bytes.
It then pauses for 8 s, so that the partitions archive it, and goes on. The nodes have 2 GB each.
--control does not pause.
"""

import asyncio
import threading
import time

from rig import IS_CONTROL, Cluster, get_option, get_partition, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

FAILURE_COUNT = get_option("--failures", 70_000)
RECEIVER = "retired-agent".ljust(get_option("--name-bytes", 255), "x")


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=2g").form_cluster(12)
    [neighbor] = cluster.find_names("agent", get_partition(RECEIVER, 12))
    client = tandemlog.Client(cluster.get_addresses(), commit_timeout=20)
    await client.commit(Transaction().append(RECEIVER, "record"))
    await client.delete(RECEIVER)

    async def commit_in_background():
        """A leader looks for idle clients only when it applies an entry."""
        other_client = tandemlog.Client(cluster.get_addresses())
        while True:
            await asyncio.gather(
                other_client.commit(Transaction().append(neighbor, "record")),
                asyncio.sleep(0.2),
                return_exceptions=True,
            )

    threading.Thread(target=asyncio.run, args=(commit_in_background(),), daemon=True).start()
    failure_count = 0

    async def commit_repeatedly():
        nonlocal failure_count
        while failure_count < FAILURE_COUNT:
            try:
                await client.commit(
                    Transaction().append("agent", "receipt").append(RECEIVER, "result")
                )
            except TandemError:
                failure_count += 1

    await asyncio.gather(*(commit_repeatedly() for _ in range(100)))
    if not IS_CONTROL:
        time.sleep(8)
    assert cluster.get_exit_codes() == [None] * 3, "a node exited before the client continued"
    try:
        await client.commit(Transaction().append(neighbor, "record"))
        outcome = "committed"
    except TandemError as error:
        outcome = f"failed with {error.code.name}"
    await client.close()
    print(*cluster.find_log_lines("OutOfMemoryError", "Exception")[:3], sep="\n")
    exited_nodes = [
        node for node, exit_code in enumerate(cluster.get_exit_codes()) if exit_code is not None
    ]
    cluster.start_nodes(*exited_nodes)
    is_healthy = bool(cluster.wait_healthy(0, 30))
    return exited_nodes or outcome != "committed", (
        f"{len(exited_nodes)} of 3 nodes exited, and the client's next transaction "
        f"{outcome}; healthy afterwards: {is_healthy}"
    )


run_scenario(run_test)
