"""A follow of archived records must advance if the store answers every request after 400 ms.

The stream has one record in each of 9 objects, as an agent has that works in every pass of the
archive. With --control, the latency is 300 ms.
"""

import asyncio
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

RECORD_COUNT = 9
LATENCY_SECONDS = 0.3 if IS_CONTROL else 0.4
TIMEOUT_SECONDS = 60


async def check_progress():
    store = S3Server(13900)
    options = [*store.get_archive_options(), "--checkpoint-interval", "2s"]
    cluster = Cluster("cluster", 12000, options=options).form_cluster(3)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    for index in range(RECORD_COUNT):
        cluster.commit_transactions(create_appends(["agent-1"]))
        wait_until_indexed(cluster, index + 1)
    read_keys = []

    def delay_request(method, key):
        if method == "GET" and key:
            read_keys.append(key)
        time.sleep(LATENCY_SECONDS)

    store.before_request = delay_request
    offsets = []
    async with tandemlog.connect(cluster.get_addresses()) as client:
        with client.follow("agent-1", 0) as follow:
            try:
                async with asyncio.timeout(TIMEOUT_SECONDS):
                    async for record in follow:
                        offsets.append(record.offset)
                        if len(offsets) == RECORD_COUNT:
                            break
            except TimeoutError:
                pass
            log_step("archive.store_failed:", cluster.get_counter("archive.store_failed"))
            log_step("status:", cluster.get_status()["summary"][:160])
    return (
        len(offsets) < RECORD_COUNT,
        f"the follow got {len(offsets)} of {RECORD_COUNT} records from {len(read_keys)}"
        f" answered GETs",
    )


run_scenario(check_progress)
