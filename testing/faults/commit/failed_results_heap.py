"""A busy client whose transactions end as duplicates or final failures fills the heap of every
replica.

--case duplicate: 100 tasks of one client commit 20,000 keyed transactions, and then repeat them, as
a replay after a restart does. --control uses new keys instead. --case deleted (the default): the
tasks commit exchanges whose receiver is deleted. --control does not delete it. Options: --ram,
--seconds, --tasks, --name-bytes.
"""

import asyncio
import contextlib
import itertools
import time

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

CASE = get_option("--case", "deleted")
SECONDS = get_option("--seconds", 130)
RECEIVER = "retired-agent".ljust(get_option("--name-bytes", 0), "x")
KEY_COUNT = 20_000


def create_transaction(index):
    if CASE == "deleted":
        return Transaction().append(f"agent-{index % 10}", "receipt").append(RECEIVER, "result")
    key = f"call-{index if IS_CONTROL else index % KEY_COUNT}"
    return Transaction(idempotency_key=key).append("events", "event")


def get_old_heap_megabytes(cluster, node):
    lines = (cluster.send_http(node, "GET", "/metrics") or "").splitlines()
    return round(
        sum(
            float(line.split()[-1])
            for line in lines
            if line.startswith("jvm_memory_pool_used_bytes")
            and ("Old" in line or "Tenured" in line)
        )
        / 1e6
    )


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=" + get_option("--ram", "200m")).form_cluster()
    client = tandemlog.Client(cluster.get_addresses())
    await client.commit(Transaction().append(RECEIVER, "record"))
    if not IS_CONTROL:
        await client.delete(RECEIVER)
    indexes, result_count = itertools.count(), 0

    async def commit_repeatedly():
        nonlocal result_count
        for index in indexes:
            with contextlib.suppress(TandemError):
                await client.commit(create_transaction(index))
            result_count += 1

    tasks = [asyncio.create_task(commit_repeatedly()) for _ in range(get_option("--tasks", 100))]
    start_time = time.monotonic()
    while time.monotonic() < start_time + SECONDS and cluster.get_exit_codes().count(None) == 3:
        await asyncio.sleep(5)
        megabytes = await asyncio.to_thread(get_old_heap_megabytes, cluster, 0)
        print(
            f"{time.monotonic() - start_time:.0f} s: {result_count} results, {megabytes} MB "
            f"in the old generation of node 0"
        )
    for task in tasks:
        task.cancel()
    print(*cluster.find_log_lines("OutOfMemoryError")[:3], sep="\n")
    exited_nodes = [
        node for node, exit_code in enumerate(cluster.get_exit_codes()) if exit_code is not None
    ]
    verdict = (
        f"{len(exited_nodes)} of 3 nodes exited within {time.monotonic() - start_time:.0f} s, "
        f"after {result_count} results"
    )
    if exited_nodes:
        await client.close()
        cluster.start_nodes(*exited_nodes)
        is_healthy = bool(cluster.wait_healthy(exited_nodes[0], 30))
        verdict += (
            f"; after a restart without clients, exit codes: {cluster.get_exit_codes()}, "
            f"healthy: {is_healthy}"
        )
    return exited_nodes, verdict


run_scenario(run_test)
