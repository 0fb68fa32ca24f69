"""A repeat of an idempotency key reserves its streams, and does not release them as a duplicate.

Each step of an agent is one keyed exchange with an expected offset on its own stream. Two clients
send it at once, as a hedged request does. A third client then appends to that stream.
--one-client uses one client for all three.
--control sends the repeat after the original's result.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, run_scenario

from tandemlog import Client, Transaction


def create_exchange(index):
    exchange = Transaction(idempotency_key="step")
    exchange.append(f"agent/{index}", "receipt", expected_offset=0)
    return exchange.append(f"peer/{index}", "result")


async def run_case():
    cluster = Cluster(3).form_cluster()
    first, second, third = (Client(cluster.get_addresses()) for _ in range(3))
    if "--one-client" in sys.argv:
        second = third = first
    latencies = []
    for index in range(40):
        if IS_CONTROL:
            await first.commit(create_exchange(index))
            await second.commit(create_exchange(index))
        else:
            await asyncio.gather(*(c.commit(create_exchange(index)) for c in (first, second)))
        start_time = time.monotonic()
        await third.commit(Transaction().append(f"agent/{index}", "next"))
        latencies.append(time.monotonic() - start_time)
    log_step([round(seconds, 2) for seconds in latencies])
    delayed_count = sum(seconds > 0.35 for seconds in latencies)
    return delayed_count >= 10, (
        f"{delayed_count} of {len(latencies)} later appends took over 0.35 s on an idle cluster"
    )


enter_network_namespace()
run_scenario(run_case)
