"""A backup that has ended must not keep sweeps from deleting objects.

The S3 server never reads the body of one upload of a backup, and answers every other request at
once. That `create` times out, and its repeat succeeds. An archived stream is then deleted, and its
objects must go after two sweeps, here within 210 s. --control reads that body, and then sends no
response.
"""

import os
import threading

from backup_rig import IS_CONTROL, Cluster, log_step, run_scenario, wait_until
from s3_server import S3Server

import tandemlog

RECORD_BYTES = 1_000_000
RECORD_COUNT = 12
TIMEOUT_SECONDS = 210


async def check_sweeps():
    store = S3Server(13900)
    stalled_keys = []

    def stall_first_upload(method, key):
        if method == "PUT" and key.endswith("-records-00000000") and not stalled_keys:
            stalled_keys.append(key)
            threading.Event().wait()

    def count_archived_bytes():
        return sum(
            len(value)
            for key, value in store.get_record_objects().items()
            if key.startswith("archive/")
        )

    if IS_CONTROL:
        store.before_response = stall_first_upload
    else:
        store.before_request = stall_first_upload
    options = [*store.get_archive_options(), "--checkpoint-interval", "2s", "--loops", "1"]
    cluster = Cluster("cluster", 12000, size=1, options=options, java_options="-XX:MaxRAM=4g")
    cluster.environment = {"TANDEM_NO_WARM_UP": "true"}
    cluster.form_cluster(partition_count=1)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for _ in range(RECORD_COUNT):
            await client.commit(tandemlog.Transaction().append("agent-1", os.urandom(RECORD_BYTES)))
    assert wait_until(lambda: count_archived_bytes() >= RECORD_COUNT * RECORD_BYTES, 30)
    create = ["backup", "create", "s3://bucket/backups", "--s3-endpoint", store.endpoint]
    for _ in range(2):
        result = cluster.run_command(*create, "--timeout", "10s")
        log_step(result.returncode, result.stdout, result.stderr.splitlines()[-1:])
    assert stalled_keys, "no upload has stalled"
    cluster.check_command("delete", "agent-1")
    is_erased = wait_until(lambda: count_archived_bytes() == 0, TIMEOUT_SECONDS, interval=1)
    return (
        not is_erased,
        f"the archive has {count_archived_bytes()} bytes of the deleted stream; "
        f"status: {cluster.get_status()['summary'][:100]}",
    )


run_scenario(check_sweeps)
