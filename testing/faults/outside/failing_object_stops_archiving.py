"""One object whose reads fail must not stop the archiving of its partition.

Every GET of the first object gets status 500, and all other requests work. The failure starts once
three replicas have read that object, or at once with --early. --control has no failure. The records
of that object, and later ones, must reach other objects.
"""

import re
import sys

from outside_rig import IS_CONTROL, Cluster, create_appends, read_stream, run_scenario, wait_until
from s3_server import S3Server

STREAM = "agent"
INTACT_READ_COUNT = 0 if "--early" in sys.argv else 3


def check_archiving_continues():
    store, read_keys = S3Server(12020), []

    def select_status(method, key):
        is_object_read = method == "GET" and re.search(r"/[0-9a-f]{9}-[0-9a-f]{16}$", key)
        if IS_CONTROL or not is_object_read or read_keys[:1] not in ([], [key]):
            return None
        read_keys.append(key)
        return 500 if len(read_keys) > INTACT_READ_COUNT else None

    store.before_request = select_status
    cluster = Cluster("cluster", 12000, options=store.get_archive_options()).form_cluster(1)
    cluster.check_command("retention", "set", "--archive-after", "1s")
    cluster.commit_transactions(create_appends([STREAM], "first"))
    assert wait_until(store.get_record_objects, 120), "no object was uploaded"
    cluster.commit_transactions(create_appends([STREAM], "second"))

    def is_archived(text):
        objects = store.get_record_objects()
        return any(text in content for key, content in objects.items() if key not in read_keys)

    if not wait_until(lambda: is_archived(b"first") and is_archived(b"second"), 240):
        return True, f"the archiving has stopped: {cluster.get_status().get('warnings')}"
    records, error = read_stream(cluster, STREAM, 60)
    return records != ["first", "second"], f"a read returns {records}; error: {error}"


run_scenario(check_archiving_continues)
