"""Under mixed overload with kills, pauses and lost majorities, no node may exit or exceed its
memory, and every acknowledged record must be read.

Usage: mixed_overload.py [NODE_COUNT MEBIBYTES SECONDS]. The default is 3 300 120. It needs up to
6 GB of disk. --control commits only small transactions, a few at a time.
"""

import random
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import IS_CONTROL, Cluster, log_step, run_scenario

NODE_COUNT, MEBIBYTES, SECONDS = [int(text) for text in sys.argv if text.isdigit()] or (3, 300, 120)
LOAD = "pipe:12 small:8 wide:8 tiny:6 medium:8 large:6 pair:2 cursor:4 widecursor:2 transfer:4"
LOAD += " max:4 maxwide:2" if MEBIBYTES >= 300 else ""
MAX_DISK_MEBIBYTES = 4500


class Monitor:
    """Records exits and resident memory, and pauses large transactions above the disk limit."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.pause_file = cluster.root / "pause"
        self.exits: list[str] = []
        self.peak_mebibytes = 0

    def sample_nodes(self, seconds: float, killed_nodes: tuple[int, ...] = ()) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for node, process in list(self.cluster.processes.items()):
                if process.poll() is None:
                    status = Path(f"/proc/{process.pid}/status").read_text()
                    if match := re.search(r"RssAnon:\s+(\d+)", status):
                        self.peak_mebibytes = max(self.peak_mebibytes, int(match[1]) // 1024)
                elif node not in killed_nodes:
                    self.exits.append(f"node {node}: {self.cluster.get_error_lines(node)[-1:]}")
                    self.cluster.start_nodes(node)
            usage = subprocess.run(["du", "-sm", self.cluster.root], capture_output=True).stdout
            if int(usage.split()[0]) > MAX_DISK_MEBIBYTES:
                self.pause_file.touch()
            else:
                self.pause_file.unlink(missing_ok=True)
            time.sleep(0.5)


def inject_faults(cluster: Cluster, monitor: Monitor) -> None:
    deadline, step = time.monotonic() + SECONDS - 15, 0
    while time.monotonic() < deadline:
        monitor.sample_nodes(10)
        step += 1
        count = max(2, NODE_COUNT // 6) if step % 3 == 2 else 1
        nodes = tuple(random.sample(range(NODE_COUNT), count))
        if step % 3 == 0:
            log_step(f"pause {nodes}")
            cluster.signal_nodes(signal.SIGSTOP, *nodes)
            monitor.sample_nodes(4)
            cluster.signal_nodes(signal.SIGCONT, *nodes)
        else:
            log_step(f"kill {nodes}")
            cluster.kill_nodes(*nodes)
            monitor.sample_nodes(8 if count > 1 else 3, nodes)
            cluster.start_nodes(*nodes)


def check_overload() -> tuple[bool, str]:
    java_options = f"-XX:MaxRAM={MEBIBYTES}m -XX:ActiveProcessorCount=1"
    cluster = Cluster(NODE_COUNT, java_options=java_options).form_cluster()
    monitor = Monitor(cluster)
    load = cluster.start_java_client(
        "Mixed.java",
        SECONDS,
        "trim:1",
        *(["small:1"] if IS_CONTROL else LOAD.split()),
        environment={"PAUSE_FILE": str(monitor.pause_file)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert load.stdout.readline() == "started\n", "the load did not start"
    lines: list[str] = []

    def read_output() -> None:
        for line in load.stdout:
            lines.append(line.strip())
            log_step(lines[-1])

    reader = threading.Thread(target=read_output, daemon=True)
    reader.start()
    inject_faults(cluster, monitor)
    deadline = time.monotonic() + 330
    while reader.is_alive() and time.monotonic() < deadline:
        monitor.sample_nodes(0.5)
        if "restart" in lines and not load.stdin.closed:
            cluster.kill_nodes(*range(NODE_COUNT))
            cluster.start_nodes(*range(NODE_COUNT))
            load.stdin.close()
    has_bug = monitor.exits or "wrong=0" not in lines[-1] or monitor.peak_mebibytes > MEBIBYTES
    return bool(has_bug), (
        f"exits: {monitor.exits}; peak of anonymous memory: {monitor.peak_mebibytes} MiB; "
        f"{lines[-1]}"
    )


run_scenario(check_overload)
