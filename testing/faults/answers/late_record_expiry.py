"""Without any fault, records that are in a checkpoint expire much later than `--max-age` plus 2 s.

One stream gets two records a second under a rule of 60 s, and `stat` shows when each is trimmed.
--control sets `checkpoint-interval` to 1 s, so that a checkpoint stores each trim at once.
"""

import asyncio
import time

from rig import IS_CONTROL, Cluster, run_scenario

import tandemlog
from tandemlog import Transaction

MAX_AGE_SECONDS = 60
TEST_SECONDS = 130
# The promised 2 s, one retention round of 2 s, and a margin for the polling.
ALLOWED_DELAY_SECONDS = 7


async def run_test():
    cluster = Cluster(
        1, options=["--checkpoint-interval", "1s"] if IS_CONTROL else []
    ).form_cluster(2)
    assert (
        cluster.run_command("retention", "set", "--max-age", f"{MAX_AGE_SECONDS}s").returncode == 0
    )
    client = tandemlog.Client(cluster.get_addresses())
    commit_times, delays, deadline = [], [], time.monotonic() + TEST_SECONDS
    while time.monotonic() < deadline:
        await client.commit(Transaction().append("events", "x"))
        commit_times.append(time.monotonic())
        first_offset = (await client.stat("events")).first_offset
        delays += [
            time.monotonic() - commit_time - MAX_AGE_SECONDS
            for commit_time in commit_times[len(delays) : first_offset]
        ]
        await asyncio.sleep(0.5)
    late_count = sum(delay > ALLOWED_DELAY_SECONDS for delay in delays)
    return (
        late_count,
        f"{late_count} of {len(delays)} records expired over {ALLOWED_DELAY_SECONDS} s late; "
        f"delays were {min(delays):.1f} to {max(delays):.1f} s",
    )


run_scenario(run_test)
