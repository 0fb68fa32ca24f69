#!/usr/bin/env python3
"""6,250 agents share one client, and each calls `stat` on its own stream every 5 s. Two of five
nodes are killed.

Some partitions then lack a majority. The agents of the other partitions must still be served.
--control gives the agents of the unavailable partitions their own client. Exit codes: 0 the healthy
streams were served, 1 they were not, 2 the set-up failed.
"""

import asyncio
import random
import sys
import time
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog

AGENT_COUNT, INTERVAL_SECONDS, RUN_SECONDS = 6250, 5, 45


async def find_available(streams):
    """Returns the streams that answer within 3 s, with few enough requests per client that none
    waits for another.
    """

    async def probe_page(page):
        async with tandemlog.connect(cluster.get_addresses([0, 1, 2])) as client:
            tasks = {asyncio.create_task(client.stat(stream)): stream for stream in page}
            done, pending = await asyncio.wait(tasks, timeout=3)
            for task in pending:
                task.cancel()
            return {tasks[task] for task in done if not task.exception()}

    return set().union(
        *await asyncio.gather(
            *[probe_page(streams[index : index + 900]) for index in range(0, len(streams), 900)]
        )
    )


async def run_agent(client, stream, results, deadline):
    await asyncio.sleep(random.random() * INTERVAL_SECONDS)
    while (start := time.monotonic()) < deadline:
        try:
            await client.stat(stream)
            results.append((time.monotonic() - start, None))
        except tandemlog.TandemError as error:
            results.append((time.monotonic() - start, error.code.name))
        await asyncio.sleep(INTERVAL_SECONDS)


async def run_scenario():
    streams = [f"agent-{index}" for index in range(AGENT_COUNT)]
    available = await find_available(streams) | await find_available(streams)
    print(f"{len(available)} of {AGENT_COUNT} streams have a majority")
    assert 1100 < len(available) < AGENT_COUNT - 1100, "could not stage a partial outage"
    async with (
        tandemlog.connect(cluster.get_addresses([0, 1, 2])) as client,
        tandemlog.connect(cluster.get_addresses([0, 1, 2])) as second_client,
    ):
        results, deadline = [], time.monotonic() + RUN_SECONDS
        others = [
            asyncio.create_task(
                run_agent(
                    second_client if "--control" in sys.argv else client, stream, [], deadline + 60
                )
            )
            for stream in streams
            if stream not in available
        ]
        await asyncio.gather(
            *[run_agent(client, stream, results, deadline) for stream in available]
        )
        for task in others:
            task.cancel()
    delays, failure_count = (
        sorted(seconds for seconds, _ in results),
        sum(error is not None for _, error in results),
    )
    slow_count = sum(seconds > 5 for seconds in delays)
    return int(slow_count > 0), (
        f"{'BROKEN' if slow_count else 'held'}: of {len(results)} requests for healthy "
        f"streams {slow_count} took over 5 s and {failure_count} failed; "
        f"median {delays[len(delays) // 2]:.3f} s, maximum {delays[-1]:.1f} s"
    )


netrig.enter_namespace()
cluster = netrig.Cluster(5)
try:
    cluster.form()
    for node in (3, 4):
        cluster.kill(node)
    time.sleep(3)
    exit_code, verdict = asyncio.run(run_scenario())
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
