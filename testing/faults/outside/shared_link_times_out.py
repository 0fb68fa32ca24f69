"""A backup command must finish on a link that its own parallel requests share.

The store answers every request at once, over one link of 10 Mbit/s. The target has 8 objects of
about 8 MB, which take under a minute. The case runs `verify`, and then an incremental `create`.
--control has 100 Mbit/s. --previous-release uses release 0.3.0.
"""

import os
import sys
import threading
import time

from outside_rig import IS_CONTROL, Cluster, backup_rig, log_step, run_scenario

import s3_server  # isort: skip
from previous_release import find_previous_release  # isort: skip

import tandemlog

from loopback import get_partition  # isort: skip

BYTES_PER_SECOND = 12_500_000 if IS_CONTROL else 1_250_000
PARTITION_COUNT = 8
CHUNK_BYTES = 16 << 10


class SharedLinkHandler(s3_server.Handler):
    lock = threading.Lock()
    next_send_time = 0.0

    def send_body(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        for start in range(0, len(body), CHUNK_BYTES):
            chunk = body[start : start + CHUNK_BYTES]
            with self.lock:
                send_time = max(SharedLinkHandler.next_send_time, time.monotonic())
                SharedLinkHandler.next_send_time = send_time + len(chunk) / BYTES_PER_SECOND
            time.sleep(max(0, send_time - time.monotonic()))
            self.wfile.write(chunk)


async def check_commands_finish():
    if "--previous-release" in sys.argv:
        backup_rig.TANDEM = str(find_previous_release() / "bin/tandem")
    store = s3_server.S3Server(12900)
    store.RequestHandlerClass = SharedLinkHandler
    cluster = Cluster("cluster", 12000, size=1, java_options="-XX:MaxRAM=4g")
    cluster.form_cluster(PARTITION_COUNT)
    streams = {get_partition(name := f"agent-{i}", PARTITION_COUNT): name for i in range(200)}
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for stream in [*streams.values()] * 80:
            await client.commit(tandemlog.Transaction().append(stream, os.urandom(100_000)))
    target = ["s3://bucket/backup", "--s3-endpoint", store.endpoint]
    cluster.check_command("backup", "create", *target)
    log_step("the largest objects:", sorted(map(len, store.objects.values()))[-9:])
    exit_codes = {}
    for command in ("verify", "create"):
        result = cluster.run_command("backup", command, *target, timeout=200)
        log_step(command, result.returncode, result.stdout.strip(), result.stderr[-300:].strip())
        exit_codes[command] = result.returncode
    return any(exit_codes.values()), f"the exit codes are {exit_codes}"


run_scenario(check_commands_finish)
