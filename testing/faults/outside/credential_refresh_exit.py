"""A failed refresh of the archive's credentials must not stop a node.

The nodes' AWS profile has `credential_process`, as IAM Roles Anywhere and secret stores use it. The
process returns credentials that expire after 5 s, and then fails for 80 s, which is more than the
interval of the sweeps. The cluster is idle. With --control, the S3 server fails instead.
"""

import os
import time

from outside_rig import IS_CONTROL, ROOT, Cluster, log_step, run_scenario, wait_until
from s3_server import S3Server

OUTAGE_SECONDS = 80
CREDENTIAL_PROCESS = """#!/bin/sh
if [ -e {outage_file} ]; then echo "the identity provider is unavailable" >&2; exit 1; fi
printf '{{"Version":1,"AccessKeyId":"test-access-key","SecretAccessKey":"test-secret-key",'
printf '"SessionToken":"test-token","Expiration":"%s"}}' "$(date -u -d '+5 seconds' +%FT%TZ)"
"""


def check_nodes_survive():
    outage_file, process_file, config_file = (
        ROOT / "outage",
        ROOT / "credentials.sh",
        ROOT / "config",
    )
    process_file.write_text(CREDENTIAL_PROCESS.format(outage_file=outage_file))
    process_file.chmod(0o700)
    config_file.write_text(f"[default]\ncredential_process = {process_file}\n")
    del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    os.environ["AWS_CONFIG_FILE"] = str(config_file)
    store = S3Server(13900)
    cluster = Cluster("cluster", 12000, options=store.get_archive_options()).form_cluster(6)
    cluster.commit_transactions(
        [{"appends": [{"stream": f"agent-{index}", "data": "receipt"}]} for index in range(60)]
    )
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    assert wait_until(
        lambda: all(cluster.get_counter("archive.object_indexed", [node]) for node in range(3)), 90
    ), "a node has not used the archive"
    log_step("every node has used the archive; the outage starts")
    if IS_CONTROL:
        store.before_request = lambda method, key: 503
    else:
        outage_file.touch()
    exit_codes = {}
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline and len(exit_codes) < 3:
        for node, process in cluster.processes.items():
            if node not in exit_codes and process.poll() is not None:
                exit_codes[node] = process.returncode
                causes = [
                    line for line in cluster.read_log(node).splitlines() if "Exception" in line
                ]
                log_step(f"node {node} has exited with code {process.returncode}:", causes[:2])
        time.sleep(0.5)
    return bool(
        exit_codes
    ), f"{len(exit_codes)} of 3 nodes exited in an outage of {OUTAGE_SECONDS} s"


run_scenario(check_nodes_survive)
