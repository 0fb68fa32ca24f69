"""A replay of archived records must run at about the rate of the store's link.

32 clients each follow one archived stream of 2 MB. The store answers every request at once, over
one link of 5 Mbit/s, so the replay needs 103 s. It gets 210 s. --control has 100 Mbit/s.
--previous-release uses release 0.3.0.
"""

import asyncio
import os
import sys
import threading
import time

from outside_rig import IS_CONTROL, Cluster, backup_rig, log_step, run_scenario, wait_until_indexed

import s3_server  # isort: skip
from previous_release import find_previous_release  # isort: skip

import tandemlog

BYTES_PER_SECOND = 12_500_000 if IS_CONTROL else 625_000
STREAMS = [f"agent-{index}" for index in range(32)]
RECORD_COUNT = 100
CHUNK_BYTES = 16 << 10


class SharedLinkHandler(s3_server.Handler):
    lock = threading.Lock()
    next_send_time = 0.0
    sent_bytes = 0
    is_limited = False

    def send_body(self, status, body=b""):
        if not self.is_limited:
            return super().send_body(status, body)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        for start in range(0, len(body), CHUNK_BYTES):
            chunk = body[start : start + CHUNK_BYTES]
            with self.lock:
                send_time = max(SharedLinkHandler.next_send_time, time.monotonic())
                SharedLinkHandler.next_send_time = send_time + len(chunk) / BYTES_PER_SECOND
                SharedLinkHandler.sent_bytes += len(chunk)
            time.sleep(max(0, send_time - time.monotonic()))
            self.wfile.write(chunk)


async def check_replay_finishes():
    if "--previous-release" in sys.argv:
        backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    store = s3_server.S3Server(12900)
    store.RequestHandlerClass = SharedLinkHandler
    options = store.get_archive_options()
    cluster = Cluster("cluster", 12000, size=1, options=options, java_options="-XX:MaxRAM=8g")
    cluster.form_cluster(8)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORD_COUNT):
            transaction = tandemlog.Transaction()
            for stream in STREAMS:
                transaction.append(stream, os.urandom(20_000))
            await client.commit(transaction)
    # A restart stores the index, and empties the log's cache.
    cluster.stop_nodes(0)
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 8)
    time.sleep(8)
    SharedLinkHandler.is_limited = True
    counts = dict.fromkeys(STREAMS, 0)

    async def follow_stream(stream):
        async with tandemlog.connect(cluster.get_addresses()) as client:
            async for _ in client.follow(stream, 0):
                counts[stream] += 1
                if counts[stream] == RECORD_COUNT:
                    return

    tasks = [asyncio.create_task(follow_stream(stream)) for stream in STREAMS]
    start_time = time.monotonic()
    for _ in range(14):
        _, pending = await asyncio.wait(tasks, timeout=15)
        log_step(sum(counts.values()), "records from", SharedLinkHandler.sent_bytes >> 20, "MiB")
        if not pending:
            break
    for task in set(tasks) - pending:
        task.result()
    return bool(pending), (
        f"{sum(counts.values())} of {len(STREAMS) * RECORD_COUNT} records arrived in"
        f" {time.monotonic() - start_time:.0f} s, from {SharedLinkHandler.sent_bytes >> 20} MiB"
    )


run_scenario(check_replay_finishes)
