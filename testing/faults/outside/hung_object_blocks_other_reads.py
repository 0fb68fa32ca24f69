"""A follow that waits for one archived object must not stop the reads of other objects.

The S3 server never answers a GET of one object, and answers all other requests at once. One client
follows the stream in that object. Another reads 30 other archived streams, again and again for
60 s, with a timeout of 5 s. With --control, the server answers that GET with status 404.
"""

import asyncio
import threading
import time

from outside_rig import (
    IS_CONTROL,
    Cluster,
    create_appends,
    log_step,
    run_scenario,
    wait_until_indexed,
)
from s3_server import S3Server

import tandemlog

STREAMS = [f"agent-{index}" for index in range(30)]
DURATION_SECONDS = 60


async def check_isolation():
    store = S3Server(13900)
    cluster = Cluster("cluster", 12000, options=store.get_archive_options()).form_cluster(6)
    cluster.commit_transactions(create_appends(["old-1", *STREAMS]))
    cluster.check_command("retention", "set", "--prefix", "old-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    (hung_key,) = store.get_record_objects()
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 7)

    def fail_one_object(method, key):
        if key == hung_key and not IS_CONTROL:
            threading.Event().wait()

    store.before_request = fail_one_object
    del store.objects[hung_key]
    latencies, failed_streams = [], []

    async def read_repeatedly(client, stream):
        deadline = time.monotonic() + DURATION_SECONDS
        while (start_time := time.monotonic()) < deadline:
            try:
                assert len([record async for record in client.read([stream])]) == 1
                latencies.append(time.monotonic() - start_time)
            except tandemlog.TandemError:
                failed_streams.append(stream)
            await asyncio.sleep(1)

    async with (
        tandemlog.connect(cluster.get_addresses([0])) as follower,
        tandemlog.connect(cluster.get_addresses([1]), request_timeout=5) as reader,
    ):
        with follower.follow("old-1", 0):
            await asyncio.gather(*(read_repeatedly(reader, stream) for stream in STREAMS))
            log_step("status:", cluster.get_status()["summary"][:160])
    slow_count = sum(latency > 1 for latency in latencies)
    return (
        failed_streams or slow_count > len(latencies) // 10,
        f"{len(failed_streams)} reads of {len(set(failed_streams))} intact streams failed; "
        f"{len(latencies)} succeeded, {slow_count} of them after over 1 s",
    )


run_scenario(check_isolation)
