"""A valid HTTP commit must not exhaust a node's heap (docs/guide/http.md, Settings and limits).

Three nodes of 200 MB each serve 6,000 idle follows. One caller commits a text record of 4,000,000
bytes that has one typographic apostrophe (U+2019), and repeats the keyed request at the next node
after a lost response. --control uses an ASCII apostrophe. --bad-parameter instead sends a read with
an invalid `limit` of that size to idle nodes.
"""

import os
import sys
import time

from rig import IS_CONTROL, Cluster, WebSocket, run_scenario

USES_BAD_PARAMETER = "--bad-parameter" in sys.argv
FOLLOW_COUNT = 0 if USES_BAD_PARAMETER else int(os.environ.get("FOLLOW_COUNT", "6000"))
RECORD_BYTES = int(os.environ.get("RECORD_BYTES", "4000000"))


def open_follows(cluster, node):
    websocket = WebSocket(cluster, node)
    websocket.send_message(
        {"type": "follow", "streams": [f"agent-{node}-{index}" for index in range(FOLLOW_COUNT)]}
    )
    assert sum(event["type"] == "opened" for event in websocket.collect_events(3)) == FOLLOW_COUNT
    return websocket


def run():
    cluster = Cluster(java_options="-XX:MaxRAM=200m").form_cluster()
    websockets = [open_follows(cluster, node) for node in range(cluster.size)]
    text = ("it's " if IS_CONTROL else "it\u2019s ") + "a" * (RECORD_BYTES - 7)
    path, body = (
        "/v1/commit",
        {"appends": [{"stream": "results", "data": text}], "idempotency_key": "call-1"},
    )
    if USES_BAD_PARAMETER:
        path, body = "/v1/read", {"streams": ["results"], "limit": text}
    for node in range(cluster.size):
        status, response = cluster.send_request(node, "POST", path, body, timeout_seconds=40)
        print(f"node {node}: status {status}, {response[:100].decode(errors='replace').strip()}")
    time.sleep(2)
    exited_nodes = [
        node for node, process in cluster.processes.items() if process.poll() is not None
    ]
    for node in exited_nodes:
        print(
            f"node {node} exited with {cluster.processes[node].returncode}: "
            f"{cluster.read_log(node).splitlines()[-1]}"
        )
    return exited_nodes, f"{len(exited_nodes)} of {len(websockets)} nodes exited"


run_scenario(run)
