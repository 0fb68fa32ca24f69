"""A caller that stops reading must cost at most two records, and stop only its own follows
(docs/guide/http.md, Follows).

A node of 2 GB has a stream of 4,000,000-byte records. At most 20 event streams that are not read
are open at a time, and a closed one reconnects. At two records each they fit the node's limit.
Another caller reads one record of another stream. --control opens no event stream.
"""

import json
import time

from rig import IS_CONTROL, Cluster, run_scenario

RECORD_BYTES = 4_000_000
STALLED_CALLER_COUNT = 0 if IS_CONTROL else 20


def open_event_stream(cluster):
    connection = cluster.open_socket(0)
    connection.sendall(b"GET /v1/follow?stream=backlog HTTP/1.1\r\nHost: localhost\r\n\r\n")
    return connection


def run():
    cluster = Cluster(1).form_cluster()
    for stream, record_count in (("backlog", 20), ("other", 1)):
        line = json.dumps({"appends": [{"stream": stream, "data": "x" * RECORD_BYTES}]}) + "\n"
        assert cluster.run_cli("commit", stdin=line * record_count).returncode == 0
    limit_bytes = cluster.get_metrics(0)['tandem_http_limit{resource="large_record_bytes"}']
    assert limit_bytes > (STALLED_CALLER_COUNT + 1) * 2 * (RECORD_BYTES + 1000)
    connections, statuses, max_records_per_caller = [], [], 0
    for _ in range(80):
        metrics = cluster.get_metrics(0)
        open_count = int(metrics['tandem_http_used{resource="connections"}']) - 1
        if open_count > 0:
            held_bytes = metrics['tandem_http_used{resource="large_record_bytes"}']
            max_records_per_caller = max(
                max_records_per_caller, held_bytes / open_count / RECORD_BYTES
            )
        if open_count < STALLED_CALLER_COUNT:
            connections.append(open_event_stream(cluster))
        time.sleep(0.3)
        statuses.append(cluster.send_request(0, "GET", "/v1/read?stream=other")[0])
        time.sleep(0.1)
    eviction_count = cluster.get_metrics(0).get(
        'tandem_events_total{event="connection.evicted.output_stalled"}', 0
    )
    print(
        f"{len(connections)} event streams opened in all, {eviction_count:.0f} evictions "
        f"by the gateway"
    )
    failure_count = len(statuses) - statuses.count(200)
    has_bug = failure_count > 0 or max_records_per_caller > 3
    return has_bug, (
        f"{failure_count} of {len(statuses)} reads of another stream lost their connection;"
        f" the mean charge of a stalled caller reached {max_records_per_caller:.1f} records"
    )


run_scenario(run)
