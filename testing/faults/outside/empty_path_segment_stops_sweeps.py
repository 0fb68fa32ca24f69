"""A deleted record must leave the archive, or `status` must warn, if `archive-url` has "//" in its
path.

The store is SeaweedFS, started by testing/with-s3, so `weed` must be on PATH. A node may also
refuse the URL. --control uses one slash.
"""

import os
import re
import subprocess
import sys

if "TANDEM_TEST_S3_BUCKET" not in os.environ:
    os.execv("testing/with-s3", ["testing/with-s3", sys.executable, *sys.argv])
ENDPOINT, BUCKET = os.environ["AWS_ENDPOINT_URL"], os.environ["TANDEM_TEST_S3_BUCKET"]

from outside_rig import (  # noqa: E402
    IS_CONTROL,
    Cluster,
    create_appends,
    has_records,
    log_step,
    run_scenario,
    wait_until,
    wait_until_indexed,
)


def count_objects():
    command = [
        "curl",
        "--silent",
        "--fail",
        "--noproxy",
        "*",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
    ]
    command += [
        "--user",
        "test-access-key:test-secret-key",
        "--header",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
    ]
    listing = subprocess.check_output(
        [*command, f"{ENDPOINT}/{BUCKET}?list-type=2&prefix=tandem"], text=True
    )
    return sum(
        not key.endswith("/") and has_records(key)
        for key in re.findall("<Key>(.*?)</Key>", listing)
    )


def check_erasure():
    url = f"s3://{BUCKET}/tandem{'/' if IS_CONTROL else '//'}archive"
    cluster = Cluster(
        "cluster", 12000, size=1, options=["--archive-url", url, "--archive-s3-endpoint", ENDPOINT]
    )
    cluster.start_nodes(0)
    if wait_until(lambda: cluster.processes[0].poll() == 2, 5):
        return False, "the node has refused the URL"
    cluster.stop_nodes(0)
    cluster.form_cluster(1)
    cluster.commit_transactions(create_appends(["agent-1"]))
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    assert count_objects() == 1
    cluster.check_command("delete", "agent-1")
    log_step("the stream is deleted")
    wait_until(lambda: count_objects() == 0, 190, interval=2)
    status = cluster.get_status()
    return (
        count_objects() > 0 and "archive" not in str(status.get("warnings")),
        f"{count_objects()} objects remain; status: {status['summary'][:120]}",
    )


run_scenario(check_erasure)
