"""One httplib2 call without an idempotency key must not store its transaction twice.

A TCP proxy closes the call's first connection instead of forwarding the response. With --kill, the
node is also killed, and the proxy sends later connections to another node, as a load balancer does.
With --control, the proxy forwards the response. --other-user-agent hides the library from the node.
Needs the package httplib2.
"""

import json
import select
import signal
import socket
import sys
import threading

from rig import IS_CONTROL, Cluster, run_scenario

KILLS_NODE = "--kill" in sys.argv


def forward_connection(caller, port, drops_response):
    with caller, socket.create_connection(("127.0.0.1", port)) as node:
        while True:
            source = select.select([caller, node], [], [])[0][0]
            data = source.recv(65536)
            if not data or (drops_response and source is node):
                return
            (node if source is caller else caller).sendall(data)


def run_proxy(listener, cluster):
    forward_connection(listener.accept()[0], cluster.get_http_port(0), not IS_CONTROL)
    if KILLS_NODE:
        cluster.send_signal(0, signal.SIGKILL)
    while True:
        forward_connection(listener.accept()[0], cluster.get_http_port(int(KILLS_NODE)), False)


def check_single_copy():
    import httplib2

    cluster = Cluster().form_cluster("--partitions", "6")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=run_proxy, args=(listener, cluster), daemon=True).start()
    appends = [{"stream": "agent-1", "data": "receipt"}, {"stream": "agent-2", "data": "result"}]
    response, body = httplib2.Http(timeout=40, proxy_info=None).request(
        f"http://127.0.0.1:{listener.getsockname()[1]}/v1/commit",
        "POST",
        json.dumps({"appends": appends}),
        {"User-Agent": "agent-host"} if "--other-user-agent" in sys.argv else {},
    )
    print(body.decode().strip())
    status, records = cluster.request_json(1, "GET", "/v1/read?stream=agent-2")
    assert status == 200, records
    return len(records) > 1, f"one call got status {response.status}; copies: {len(records)}"


run_scenario(check_single_copy)
