"""A node must survive small transactions that reuse the key of a transaction with many appends.

A node of 512 MB stores one keyed transaction of 10,000 appends. `commit`, or with --http one NDJSON
request, then sends lines of one append with the same key. With --control, the first transaction has
two appends.
"""

import json
import sys

from rig import IS_CONTROL, Cluster, run_scenario

APPEND_COUNT = 2 if IS_CONTROL else 10_000
USES_HTTP = "--http" in sys.argv
LINE_COUNT = 10_000 if USES_HTTP else 20_000


def format_line(append_count):
    appends = [{"stream": "inbox", "data": "x"}] * append_count
    return json.dumps({"idempotency_key": "batch", "appends": appends}) + "\n"


def send_lines(cluster, lines):
    if USES_HTTP:
        headers = {"Content-Type": "application/x-ndjson"}
        return cluster.send_request(0, "POST", "/v1/commit", lines, headers, 45)[1].decode()
    result = cluster.run_cli("commit", "--timeout", "10s", stdin=lines, timeout_seconds=45)
    print(result.stderr[-500:])
    return result.stdout


def check_node_survives():
    cluster = Cluster(1, "-XX:MaxRAM=512m").form_cluster()
    assert cluster.run_cli("commit", stdin=format_line(APPEND_COUNT)).returncode == 0
    mismatch_count = send_lines(cluster, format_line(1) * LINE_COUNT).count('"KEY_MISMATCH"')
    is_healthy = cluster.wait_until_healthy(timeout_seconds=5)
    print(cluster.read_log(0)[-300:])
    return (
        not is_healthy or mismatch_count != LINE_COUNT,
        f"{mismatch_count} of {LINE_COUNT} lines got KEY_MISMATCH;"
        f" node exit code: {cluster.processes[0].poll()}",
    )


run_scenario(check_node_survives)
