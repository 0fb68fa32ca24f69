#!/usr/bin/env python3
"""Lists the streams right after a follow has delivered one record of a two-stream transaction.
There is no fault.

Once one record has been seen, the listing must include the transaction in its other stream too, as
`stat` and reads do. Other exchanges keep that other stream busy. --control uses `stat` instead of
the listing. Exit codes: 0 no answer lacked the transaction, 1 one did, 2 the set-up failed.
"""

import asyncio
import random
import sys
import time
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog
from tandemlog import Transaction

RUN_SECONDS = 30


async def send_exchanges(client):
    while True:
        transaction = Transaction()
        for stream in random.sample(range(100), 4):
            transaction.append(f"agent-{stream}", "receipt")
        await client.commit(transaction.append("pair-busy", "result"))
        await asyncio.sleep(random.random() * 0.02)


async def run_scenario():
    async with (
        tandemlog.connect(cluster.get_addresses()) as writer,
        tandemlog.connect(cluster.get_addresses()) as reader,
    ):
        tasks = [asyncio.create_task(send_exchanges(writer)) for _ in range(20)]
        deadline, answer_count, half_count = time.monotonic() + RUN_SECONDS, 0, 0
        with reader.follow("pair-quiet") as follow:
            while time.monotonic() < deadline:
                future = writer.commit(
                    Transaction().append("pair-busy", "receipt").append("pair-quiet", "result")
                )
                await anext(follow)
                if "--control" in sys.argv:
                    next_offsets = {
                        name: state.next_offset
                        for name, state in (
                            await reader.stat_many(["pair-busy", "pair-quiet"])
                        ).items()
                    }
                else:
                    next_offsets = {
                        summary.name: summary.next_offset
                        async for summary in reader.list_streams("pair-")
                    }
                busy_offset, quiet_offset = (await future).offsets
                answer_count += 1
                if next_offsets.get("pair-busy", 0) <= busy_offset:  # noqa: SIM102
                    if (half_count := half_count + 1) <= 3:
                        print(
                            f"the transaction has offsets {busy_offset} and {quiet_offset}, "
                            f"but the next offsets were {next_offsets}"
                        )
        for task in tasks:
            task.cancel()
        return (
            int(half_count > 0),
            f"{'BROKEN' if half_count else 'held'}: {half_count} of {answer_count} answers "
            f"had the transaction in only one of its streams",
        )


netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form("--partitions", "8")
    exit_code, verdict = asyncio.run(run_scenario())
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
