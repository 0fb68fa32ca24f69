#!/usr/bin/env python3
"""O3: idle event streams use all of `http-max-clients`, and commits then get 503 while /ready is
200.
"""

import socket

from rig import IS_CONTROL, Cluster, run_test

MAX_EVENT_STREAM_COUNT = 50 if IS_CONTROL else 900


def test_commit_with_idle_event_streams():
    cluster = Cluster(1).form_cluster()
    sockets = []
    while len(sockets) < MAX_EVENT_STREAM_COUNT:
        connection = socket.create_connection(("127.0.0.1", cluster.port + 1000), timeout=10)
        connection.sendall(
            f"GET /v1/follow?stream=agent-{len(sockets)} HTTP/1.1\r\nHost: "
            f"localhost\r\n\r\n".encode()
        )
        if b" 200 " not in connection.recv(4096):
            break
        sockets.append(connection)
    body = {"appends": [{"stream": "other", "data": "x"}]}
    statuses = [cluster.send_request(0, "POST", "/v1/commit", body)[0] for _ in range(10)]
    ready_status = cluster.send_request(0, "GET", "/ready")[0]
    return (
        statuses != [200] * 10,
        f"with {len(sockets)} idle event streams, commits got {statuses} and /ready got "
        f"{ready_status}",
    )


run_test(test_commit_with_idle_event_streams)
