"""A wide transaction that clashes on many streams is starved, and stalls their other writers.

1,000 agents each commit an exchange about five times a second. Another client closes all their
streams in one transaction. With --broadcast the agents use expected offsets, and the other client
only appends to all their streams. --control makes it a broadcast beside plain appends, which
clashes with nothing.
"""

import asyncio
import random
import sys
import time

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

STREAM_COUNT = get_option("--streams", 1000)
MEAN_PAUSE_SECONDS = get_option("--pause-seconds", 0.2)
USES_EXPECTED_OFFSETS = "--broadcast" in sys.argv and not IS_CONTROL
IS_BROADCAST = "--broadcast" in sys.argv or IS_CONTROL
MAX_SECONDS = 10


async def run_agent(client, stream, latencies):
    next_offset = 0
    while True:
        await asyncio.sleep(random.uniform(0, 2 * MEAN_PAUSE_SECONDS))
        expected_offset = next_offset if USES_EXPECTED_OFFSETS else None
        exchange = Transaction().append(stream, "receipt", expected_offset=expected_offset)
        start_time = time.monotonic()
        try:
            await client.commit(exchange.append(f"peer/{stream}", "task"))
        except TandemError:
            return
        finally:
            latencies.append(time.monotonic() - start_time)
        next_offset += 1


def describe_latencies(latencies, seconds):
    return (
        f"{len(latencies) / seconds:.0f} exchanges/s, median "
        f"{sorted(latencies)[len(latencies) // 2]:.3f} s, maximum {max(latencies):.1f} s"
    )


async def run_case():
    cluster = Cluster(3).form_cluster()
    writer, orchestrator = (tandemlog.Client(cluster.get_addresses()) for _ in range(2))
    streams = [f"job/{index}" for index in range(STREAM_COUNT)]
    latencies = []
    agents = [asyncio.create_task(run_agent(writer, stream, latencies)) for stream in streams]
    await asyncio.sleep(10)
    latencies.clear()
    await asyncio.sleep(3)
    log_step("before:", describe_latencies(latencies, 3))
    assert not any(agent.done() for agent in agents), "an agent has failed without a clash"
    latencies.clear()
    wide = Transaction(sender="orchestrator")
    for stream in streams:
        if IS_BROADCAST:
            wide.append(stream, "notice")
        else:
            wide.close(stream)
    start_time, outcome = time.monotonic(), "committed"
    try:
        await orchestrator.commit(wide)
    except TandemError as error:
        outcome = f"failed with {error}"
    seconds = time.monotonic() - start_time
    log_step("meanwhile:", describe_latencies(latencies or [0], seconds))
    return seconds > MAX_SECONDS, (
        f"after {seconds:.1f} s and {orchestrator.statistics.aborts} aborts, the transaction of "
        f"{STREAM_COUNT} streams {outcome}"
    )


enter_network_namespace()
run_scenario(run_case)
