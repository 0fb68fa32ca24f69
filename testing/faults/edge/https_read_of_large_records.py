"""A node's only caller, which reads all the time, must be able to read valid records
(docs/guide/http.md,
Follows and Errors).

A node of 200 MB has a stream of 30 records of 4,000,000 bytes. curl reads it 20 times over HTTPS,
one read at a time. --control uses HTTP without TLS.
"""

import json
import subprocess

from rig import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = 30
READ_COUNT = 20


def run():
    cluster = Cluster(1, "-XX:MaxRAM=200m", is_secure=not IS_CONTROL).form_cluster()
    line = json.dumps({"appends": [{"stream": "results", "data": "x" * 4_000_000}]}) + "\n"
    assert cluster.run_cli("commit", stdin=line * RECORD_COUNT).returncode == 0
    options = (
        []
        if IS_CONTROL
        else [
            "--cacert",
            cluster.root / "tls/ca.pem",
            "-H",
            "Authorization: Bearer " + cluster.secret,
        ]
    )
    url = f"{'http' if IS_CONTROL else 'https'}://127.0.0.1:{cluster.get_http_port(0)}/v1/read?stream=results"
    failure_count = 0
    for _ in range(READ_COUNT):
        result = subprocess.run(["curl", "-s", *options, url], capture_output=True)
        line_count, has_error_line = result.stdout.count(b"\n"), b'"error"' in result.stdout[-500:]
        if result.returncode != 0 or line_count != RECORD_COUNT:
            failure_count += 1
            print(
                f"curl exit code {result.returncode} after {line_count} lines, error line: "
                f"{has_error_line}"
            )
    refusal_count = cluster.get_metrics(0)[
        'tandem_http_refusals_total{resource="large_record_bytes"}'
    ]
    return (
        failure_count,
        f"{failure_count} of {READ_COUNT} reads were aborted; {refusal_count:.0f} refusals "
        f"of large_record_bytes",
    )


run_scenario(run)
