"""A follow of archived records must finish while the store answers every request.

By default a prefix follow replays 1,000 archived streams, and each read of the store takes 100 ms.
Another client meanwhile reads one further archived stream. `--control` follows the same streams
100 at a time. With `--one-stream`, one stream is followed at 450 ms, and its control has 300 ms.
`--nodes 3` runs three nodes, each with one partition and one replaying client.

`checkpoint-interval` and `--archive-after` are short only so that each stream soon spans ten
objects, as it does after 30 hours with `--archive-after 1d`.
"""

import asyncio
import contextlib
import os
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from loopback import FIRST_PORT, IS_CONTROL, Cluster, get_option, run_scenario
from s3_server import S3Server, set_test_credentials

import tandemlog
from tandemlog import Transaction

IS_ONE_STREAM = "--one-stream" in sys.argv
NODE_COUNT = get_option("--nodes", 1)
STREAMS_PER_CLIENT = 1 if IS_ONE_STREAM else 1000
STREAM_COUNT = NODE_COUNT * STREAMS_PER_CLIENT
DELAY_MILLIS = get_option("--delay-ms", (300 if IS_CONTROL else 450) if IS_ONE_STREAM else 100)
TIMEOUT_SECONDS = 60 if IS_ONE_STREAM else 120
RECORDS_PER_STREAM = 10
CONTROL_BATCH_STREAMS = 100
PREFIXES = [f"history/replay-{node}/" for node in range(NODE_COUNT)]
STREAMS = [f"{prefix}{index}" for prefix in PREFIXES for index in range(STREAMS_PER_CLIENT)]
OTHER_STREAM = "history/other"


async def write_history(cluster, store):
    """Each round of appends waits for its upload, so that it gets an object of its own."""
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORDS_PER_STREAM):
            object_count = len(store.get_record_objects())
            streams = [*STREAMS, OTHER_STREAM]
            for start in range(0, len(streams), 1024):
                transaction = Transaction()
                for stream in streams[start : start + 1024]:
                    transaction.append(stream, os.urandom(100))
                await client.commit(transaction)
            deadline = time.monotonic() + 30
            while len(store.get_record_objects()) < object_count + min(NODE_COUNT, STREAM_COUNT):
                assert time.monotonic() < deadline, "no object was uploaded within 30 s"
                await asyncio.sleep(0.1)
    await asyncio.sleep(8)


async def receive_records(follow, count, receive_times):
    with follow:
        async for _ in follow:
            receive_times.append(time.monotonic())
            if (count := count - 1) == 0:
                return


async def replay_streams(cluster, node, receive_times):
    prefix = PREFIXES[node]
    async with tandemlog.connect(cluster.get_addresses([node]), pin_gateway=True) as client:
        if not IS_CONTROL:
            count = STREAMS_PER_CLIENT * RECORDS_PER_STREAM
            await receive_records(client.follow_prefix(prefix), count, receive_times)
            return
        streams = [stream for stream in STREAMS if stream.startswith(prefix)]
        for start in range(0, len(streams), CONTROL_BATCH_STREAMS):
            batch = streams[start : start + CONTROL_BATCH_STREAMS]
            count = len(batch) * RECORDS_PER_STREAM
            await receive_records(client.follow_many(batch), count, receive_times)


async def read_other_stream(cluster):
    await asyncio.sleep(10)
    start_time = time.monotonic()
    result = await asyncio.to_thread(cluster.run_command, "read", OTHER_STREAM)
    record_count, seconds = len(result.stdout.splitlines()), time.monotonic() - start_time
    print(
        f"another client's read: exit {result.returncode}, {record_count} records, {seconds:.0f} s"
    )
    return record_count == RECORDS_PER_STREAM


async def run_case():
    set_test_credentials()
    store = S3Server(FIRST_PORT + 30)
    options = [*store.get_archive_options(), "--checkpoint-interval", "1s"]
    cluster = Cluster(NODE_COUNT, options, "-XX:MaxRAM=2g").form_cluster(NODE_COUNT)
    rule = ["retention", "set", "--prefix", "history/", "--archive-after", "1s"]
    assert cluster.run_command(*rule).returncode == 0
    await write_history(cluster, store)
    store.read_count, store.read_delay_seconds = 0, DELAY_MILLIS / 1000

    receive_times, start_time = [], time.monotonic()
    other_read = None if IS_ONE_STREAM else asyncio.create_task(read_other_stream(cluster))
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as replays:
            for node in range(NODE_COUNT):
                replays.create_task(replay_streams(cluster, node, receive_times))
    status, read_count = cluster.get_status(), store.read_count
    elapsed_seconds = time.monotonic() - start_time
    has_other_read_failed = other_read is not None and not await other_read
    assert read_count > 0, "no record was read from the store"
    counts = [0] * (int(elapsed_seconds // 10) + 1)
    for receive_time in receive_times:
        counts[int((receive_time - start_time) // 10)] += 1
    print("records in each 10 s:", counts)
    print("healthy:", status["healthy"], "warnings:", status["warnings"])
    expected_count = STREAM_COUNT * RECORDS_PER_STREAM
    return len(receive_times) < expected_count or has_other_read_failed, (
        f"{len(receive_times)} of {expected_count} records arrived in {elapsed_seconds:.0f} s; "
        f"the store answered {read_count} reads, each after {DELAY_MILLIS} ms"
        + ("; another client's read failed" if has_other_read_failed else "")
    )


run_scenario(run_case)
