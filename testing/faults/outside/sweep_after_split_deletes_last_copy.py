"""After a return to old disks, a child of a split must not delete the last copy of its records.

Five streams and a sixth share one object, and their partition splits. The disk is copied. The sixth
stream is deleted, so the upper child moves the five to a new object in its own directory, and the
old one is swept from the parent's directory. The node then returns to the copy.

  (default)          one bit of one response changes, while the leader searches for the records
  --refused-uploads  the store refuses objects with records for 6.5 minutes, and the node restarts
  --control          the store has no fault

It takes up to 12 minutes. `erase-deadline` is 8 s instead of 24 h.
"""

import shutil
import sys
import time

from outside_rig import (
    IS_CONTROL,
    ROOT,
    Cluster,
    create_appends,
    has_records,
    log_step,
    read_stream,
    run_scenario,
    wait_until,
    wait_until_indexed,
)

import s3_server  # isort: skip
from loopback import get_partition  # isort: skip

REFUSES_UPLOADS = "--refused-uploads" in sys.argv
*STREAMS, DELETED_STREAM = [
    name for index in range(100) if get_partition(name := f"agent-{index}", 2) == 1
][:6]
RECORD_COUNT = 10
DATA = "an-old-acknowledged-record"


class FlippingHandler(s3_server.Handler):
    def send_body(self, status, body=b""):
        if self.server.is_flip_pending and DATA.encode() in body:
            self.server.is_flip_pending = False
            body = body.replace(DATA.encode(), DATA.capitalize().encode(), 1)
            log_step("one bit of one response has changed")
        super().send_body(status, body)


def check_records_survive():
    store = s3_server.S3Server(12900)
    store.RequestHandlerClass, store.is_flip_pending = FlippingHandler, False

    def count_archived_records():
        return sum(content.count(DATA.encode()) for content in store.get_record_objects().values())

    options = [*store.get_archive_options(), "--erase-deadline", "8s"]
    cluster = Cluster("cluster", 12000, size=1, options=options).form_cluster(1)
    cluster.commit_transactions(
        create_appends(STREAMS * RECORD_COUNT, DATA) + create_appends([DELETED_STREAM], "other")
    )
    time.sleep(3)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    (old_key,) = store.get_record_objects()
    cluster.check_command("partition", "split", "0")
    time.sleep(3)
    directory = cluster.get_data_directory(0)
    cluster.stop_nodes(0)
    shutil.copytree(directory, ROOT / "copy")
    cluster.start_nodes(0)
    assert cluster.wait_healthy()
    cluster.check_command("delete", DELETED_STREAM)
    assert wait_until(lambda: old_key not in store.objects, 330), "the old object was not swept"
    log_step("the records have moved from", old_key, "to", list(store.get_record_objects()))

    cluster.stop_nodes(0)
    shutil.rmtree(directory)
    shutil.move(ROOT / "copy", directory)
    cluster.check_command(
        "disk", "set-cluster", "--data-dir", directory, "--cluster-id", cluster.cluster_id
    )
    expected_count = len(STREAMS) * RECORD_COUNT
    assert count_archived_records() == expected_count
    if REFUSES_UPLOADS and not IS_CONTROL:
        store.before_request = lambda method, key: method == "PUT" and has_records(key) and 507
    store.is_flip_pending = not REFUSES_UPLOADS and not IS_CONTROL
    cluster.start_nodes(0)
    assert wait_until(lambda: cluster.get_status().get("healthy") is not None, 60)
    time.sleep(20)
    log_step("a read gets", len(read_stream(cluster, STREAMS[0], 5)[0]), "records")
    log_step("status:", cluster.get_status()["summary"][:700])
    wait_until(lambda: count_archived_records() < expected_count, 365, interval=1)
    archived_count = count_archived_records()
    cluster.stop_nodes(0)
    store.before_request = lambda method, key: None
    cluster.start_nodes(0)
    assert wait_until(lambda: cluster.get_status().get("healthy") is not None, 60)
    records, error = read_stream(cluster, STREAMS[0], 20)
    return (
        archived_count < expected_count or len(records) < RECORD_COUNT,
        f"the sweeps have left {archived_count} copies of {expected_count} records; after a"
        f" restart, a read returns {len(records)} of {RECORD_COUNT}; error: {error}",
    )


run_scenario(check_records_survive)
