"""A read that is cut short must not look complete (docs/guide/guarantees.md, Trims and deletes;
docs/guide/http.md, Errors).

curl reads two streams through nginx with its default proxy settings, and the node gets SIGKILL
meanwhile. --control leaves the node running. --strict replaces nginx by a relay that forwards whole
lines, and turns a reset into a normal close.
"""

import contextlib
import json
import signal
import socket
import subprocess
import sys
import threading

from rig import BASE_PORT, IS_CONTROL, Cluster, run_scenario, wait_until

TRANSACTION_COUNT = 40_000
PROXY_PORT = BASE_PORT + 10


def start_nginx(cluster):
    directory = cluster.root / "nginx"
    directory.mkdir()
    temporary_paths = "".join(
        f"{kind}_temp_path {directory}/{kind};"
        for kind in ("proxy", "client_body", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}} http "
        f"{{ access_log off; {temporary_paths}"
        f"server "
        f"{{ listen 127.0.0.1:{PROXY_PORT}; location / {{ proxy_pass http://127.0.0.1:{cluster.get_http_port(0)}; }} }} "  # noqa: E501
        f"}}"
    )
    cluster.other_processes.append(
        subprocess.Popen(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
    )
    assert wait_until(
        lambda: (
            subprocess.run(
                ["curl", "-sf", f"http://127.0.0.1:{PROXY_PORT}/ready"], capture_output=True
            ).returncode
            == 0
        ),
        10,
    )


def run_line_relay(cluster, listener):
    while True:
        caller = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", cluster.get_http_port(0)))
        with caller, node, node.makefile("rb") as lines, contextlib.suppress(ConnectionError):
            node.sendall(caller.recv(65536).replace(b"HTTP/1.1", b"HTTP/1.0"))
            for line in lines:
                if line.endswith(b"\n"):
                    caller.sendall(line)


def run():
    cluster = Cluster().form_cluster()
    line = (
        json.dumps(
            {
                "appends": [
                    {"stream": "receiver", "data": "x" * 2048},
                    {"stream": "sender", "data": "receipt"},
                ]
            }
        )
        + "\n"
    )
    assert cluster.run_cli("commit", stdin=line * TRANSACTION_COUNT).returncode == 0
    if "--strict" in sys.argv:
        listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=run_line_relay, args=(cluster, listener), daemon=True).start()
    else:
        start_nginx(cluster)
    silent_count, round_count = 0, 3
    for index in range(round_count):
        output_file = cluster.root / f"read-{index}"
        curl = subprocess.Popen(
            [
                "curl",
                "-sSf",
                "-o",
                output_file,
                "-w",
                "%{http_code}",
                f"http://127.0.0.1:{PROXY_PORT}/v1/read?stream=receiver&stream=sender",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        assert wait_until(
            lambda output_file=output_file: output_file.exists() and output_file.stat().st_size > 0,
            20,
        )
        if not IS_CONTROL:
            cluster.send_signal(0, signal.SIGKILL)
        status = curl.communicate(timeout=60)[0]
        body = output_file.read_bytes()
        output_file.unlink()
        counts = [body.count(b'{"stream":"%s"' % stream) for stream in (b"receiver", b"sender")]
        has_error_line, has_whole_lines = b'"error"' in body[-500:], body.endswith(b"\n")
        print(
            f"round {index}: curl exit code {curl.returncode}, status {status}, records "
            f"{counts} of {TRANSACTION_COUNT} each,"
            f" error line: {has_error_line}, ends with a whole line: {has_whole_lines}"
        )
        silent_count += (
            curl.returncode == 0
            and sum(counts) < 2 * TRANSACTION_COUNT
            and has_whole_lines
            and not has_error_line
        )
        if not IS_CONTROL:
            cluster.start_nodes(0)
            assert cluster.wait_until_healthy()
    return (
        silent_count,
        f"{silent_count} of {round_count} reads returned a part of the snapshot as a "
        f"complete response without an error",
    )


run_scenario(run)
