"""`status` must not say that the archive lacks an intact object, nor advise a trim of its records.

A follower is down during the upload. When it returns, its GETs of record objects get status 500.
It has a port of its own for the same store. --control has no failure.
"""

import re
import time

from outside_rig import IS_CONTROL, Cluster, create_appends, run_scenario, wait_until
from s3_server import S3Server

STREAMS = [f"agent-{index}" for index in range(8)]
FOLLOWER = 2
OTHER_NODES = (0, 1)


def select_status(method, key):
    is_object_read = method == "GET" and re.search(r"/[0-9a-f]{9}-[0-9a-f]{16}$", key)
    return 500 if is_object_read and not IS_CONTROL else None


def check_warnings():
    store, follower_store = S3Server(12020), S3Server(12021)
    follower_store.objects, follower_store.before_request = store.objects, select_status
    cluster = Cluster("cluster", 12000, options=store.get_archive_options()).form_cluster(1)
    cluster.check_command("node", "drain", cluster.get_addresses([FOLLOWER]), "--leaders-only")
    cluster.commit_transactions(create_appends(STREAMS))
    cluster.stop_nodes(FOLLOWER)
    cluster.check_command("retention", "set", "--archive-after", "1s")
    assert wait_until(
        lambda: all(cluster.get_counter("archive.object_indexed", [node]) for node in OTHER_NODES),
        150,
    ), "the records were not archived"
    cluster.options = follower_store.get_archive_options()
    cluster.start_nodes(FOLLOWER)
    warnings, deadline = set(), time.monotonic() + 150
    while time.monotonic() < deadline:
        warnings.update(cluster.get_status().get("warnings", []))
        time.sleep(1)
    assert IS_CONTROL or len(store.get_record_objects()) > 1, "the follower has no substitute"
    return any("trim" in warning for warning in warnings), f"the warnings were {warnings}"


run_scenario(check_warnings)
