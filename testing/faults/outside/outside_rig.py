"""Adds waits and reads for the archive to the rig of the backups. Use it from a checkout's root."""

import json
import sys

sys.path.append("testing/faults/backup")
import backup_rig  # noqa: F401
from backup_rig import (  # noqa: F401
    IS_CONTROL,
    RESOURCES,
    ROOT,
    TANDEM,
    Cluster,
    has_records,
    list_objects,
    log_step,
    restore_directory,
    run_scenario,
    run_tandem,
    wait_until,
)


def create_appends(streams, data="receipt"):
    return [{"appends": [{"stream": stream, "data": data}]} for stream in streams]


def wait_until_indexed(cluster, min_object_count, timeout_seconds=90):
    """Waits until every node has given up the records of every upload. Each has all partitions."""

    def is_indexed():
        upload_count = cluster.get_counter("archive.object_uploaded")
        return upload_count >= min_object_count and all(
            cluster.get_counter("archive.object_indexed", [node]) >= upload_count
            for node in range(cluster.size)
        )

    assert wait_until(is_indexed, timeout_seconds, interval=0.5), "the records were not archived"


def read_stream(cluster, stream, timeout_seconds=10):
    """Returns the data of the records that `tandem read` prints, and its error or None."""
    result = cluster.run_command("read", stream, "--json", "--timeout", f"{timeout_seconds}s")
    records = [json.loads(line).get("data") for line in result.stdout.splitlines()]
    return records, result.stderr.splitlines()[-1] if result.returncode else None
