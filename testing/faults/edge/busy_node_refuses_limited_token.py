"""A token with --max-connections 1 must be able to run one HTTP read, or one event stream.

Other callers hold 90 idle event streams, which is half of the node's HTTP clients. The token has no
other connection, and tries each call five times. --control opens 80 event streams.
"""

import time
from collections import Counter

from rig import IS_CONTROL, Cluster, run_scenario


def open_event_stream(cluster, token=None):
    connection = cluster.open_connection(0)
    connection.request("GET", "/v1/follow?stream=inbox", headers=cluster.create_headers(token))
    return connection.getresponse()


def check_single_connection():
    cluster = Cluster(1, server_options=["--http-max-clients", "180"])
    cluster.enable_secret()
    cluster.form_cluster("--partitions", "2")
    token = cluster.create_token("reader", "--allow", "read:", "--max-connections", "1")
    responses = [open_event_stream(cluster) for _ in range(80 if IS_CONTROL else 90)]
    assert all(response.status == 200 for response in responses)
    statuses = Counter()
    for _ in range(5):
        status, body = cluster.send_request(0, "GET", "/v1/read?stream=inbox", token=token)
        statuses["read", status] += 1
        time.sleep(1)
        with open_event_stream(cluster, token) as response:
            statuses["follow", response.status] += 1
        time.sleep(1)
    print(body.decode().strip())
    return any(status != 200 for _, status in statuses), f"responses: {dict(statuses)}"


run_scenario(check_single_connection)
