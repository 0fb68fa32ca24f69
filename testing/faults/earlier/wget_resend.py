#!/usr/bin/env python3
"""One wget call stores an HTTP commit twice if its connection breaks before the response. Run from
the project's root.

With --control the connection does not break. A refusal that stores nothing is right too.
"""

import json
import socket
import subprocess
import sys
import threading

import rig


def copy_bytes(source, target):
    try:
        while data := source.recv(65536):
            target.sendall(data)
    except OSError:
        pass


def forward_connections(listener, port, dropped_response_count):
    while True:
        caller, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=copy_bytes, args=(caller, node), daemon=True).start()
        if dropped_response_count:
            dropped_response_count -= 1
            node.recv(1)
        else:
            copy_bytes(node, caller)
        caller.shutdown(socket.SHUT_RDWR)


def check_resend():
    cluster = rig.Cluster().form()
    listener = socket.create_server(("127.0.0.1", cluster.base + 20))
    arguments = (listener, cluster.base + rig.HTTP_PORT_OFFSET, int("--control" not in sys.argv))
    threading.Thread(target=forward_connections, args=arguments, daemon=True).start()
    body = json.dumps(
        {"appends": [{"stream": "a", "data": "receipt"}, {"stream": "b", "data": "result"}]}
    )
    result = subprocess.run(
        [
            "wget",
            "--no-proxy",
            "-qO-",
            "--header=Content-Type: application/json",
            f"--post-data={body}",
            f"http://127.0.0.1:{cluster.base + 20}/v1/commit",
        ],
        capture_output=True,
        timeout=60,
    )
    records = cluster.read(0, ["b"])
    assert records is not None, "the read failed"
    return len(
        records
    ) > 1, f"one wget call exited with {result.returncode}, and stored {len(records)} copies"


if __name__ == "__main__":
    rig.run(check_resend)
