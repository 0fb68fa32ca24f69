#!/usr/bin/env python3
"""Event streams fill one loop's share of `max-connections`, and native clients are then refused
below the node's limit.

The control has one loop. Each trial assigns its event streams to loops at random.
"""

import asyncio
import contextlib
import socket
import time

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import TandemError, connect

MAX_CONNECTION_COUNT = 120
EVENT_STREAM_COUNT = 60
EXPECTED_CLIENT_COUNT = 50
TRIAL_COUNT = 3


async def count_accepted_clients(address):
    async with contextlib.AsyncExitStack() as stack:
        for client_count in range(EXPECTED_CLIENT_COUNT):
            try:
                await stack.enter_async_context(connect(address, connect_timeout=5))
            except TandemError as error:
                print(error)
                return client_count
    return EXPECTED_CLIENT_COUNT


def test_connection_limit():
    cluster = Cluster(
        1, ["--max-connections", str(MAX_CONNECTION_COUNT), "--loops", "1" if IS_CONTROL else "8"]
    ).form_cluster()
    client_counts = []
    for _ in range(TRIAL_COUNT):
        with contextlib.ExitStack() as stack:
            for index in range(EVENT_STREAM_COUNT):
                connection = stack.enter_context(
                    socket.create_connection(("127.0.0.1", cluster.port + 1000), timeout=10)
                )
                connection.sendall(
                    f"GET /v1/follow?stream=agent-{index} HTTP/1.1\r\nHost: "
                    f"localhost\r\n\r\n".encode()
                )
                connection.recv(4096)
            client_counts.append(asyncio.run(count_accepted_clients(cluster.get_addresses())))
        time.sleep(2)
    return (
        min(client_counts) < EXPECTED_CLIENT_COUNT,
        f"with max-connections {MAX_CONNECTION_COUNT} and {EVENT_STREAM_COUNT} event "
        f"streams, the node accepted "
        f"{client_counts} of {EXPECTED_CLIENT_COUNT} native clients",
    )


run_test(test_connection_limit)
