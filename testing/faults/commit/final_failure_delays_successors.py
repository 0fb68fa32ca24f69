"""In a cluster of over three nodes, a final failure delays its sender's later transactions.

Eight senders each pipeline 500 keyed exchanges to one inbox. One batch has only new transactions.
In the next, every fifth has a closed receiver. The third repeats the keys of the first.
--control uses three nodes, whose gateways hold no successor.
"""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

import tandemlog

SENDER_COUNT = 8
BATCH_SIZE = get_option("--batch-size", 500)
ROUND_COUNT = 3
MAX_SLOWDOWN = 4


async def commit_batch(client, key_prefix, has_closed_receiver=False):
    """Returns the batch's duration in seconds."""
    start_time, refusal_count = time.monotonic(), client.statistics.refusals
    futures = []
    for index in range(BATCH_SIZE):
        for sender in range(SENDER_COUNT):
            exchange = tandemlog.Transaction(idempotency_key=f"{key_prefix}-{index}")
            exchange.append(f"sender-{sender}", "receipt")
            exchange.append("closed" if has_closed_receiver and index % 5 == 0 else "inbox", "task")
            futures.append(client.commit(exchange))
    results = await asyncio.gather(*futures, return_exceptions=True)
    seconds = time.monotonic() - start_time
    errors = [result.code.name for result in results if isinstance(result, Exception)]
    duplicate_count = sum(getattr(result, "is_duplicate", False) for result in results)
    log_step(
        f"{seconds:5.1f} s, {duplicate_count} duplicates, {len(errors)} errors {set(errors) or ''},"
        f" {client.statistics.refusals - refusal_count} refusals"
    )
    return seconds


async def run_case():
    cluster = Cluster(3 if IS_CONTROL else 4).form_cluster()
    new_seconds = closed_seconds = repeat_seconds = 0
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(tandemlog.Transaction().append("closed", "last").close("closed"))
        await commit_batch(client, "warm-up")
        for index in range(ROUND_COUNT):
            new_seconds += await commit_batch(client, f"new-{index}")
            closed_seconds += await commit_batch(client, f"mixed-{index}", has_closed_receiver=True)
            repeat_seconds += await commit_batch(client, f"new-{index}")
    return max(closed_seconds, repeat_seconds) > MAX_SLOWDOWN * new_seconds, (
        f"new transactions took {new_seconds:.1f} s, those beside a closed receiver "
        f"{closed_seconds:.1f} s, and repeats {repeat_seconds:.1f} s"
    )


enter_network_namespace()
run_scenario(run_case)
