"""Checks that a token's WebSocket follow ends when its node is removed.

With --control, the follow uses the secret.
"""

import time

from rig import IS_CONTROL, Cluster, WebSocket, run_scenario

REMOVED_NODE = 3


def check_follow():
    cluster = Cluster(4)
    cluster.enable_secret()
    cluster.form_cluster("--partitions", "4")
    token = cluster.create_token("dashboard", "--allow", "read:")
    socket = WebSocket(cluster, REMOVED_NODE, None if IS_CONTROL else token)
    socket.send_message({"type": "follow", "streams": ["agent"]})
    assert socket.receive_events(10)[0]["type"] == "opened"
    result = cluster.run_cli("node", "remove", cluster.get_addresses([REMOVED_NODE]), nodes=[0])
    assert result.returncode == 0, result.stderr
    event_types, deadline = [], time.monotonic() + 20
    while not socket.is_closed and time.monotonic() < deadline:
        event_types += [event["type"] for event in socket.receive_events() or []]
    return (
        "closed" not in event_types or not socket.is_closed,
        f"after the removal, the events are {event_types} and is_closed is {socket.is_closed}",
    )


run_scenario(check_follow)
