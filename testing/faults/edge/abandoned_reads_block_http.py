"""HTTP reads of a partition without a leader must not block other streams once they are abandoned.

The cluster has one replica per partition, and one node is killed. 90 idle event streams take half
of another node's HTTP clients. 100 callers poll a stream of the killed node for 20 s, each with a
timeout of 1 s, and leave. Another caller then asks for a stream of a running node, and the status.
--control opens no event stream.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, run_scenario

CALLER_COUNT = 100


def check_healthy_stream():
    options = ["--http-max-clients", "180", "--http-threads", "1"]
    cluster = Cluster(server_options=options).form_cluster("--partitions", "6", "--replicas", "1")
    cluster.processes[2].kill()
    time.sleep(2)

    def get_status(path, timeout_seconds):
        return cluster.send_request(0, "GET", path, timeout_seconds=timeout_seconds)[0]

    names = [f"agent-{index}" for index in range(12)]
    streams = {get_status(f"/v1/stat?stream={name}", 1): name for name in names}
    healthy_stream, leaderless_stream = streams[200], streams[0]
    connections = [cluster.open_connection(0) for _ in range(0 if IS_CONTROL else 90)]
    for connection in connections:
        connection.request("GET", f"/v1/follow?stream={healthy_stream}")
    responses = [connection.getresponse() for connection in connections]
    assert all(response.status == 200 for response in responses)

    def poll_stream(_):
        for _ in range(20):
            get_status(f"/v1/read?stream={leaderless_stream}", 1)

    paths = [f"/v1/{name}?stream={healthy_stream}" for name in ("read", "stat")] + ["/v1/status"]
    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        list(pool.map(poll_stream, range(CALLER_COUNT)))
        statuses = dict(zip(paths, pool.map(get_status, paths, [5] * len(paths)), strict=True))
    return set(statuses.values()) != {200}, f"statuses, with 0 for no response in 5 s: {statuses}"


run_scenario(check_healthy_stream)
