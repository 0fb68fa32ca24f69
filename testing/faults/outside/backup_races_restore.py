"""A backup that starts together with a restore must have no transaction in part.

`backup create` runs against the new cluster through a proxy. After the request that pins the first
partition, the proxy delays the others and the command is paused, until the restore has finished.
That backup must fail, or have each exchange whole or not at all. With --control, the pause comes
before the first pin. With --append, a client also appends to every stream before the command goes
on.
"""

import json
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter

from outside_rig import (
    IS_CONTROL,
    RESOURCES,
    ROOT,
    TANDEM,
    Cluster,
    create_appends,
    log_step,
    run_scenario,
)

BACKUP_FRAME_TYPE = 55
# The first request describes the cluster.
FORWARDED_REQUEST_COUNT = 1 if IS_CONTROL else 2
PROXY_PORT = 13900
STREAMS = [f"agent-{index}" for index in range(40)]


class DelayingProxy:
    def __init__(self, target_port):
        self.is_holding, self.is_released = threading.Event(), threading.Event()
        self.target_port, self.command = target_port, None
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()
        RESOURCES.append(self)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                node = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            threading.Thread(target=self.forward_requests, args=(client, node), daemon=True).start()
            threading.Thread(
                target=self.forward_responses, args=(node, client), daemon=True
            ).start()

    def forward_requests(self, client, node):
        frames, request_count = client.makefile("rb"), 0
        while header := frames.read(4):
            frame = frames.read(int.from_bytes(header, "big"))
            request_count += frame[0] == BACKUP_FRAME_TYPE
            if request_count > FORWARDED_REQUEST_COUNT and not self.is_holding.is_set():
                self.command.send_signal(signal.SIGSTOP)
                self.is_holding.set()
                self.is_released.wait()
            node.sendall(header + frame)
        node.shutdown(socket.SHUT_WR)

    def forward_responses(self, node, client):
        while data := node.recv(65536):
            client.sendall(data)

    def close(self):
        if self.command:
            self.command.kill()


def check_backup():
    threading.excepthook = lambda _: None  # The proxy's connections end with resets.
    source = Cluster("source", 12000, size=1).form_cluster(4)
    source.commit_transactions(
        {
            "appends": [
                {"stream": STREAMS[(index + side) % len(STREAMS)], "data": str(index)}
                for side in (0, 1)
            ]
        }
        for index in range(200)
    )
    source.check_command("backup", "create", ROOT / "first-target")
    source.stop_nodes(0)
    proxy = DelayingProxy(12100)
    restored = Cluster(
        "restored", 12100, size=1, options=["--advertise", f"127.0.0.1:{PROXY_PORT}"]
    )
    restored.join_addresses = f"127.0.0.1:{PROXY_PORT}"
    restored.form_cluster(4)
    proxy.command = subprocess.Popen(
        [
            TANDEM,
            "backup",
            "create",
            ROOT / "second-target",
            "--servers",
            f"127.0.0.1:{PROXY_PORT}",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert proxy.is_holding.wait(30), "the proxy has seen no pin request"
    time.sleep(0.5)
    log_step(restored.check_command("backup", "restore", ROOT / "first-target").strip())
    if "--append" in sys.argv:
        restored.commit_transactions(create_appends(STREAMS, "later"))
    proxy.is_released.set()
    proxy.command.send_signal(signal.SIGCONT)
    output = proxy.command.communicate(timeout=150)[0]
    log_step(f"create exited with {proxy.command.returncode}:", output.strip().splitlines()[-1])
    if (exit_code := restored.processes[0].poll()) is not None:
        return True, f"the node exited with code {exit_code}: {restored.read_log(0)[-600:]!r}"
    if proxy.command.returncode:
        return False, "the backup failed"
    log_step(
        "verify exited with",
        restored.run_command("backup", "verify", ROOT / "second-target").returncode,
    )
    restored.stop_nodes(0)
    final = Cluster("final", 12200, size=1).form_cluster(4)
    final.check_command("backup", "restore", ROOT / "second-target")
    lines = final.check_command("read", *STREAMS, "--json").splitlines()
    counts = Counter(data for line in lines if (data := json.loads(line)["data"]) != "later")
    partial_count = sum(count != 2 for count in counts.values())
    return (
        partial_count,
        f"the backup has {len(counts)} of 200 exchanges, {partial_count} of them in part",
    )


run_scenario(check_backup)
