"""On slow links, one record of 4 MiB causes false failovers, and does not commit.

Each of three nodes has 10 Mbit/s in each direction, so the record and its copies need about 14 s.
It must commit within 60 s, beside 20 small exchanges a second. --control has 100 Mbit/s.
"""

import asyncio
import os
import sys
import time

import netrig

sys.path.insert(0, os.path.abspath("clients/python/src"))
from tandemlog import Transaction, connect

LINK_RATE = "100mbit" if "--control" in sys.argv else "10mbit"


async def run_commits(cluster):
    async with (
        connect(cluster.get_addresses([0]), pin_gateway=True) as large_client,
        connect(cluster.get_addresses([1]), pin_gateway=True) as small_client,
    ):
        seconds, exchanges = [], []
        for index in range(3):
            start_time = time.monotonic()
            transaction = Transaction().append(f"sender-{index}", "receipt")
            transaction.append(f"large-{index}", os.urandom(4 << 20))
            commit = large_client.commit(transaction, timeout=60)
            while not commit.done():
                exchange = Transaction().append(f"a-{len(exchanges)}", "receipt")
                exchanges.append(
                    small_client.commit(exchange.append(f"b-{len(exchanges)}", bytes(2000)))
                )
                await asyncio.sleep(0.05)
            if commit.exception():
                break
            seconds.append(round(time.monotonic() - start_time))
        await asyncio.gather(*exchanges, return_exceptions=True)
        return seconds, commit.exception()


netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form("--partitions", "12")
    for node in range(3):
        shaper = f"root tbf rate {LINK_RATE} burst 128k latency 20ms"
        cluster.run_shell(node, f"tc qdisc add dev eth0 {shaper}")
        cluster.run_shell(None, f"tc qdisc add dev v{node} {shaper}")
    seconds, error = asyncio.run(run_commits(cluster))
    print(f"{'BUG' if error else 'OK'}: large commits took {seconds} s; error: {error}")
    exit_code = int(error is not None)
except Exception as error:
    print(f"NOT STAGED: {error!r}")
    exit_code = 2
finally:
    cluster.close()
sys.exit(exit_code)
