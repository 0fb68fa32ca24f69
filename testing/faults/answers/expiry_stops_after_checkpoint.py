"""Without any fault, a partition whose trim overlaps a checkpoint expires nothing until the next
checkpoint (docs/internals/time.md promises 2 s).

20,000 streams get records under a rule of 40 s, and `stat` shows when the records of 200 of them
are trimmed. --control sets `checkpoint-interval` to 2 s.
"""

import asyncio
import os
import time

from rig import IS_CONTROL, Cluster, run_scenario

import tandemlog
from tandemlog import Transaction

MAX_AGE_SECONDS = 40
TEST_SECONDS = int(os.environ.get("TEST_SECONDS", 170))
STREAMS = [f"events-{index}" for index in range(int(os.environ.get("TEST_STREAM_COUNT", 20_000)))]
SAMPLED_STREAMS = STREAMS[:200]
# The promised 2 s, one retention round of 2 s, and a margin for the polling and a busy machine.
ALLOWED_DELAY_SECONDS = 12


async def run_test():
    options = ["--checkpoint-interval", "2s"] if IS_CONTROL else []
    cluster = Cluster(1, options=options).form_cluster(48)
    assert (
        cluster.run_command("retention", "set", "--max-age", f"{MAX_AGE_SECONDS}s").returncode == 0
    )
    client = tandemlog.Client(cluster.get_addresses())
    commit_times, max_delays = [], dict.fromkeys(SAMPLED_STREAMS, 0.0)
    deadline = time.monotonic() + TEST_SECONDS
    other_streams = STREAMS[len(SAMPLED_STREAMS) :]
    while time.monotonic() < deadline:
        transaction = Transaction()
        for stream in SAMPLED_STREAMS + other_streams[len(commit_times) % 25 :: 25]:
            transaction.append(stream, "x")
        await client.commit(transaction)
        commit_times.append(time.monotonic())
        for stream, state in (await client.stat_many(SAMPLED_STREAMS)).items():
            delay = commit_times[-1] - commit_times[state.first_offset] - MAX_AGE_SECONDS
            max_delays[stream] = max(max_delays[stream], delay)
        await asyncio.sleep(0.15)
    delays = sorted(max_delays.values())
    late_count = sum(delay > ALLOWED_DELAY_SECONDS for delay in delays)
    return late_count, (
        f"{late_count} of {len(delays)} streams kept a record over {ALLOWED_DELAY_SECONDS} s too "
        f"long; their longest delays were {delays[0]:.1f} to {delays[-1]:.1f} s"
    )


run_scenario(run_test)
