"""A client that follows many archived streams must get their records at about the store's rate.

2,000 streams have one record in each of 8 objects, and the store answers every GET after 200 ms.
One client follows them all from offset 0, so each record needs one GET. The case fails if most GETs
of 60 s deliver nothing. With --control, the client follows only 50 streams at a time.
"""

import asyncio
import json
import subprocess
import time
import urllib.request
from pathlib import Path

from outside_rig import IS_CONTROL, RESOURCES, Cluster, log_step, run_scenario, wait_until_indexed

import tandemlog

STREAMS = [f"agent-{index}" for index in range(2000)]
RECORDS_PER_STREAM = 8
PARTITION_COUNT = 6
LATENCY_MS = 200
DURATION_SECONDS = 60
ENDPOINT = "http://127.0.0.1:13900"


class DelayingStore:
    def __init__(self):
        self.process = subprocess.Popen(
            ["node", Path(__file__).with_name("delaying_store.mjs"), "13900"]
        )
        RESOURCES.append(self)

    def set_latency(self, latency_ms):
        """Returns the statistics since the last call."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"{ENDPOINT}/control?latency={latency_ms}"))

    def close(self):
        self.process.kill()


async def check_goodput():
    store = DelayingStore()
    options = ["--archive-url", "s3://bucket/archive", "--archive-s3-endpoint", ENDPOINT]
    cluster = Cluster("cluster", 12000, options=[*options, "--checkpoint-interval", "2s"])
    cluster.form_cluster(PARTITION_COUNT)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORDS_PER_STREAM):
            upload_count = cluster.get_counter("archive.object_uploaded")
            await asyncio.gather(
                *(
                    client.commit(tandemlog.Transaction().append(stream, "receipt"))
                    for stream in STREAMS
                )
            )
            await asyncio.sleep(4)
            await asyncio.to_thread(wait_until_indexed, cluster, upload_count + PARTITION_COUNT)
    store.set_latency(LATENCY_MS)
    record_count, start_time = 0, time.monotonic()
    batch_size = 50 if IS_CONTROL else len(STREAMS)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        try:
            async with asyncio.timeout(DURATION_SECONDS):
                for index in range(0, len(STREAMS), batch_size):
                    with client.follow_many(STREAMS[index : index + batch_size], 0) as follows:
                        async for _ in follows:
                            record_count += 1
                            if record_count == (index + batch_size) * RECORDS_PER_STREAM:
                                break
        except TimeoutError:
            pass
        seconds, statistics = time.monotonic() - start_time, store.set_latency(0)
        log_step("status:", cluster.get_status()["summary"][:160])
    read_count = statistics["readCount"]
    return (
        read_count > 2 * record_count,
        f"{record_count} of {len(STREAMS) * RECORDS_PER_STREAM} records arrived in"
        f" {seconds:.0f} s, "
        f"from {read_count} GETs with a mean latency of"
        f" {statistics['totalMs'] / read_count:.0f} ms",
    )


run_scenario(check_goodput)
