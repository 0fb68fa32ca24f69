#!/usr/bin/env python3
"""Tunnels fill one loop's share of `max-connections`, and native clients are then refused
below the node's limit.

The control has one loop. Each trial assigns its tunnels to loops at random.
"""

import asyncio
import contextlib
import os
import socket
import time

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import TandemError, _wire, connect

MAX_CONNECTION_COUNT = 120
TUNNEL_COUNT = 60
EXPECTED_CLIENT_COUNT = 50
TRIAL_COUNT = 3


def open_tunnel(connection):
    connection.sendall(
        b"GET /v1/tunnel HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n"
        b"Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    assert b" 101 " in connection.recv(4096)
    hello = bytes([_wire.HELLO]) + _wire.encode_hello(0, "", os.urandom(16))
    frame = len(hello).to_bytes(4, "big") + hello
    connection.sendall(bytes([0x82, 0x80 | len(frame)]) + bytes(4) + frame)
    assert connection.recv(4096)[6] == _wire.WELCOME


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
            for _ in range(TUNNEL_COUNT):
                connection = stack.enter_context(
                    socket.create_connection(("127.0.0.1", cluster.port + 1000), timeout=10)
                )
                open_tunnel(connection)
            client_counts.append(asyncio.run(count_accepted_clients(cluster.get_addresses())))
        time.sleep(2)
    return (
        min(client_counts) < EXPECTED_CLIENT_COUNT,
        f"with max-connections {MAX_CONNECTION_COUNT} and {TUNNEL_COUNT} tunnels, "
        f"the node accepted "
        f"{client_counts} of {EXPECTED_CLIENT_COUNT} native clients",
    )


run_test(test_connection_limit)
