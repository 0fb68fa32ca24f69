"""One stalled connection to the store must not stop the archiving for good, without a warning.

The S3 server never reads the body of the first upload, as a paused server behind a load balancer
would, and answers every other request at once. Within 150 s, the records must be archived or
`status` must warn. --control reads that body, and then sends no response.
"""

import asyncio
import os
import threading

from backup_rig import IS_CONTROL, Cluster, log_step, run_scenario, wait_until
from common import has_records
from s3_server import S3Server

import tandemlog

RECORD_BYTES = 1_000_000
RECORD_COUNT = 30
TIMEOUT_SECONDS = 150


async def check_archiving():
    store = S3Server(13900)
    stalled_keys = []

    def stall_first_upload(method, key):
        if method == "PUT" and has_records(key) and not stalled_keys:
            stalled_keys.append(key)
            threading.Event().wait()

    if IS_CONTROL:
        store.before_response = stall_first_upload
    else:
        store.before_request = stall_first_upload
    options = [*store.get_archive_options(), "--checkpoint-interval", "2s"]
    cluster = Cluster("cluster", 12000, size=1, options=options, java_options="-XX:MaxRAM=1400m")
    cluster.form_cluster(partition_count=1)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORD_COUNT):
            await client.commit(tandemlog.Transaction().append("agent-1", os.urandom(RECORD_BYTES)))
    await asyncio.sleep(6)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    assert wait_until(lambda: stalled_keys, 30), "no upload has started"

    def count_archived_bytes():
        return sum(map(len, list(store.objects.values())))

    def has_reacted():
        is_archived = count_archived_bytes() >= RECORD_COUNT * RECORD_BYTES
        return is_archived or "archive" in str(cluster.get_status().get("warnings"))

    is_correct = wait_until(has_reacted, TIMEOUT_SECONDS, interval=1)
    log_step("archive.store_failed:", cluster.get_counter("archive.store_failed"))
    return (
        not is_correct,
        f"{count_archived_bytes()} bytes are archived; status:"
        f" {cluster.get_status()['summary'][:100]}",
    )


run_scenario(check_archiving)
