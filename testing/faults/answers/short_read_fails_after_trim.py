"""A trim fails a read that began 2 s earlier, with no leader change, no delete and no shortage of
memory or disk.

Each read takes one of a stream's 200 small records. The stream is then trimmed, and the read
continues 2 s later. --control sets `checkpoint-interval` to 24 h, so that no checkpoint starts the
cleaner.
"""

import asyncio

from rig import IS_CONTROL, Cluster, run_scenario

import tandemlog
from tandemlog import Transaction

READ_COUNT = 700
RECORD_COUNT = 200
PAUSE_SECONDS = 2


async def run_test():
    cluster = Cluster(1, ["--checkpoint-interval", "24h"] if IS_CONTROL else []).form_cluster(4)
    client = tandemlog.Client(cluster.get_addresses())

    async def read_across_trim(index):
        """Returns whether the read failed."""
        await asyncio.sleep(index / 10)
        stream, transaction = f"inbox-{index}", Transaction()
        for _ in range(RECORD_COUNT):
            transaction.append(stream, "x")
        await client.commit(transaction)
        records = client.read(stream)
        await anext(records)
        await client.trim(stream, RECORD_COUNT)
        await asyncio.sleep(PAUSE_SECONDS)
        try:
            assert len([record async for record in records]) == RECORD_COUNT - 1
            return False
        except tandemlog.TandemError as error:
            assert error.code.name == "OFFSET_TRIMMED", error  # noqa: PT017
            return True

    failures = await asyncio.gather(*map(read_across_trim, range(READ_COUNT)))
    failure_count = sum(failures)
    print("failed reads:", [index for index, has_failed in enumerate(failures) if has_failed])
    status = cluster.get_status()
    print(
        "terms:",
        [partition["term"] for partition in status["partitions"]],
        "log bytes:",
        status["nodes"][0]["log_bytes"],
    )
    return (
        failure_count,
        f"{failure_count} of {READ_COUNT} reads failed with OFFSET_TRIMMED {PAUSE_SECONDS} s "
        f"after their start",
    )


run_scenario(run_test)
