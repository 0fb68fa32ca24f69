"""A link that drops large packets must be relayed, and must not stall commits again and again.

The link between two of three nodes drops packets above 1,000 bytes for 30 s. --control drops none.
Exit codes: 0 no commit took over 1.5 s after the first 10 s, 1 one did, 2 not staged.
"""

import asyncio
import random
import sys
import time
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog


async def measure_latencies(cluster):
    latencies, start_time = [], time.monotonic()

    async def repeat_exchange(client, sender):
        while (commit_time := time.monotonic()) - start_time < 30:
            exchange = tandemlog.Transaction().append(sender, "receipt")
            await client.commit(exchange.append(f"inbox-{random.randrange(1000)}", "x" * 2048))
            if commit_time - start_time > 10:
                latencies.append(time.monotonic() - commit_time)
            await asyncio.sleep(0.1)

    if "--control" not in sys.argv:
        for node in (0, 1):
            cluster.set_rules(node, [(1 - node, "meta length > 1000 drop")])
    clients = [tandemlog.Client(cluster.get_addresses()) for _ in range(6)]
    await asyncio.gather(
        *(repeat_exchange(clients[index % 6], f"agent-{index}") for index in range(30))
    )
    return latencies


netrig.enter_namespace()
cluster = netrig.Cluster(3, java_options="-XX:MaxRAM=1g -XX:TieredStopAtLevel=1")
try:
    cluster.form()
    latencies = asyncio.run(measure_latencies(cluster))
    slow_count = sum(latency > 1.5 for latency in latencies)
    exit_code = int(slow_count > 0)
    print(
        "BUG:" if slow_count else "OK:",
        f"{slow_count} of {len(latencies)} commits took over 1.5 s; the longest took "
        f"{max(latencies):.1f} s",
    )
except Exception as error:
    traceback.print_exc()
    exit_code = 2
    print(f"NOT STAGED: {error!r}")
finally:
    cluster.close()
sys.exit(exit_code)
