"""A restore that succeeds must have every record that the backup's rules keep.

The old cluster limits the streams agent-* to 20 KB each, and exempts agent-audit with
--keep-forever. The new cluster already has the first rule, but not the exemption. The restore takes
50 s, because the S3 server fails the downloads of its last objects for that long. The restore must
refuse the cluster, or else agent-audit must have all its records. --control sets no rule in the new
cluster.
"""

import json
import random
import time

from backup_rig import IS_CONTROL, Cluster, log_step, run_scenario
from s3_server import S3Server

RECORD_COUNT = 200
SIZE_RULE = ["retention", "set", "--prefix", "agent-", "--max-stream-bytes", "20KB"]
DELAY_SECONDS = 50


def check_restore():
    store = S3Server(13900)
    target = ["s3://bucket/backups", "--s3-endpoint", store.endpoint]
    old = Cluster("old", 12000, size=1).form_cluster(partition_count=1)
    old.check_command("retention", "set", "--prefix", "agent-audit", "--keep-forever")
    old.check_command(*SIZE_RULE)
    old.commit_transactions(
        {
            "appends": [{"stream": "agent-audit", "data": random.randbytes(1000).hex()}],
            "idempotency_key": f"call-{index}",
        }
        for index in range(RECORD_COUNT)
    )
    log_step(old.check_command("backup", "create", *target))
    old.close()

    new = Cluster("new", 12010, size=1).form_cluster(partition_count=1)
    if not IS_CONTROL:
        new.check_command(*SIZE_RULE)
    end_time = time.monotonic() + DELAY_SECONDS
    store.before_request = lambda _, key: (
        503 if "-keys-" in key and time.monotonic() < end_time else None
    )
    result = new.run_command("backup", "restore", *target, "--timeout", "100s")
    log_step(result.returncode, result.stdout, result.stderr.splitlines()[-1:])
    if result.returncode != 0:
        assert "rule" in result.stderr, "the restore has failed for another reason"
        return False, "the restore has refused the cluster"
    log_step(new.check_command("retention", "list"))
    offsets = [
        json.loads(line)["offset"]
        for line in new.check_command("read", "agent-audit", "--json").splitlines()
    ]
    return (
        offsets != list(range(RECORD_COUNT)),
        f"the restore succeeded, and agent-audit has {len(offsets)} of {RECORD_COUNT} records",
    )


run_scenario(check_restore)
