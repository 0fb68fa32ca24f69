"""Partly received WebSocket frames of /v1/tunnel must not exhaust the direct memory of a node.

One node with default settings accepts --tunnels tunnels, which is within http-max-viewers. Each
completes its handshake, and then stalls one byte before the end of a frame of 64 KiB, the largest
that a tunnel allows. Another client then commits and reads records of 1 MB. With --control the
tunnels stay idle after the handshake. With --secret the node requires a credential, and the tunnels
send no HELLO and so no credential.
"""

import asyncio
import os
import socket
import struct
import sys
import tempfile

sys.path.insert(0, "testing/faults/rigs")
from loopback import FIRST_PORT, HTTP_PORT_OFFSET, IS_CONTROL, Cluster, get_option, run_scenario
from rigs.common import log_step

import tandemlog

MEMORY = get_option("--memory", "1g")
TUNNEL_COUNT = get_option("--tunnels", 2800)
SECRET = os.urandom(24).hex() if "--secret" in sys.argv else ""
FRAME_BYTES = 64 << 10
ZERO_MASK = bytes(4)
UPGRADE_REQUEST = (
    b"GET /v1/tunnel HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
)


def open_tunnels():
    tunnels = []
    for _ in range(TUNNEL_COUNT):
        tunnel = socket.create_connection(("127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET), 10)
        tunnel.sendall(UPGRADE_REQUEST)
        if b" 101 " not in tunnel.recv(1000):
            break
        hello = b"\x01TNDM\x02\x02\x00\x00" + bytes(8) + b"\x00\x10" + os.urandom(16)
        frame = struct.pack(">I", len(hello)) + hello
        if not SECRET:
            tunnel.sendall(bytes([0x82, 0x80 | len(frame)]) + ZERO_MASK + frame)
        tunnels.append(tunnel)
    partial_frame = (
        b"\x82\xff" + struct.pack(">Q", FRAME_BYTES) + ZERO_MASK + bytes(FRAME_BYTES - 1)
    )
    for tunnel in [] if IS_CONTROL else tunnels:
        try:  # noqa: SIM105
            tunnel.sendall(partial_frame)
        except OSError:
            pass  # The node may close a tunnel to protect its memory.
    return tunnels


async def use_node(client):
    commits = [
        client.commit(tandemlog.Transaction().append(f"file-{index}", os.urandom(1_000_000)))
        for index in range(16)
    ]
    await asyncio.gather(*commits)
    names = [f"file-{index}" for index in range(16)]
    return len([record async for record in client.read(names, tandemlog.Position.last(1))])


async def scenario():
    cluster = Cluster(1, java_options=f"-XX:MaxRAM={MEMORY}")
    if SECRET:
        descriptor, os.environ["TANDEM_SECRET_FILE"] = tempfile.mkstemp(dir=cluster.root)
        os.write(descriptor, SECRET.encode())
        cluster.get_status = lambda node: {"healthy": cluster.send_http(node, "GET", "/ready")}
    cluster.form_cluster()
    client = tandemlog.Client(
        cluster.get_addresses(), credential=SECRET, commit_timeout=10, request_timeout=10
    )
    await client.wait_connected()
    tunnels = await asyncio.to_thread(open_tunnels)
    log_step(f"{len(tunnels)} tunnels are open")
    await asyncio.sleep(1)
    for _ in range(3):
        if cluster.get_exit_codes() == [None]:
            rounds = [asyncio.wait_for(use_node(client), 15)]
            log_step(await asyncio.gather(*rounds, return_exceptions=True))
    await asyncio.sleep(3)
    print(*cluster.find_log_lines("OutOf", "ERROR")[-4:], sep="\n")
    exit_code = cluster.get_exit_codes()[0]
    return exit_code is not None, f"the node's exit code is {exit_code} with {len(tunnels)} tunnels"


run_scenario(scenario)
