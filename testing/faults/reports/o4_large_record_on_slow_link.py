#!/usr/bin/env python3
"""O4: a record of 4 MiB over a client link of 3 Mbit/s, which needs about 12 s. The control has 100
Mbit/s.
"""

import asyncio
import concurrent.futures
import json
import socket
import threading
import time

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import TandemError, Transaction, connect

BYTES_PER_S = 12_500_000 if IS_CONTROL else 375_000
RECORD_TEXT = "x" * (4 << 20)
TIMEOUT_S = 45


def create_socket():
    """Returns a socket with the segment size and window of an ordinary network, not of loopback."""
    result = socket.socket()
    result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
    result.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    return result


def copy_throttled(source, target):
    try:
        while chunk := source.recv(8192):
            target.sendall(chunk)
            time.sleep(len(chunk) / BYTES_PER_S)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
    source.close()


def run_proxy(listener, server_port):
    """Gives each connection the whole rate, in both directions."""
    while True:
        client, server = listener.accept()[0], create_socket()
        server.connect_ex(("127.0.0.1", server_port))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_throttled, args=pair, daemon=True).start()


def format_line(stream, text):
    return json.dumps({"appends": [{"stream": stream, "data": text}]}) + "\n"


async def commit_with_python(address):
    async with connect(address, commit_timeout=TIMEOUT_S) as client:
        results = await asyncio.gather(
            client.commit(Transaction().append("python-large", RECORD_TEXT)),
            client.commit(Transaction().append("python-small", "x")),
            return_exceptions=True,
        )
        return [result.code.name if isinstance(result, TandemError) else "ok" for result in results]


async def read_with_python(address):
    async with connect(address, request_timeout=TIMEOUT_S) as client:
        try:
            return ["ok" async for _ in client.read(["large"], 0)]
        except TandemError as error:
            return [error.code.name]


def test_slow_link():
    cluster = Cluster(1)
    proxy_address, listener = f"127.0.0.1:{cluster.port + 1}", create_socket()
    listener.bind(("127.0.0.1", cluster.port + 1))
    listener.listen()
    threading.Thread(target=run_proxy, args=(listener, cluster.port), daemon=True).start()
    cluster.options = ["--advertise", proxy_address]
    cluster.form_cluster()
    assert (
        cluster.send_request(0, "POST", "/v1/commit", format_line("large", RECORD_TEXT))[0] == 200
    )
    options = ("--servers", proxy_address, "--timeout", str(TIMEOUT_S))

    def commit_with_command():
        result = cluster.run_command(
            "commit",
            *options,
            stdin=format_line("cli-large", RECORD_TEXT) + format_line("cli-small", "x"),
        )
        lines = sorted(map(json.loads, result.stdout.splitlines()), key=lambda line: line["line"])
        return [line.get("error", "ok") for line in lines]

    def read_with_command():
        result = cluster.run_command("read", "large", *options)
        return ["ok" if result.returncode == 0 else result.stderr.splitlines()[-1][:60]]

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        futures = {
            "command line, large and small commit": pool.submit(commit_with_command),
            "command line, read": pool.submit(read_with_command),
            "Python, large and small commit": pool.submit(
                asyncio.run, commit_with_python(proxy_address)
            ),
            "Python, read": pool.submit(asyncio.run, read_with_python(proxy_address)),
        }
    outcomes = {name: future.result() for name, future in futures.items()}
    return any(set(outcome) != {"ok"} for outcome in outcomes.values()), str(outcomes)


run_test(test_slow_link)
