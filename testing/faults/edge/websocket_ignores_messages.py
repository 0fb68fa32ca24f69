"""A node does not read the messages of a WebSocket that steadily takes a backlog.

The caller reads records of 1 MB at 1 MB/s, and meanwhile follows one more stream. That follow
must open behind the records that were in transit, and not behind the backlog. --control takes the
backlog with one credit at a time, so that the node's output empties.
"""

import socket
import time

from rig import IS_CONTROL, Cluster, WebSocket, run_scenario

STREAMS = ["large-0", "large-1", "large-2"]
MAX_RECORDS_IN_TRANSIT = 8


def run():
    cluster = Cluster(1).form_cluster("--partitions", "4")
    transaction = {"appends": [{"stream": stream, "data": "x" * 1_000_000} for stream in STREAMS]}
    for _ in range(30):
        status, body = cluster.send_request(0, "POST", "/v1/commit", transaction)
        assert status == 200, body
    websocket = WebSocket(cluster, 0)
    websocket.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    websocket.send_message(
        {"type": "follow", "streams": STREAMS, "credit": 1 if IS_CONTROL else 100}
    )
    record_count, request_index, delays = 0, None, []
    while record_count < 40:
        events = websocket.receive_events(30)
        assert events is not None, "the WebSocket is silent or closed"
        for event in events:
            if event["type"] == "opened" and event["stream"] not in STREAMS:
                delays.append(record_count - request_index)
                request_index = None
            elif event["type"] == "record":
                record_count += 1
                time.sleep(1)
                if IS_CONTROL:
                    websocket.send_message(
                        {"type": "credit", "streams": [event["stream"]], "credit": 1}
                    )
                if request_index is None:
                    request_index = record_count
                    websocket.send_message({"type": "follow", "streams": [f"new-{record_count}"]})
    if request_index is not None:
        delays.append(record_count - request_index)
    return max(delays) > MAX_RECORDS_IN_TRANSIT, f"new follows waited for {delays} records"


run_scenario(run)
