"""Only a read without progress may get TIMEOUT (docs/guide/http.md, Settings and limits).

A caller reads 8,000 records of 2 KiB over HTTP. It takes 3 records a second for 70 s, and then the
rest at once. --control takes 50 records a second.
"""

import http.client
import json
import time

from rig import IS_CONTROL, Cluster, run_scenario

RECORD_COUNT = 8000
RECORDS_PER_SECOND = 50 if IS_CONTROL else 3


def run():
    cluster = Cluster(1).form_cluster()
    transaction = json.dumps({"appends": [{"stream": "results", "data": "x" * 2048}]}) + "\n"
    assert cluster.run_cli("commit", stdin=transaction * RECORD_COUNT).returncode == 0
    connection = cluster.open_connection(0, 60)
    connection.request("GET", "/v1/read?stream=results")
    response, lines, slow_end_time = connection.getresponse(), [], time.monotonic() + 70
    try:
        while line := response.readline():
            lines.append(json.loads(line))
            if time.monotonic() < slow_end_time:
                time.sleep(1 / RECORDS_PER_SECOND)
    except (OSError, http.client.HTTPException):
        pass
    record_count = sum("offset" in line for line in lines)
    return (
        record_count < RECORD_COUNT,
        f"{record_count} of {RECORD_COUNT} records, error: {lines[-1].get('message')}",
    )


run_scenario(run)
