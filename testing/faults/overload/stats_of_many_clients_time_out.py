"""An overload of stats from many native clients must not collapse the rate of answered stats.

Three nodes have 400 MB. For 40 s, each of 340 Python clients of one node stats 100 streams with
3 KB of metadata. At most a tenth of the calls may reach their timeout. --control has 24 clients.
"""

import asyncio
import contextlib
import time
from collections import Counter

from rig import IS_CONTROL, Cluster, run_scenario

from tandemlog import Client, TandemError, Transaction, connect

CLIENT_COUNT = 24 if IS_CONTROL else 340
STREAMS = [f"m-{index}" for index in range(100)]


async def repeat_stat(client: Client, deadline: float, outcomes: Counter[str]) -> None:
    while time.monotonic() < deadline:
        try:
            await client.stat_many(STREAMS)
            outcomes["ok"] += 1
        except TandemError as error:
            outcomes[error.code.name] += 1
        await asyncio.sleep(0.2)


async def run_load(address: str) -> Counter[str]:
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(connect(address, pin_gateway=True))
            for _ in range(CLIENT_COUNT)
        ]
        transaction = Transaction()
        for stream in STREAMS:
            transaction.append(stream, "x").set_metadata(stream, {"a": "v" * 3000})
        await clients[0].commit(transaction, timeout=60)
        deadline, outcomes = time.monotonic() + 40, Counter()
        await asyncio.gather(*(repeat_stat(client, deadline, outcomes) for client in clients))
    return outcomes


def check_stats() -> tuple[bool, str]:
    cluster = Cluster(java_options="-XX:MaxRAM=400m").form_cluster("--partitions", "6")
    outcomes = asyncio.run(run_load(cluster.get_addresses([0])))
    return outcomes["ok"] < 0.9 * outcomes.total(), (
        f"outcomes of the stats: {dict(outcomes)}; exits: {cluster.get_exited_nodes()}; "
        f"{cluster.get_counters(0).get('gateway.request_retried')} repeated requests to leaders"
    )


run_scenario(check_stats)
