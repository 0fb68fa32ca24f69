"""No node may exit or exceed its memory under every request at its documented limits, beside
splits, rebuilds and disks that another program fills. The cluster must recover afterwards.

Three nodes have default settings, --megabytes of memory and disks of --disk-megabytes. --seed
selects the requests and the faults, and --kinds is a pattern for the kinds of request. The full
run has --seconds 1200. --control sends only small exchanges.
"""

import argparse
import collections
import contextlib
import os
import random
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

from rig import HTTP_PORT_OFFSET, Cluster, log_step, run_scenario, wait_until

NODES = range(3)
PARTITION_COUNT = 9
RECOVERY_TIMEOUT_SECONDS = 300

parser = argparse.ArgumentParser()
parser.add_argument("--megabytes", type=int, default=400)
parser.add_argument("--disk-megabytes", type=int, default=3000)
parser.add_argument("--seconds", type=int, default=240)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--kinds", default=".*")
parser.add_argument("--control", dest="kinds", action="store_const", const="exchanges")
OPTIONS = parser.parse_args()


class SmallDiskCluster(Cluster):
    """Each data directory is a file system of its own. A thread records exits and resident sizes,
    and restarts a node that has exited.
    """

    def __init__(self) -> None:
        extra_options = os.environ.get("TEST_JAVA_OPTIONS", "")
        super().__init__(java_options=f"-XX:MaxRAM={OPTIONS.megabytes}m {extra_options}")
        self.exits: list[str] = []
        self.peak_mebibytes = 0
        self.emptied_node_ids: set[int] = set()
        self.process_lock = threading.Lock()
        for node in NODES:
            self.get_disk(node).mkdir()
            options = f"size={OPTIONS.disk_megabytes}m,mode=700"
            command = ["mount", "-t", "tmpfs", "-o", options, "tmpfs", self.get_disk(node)]
            subprocess.run(command, check=True)

    def get_disk(self, node: int) -> Path:
        return self.root / f"data-{node}"

    def monitor_nodes(self) -> None:
        while True:
            with self.process_lock:
                for node, process in list(self.processes.items()):
                    self.sample_node(node, process)
            time.sleep(0.1)

    def sample_node(self, node: int, process: subprocess.Popen) -> None:
        if process.poll() is None:
            status = Path(f"/proc/{process.pid}/status").read_text()
            if match := re.search(r"RssAnon:\s+(\d+)", status):
                self.peak_mebibytes = max(self.peak_mebibytes, int(match[1]) >> 10)
        else:
            error_lines = self.get_error_lines(node)[-2:]
            self.exits.append(f"node {node}, code {process.returncode}: {error_lines}")
            log_step("exit of", self.exits[-1])
            time.sleep(2)
            self.start_nodes(node)

    def close(self) -> None:
        self.process_lock.acquire()
        self.kill_nodes(*self.processes)
        for node in NODES:
            subprocess.run(["umount", self.get_disk(node)])
        super().close()


def split_partition(cluster: SmallDiskCluster, generator: random.Random) -> bool:
    fraction = generator.random()
    ids = [partition["id"] for partition in cluster.get_status().get("partitions", [])]
    if not ids:
        return False
    partition_id = str(ids[int(fraction * len(ids))])
    # The split goes on after the command's timeout.
    return (
        cluster.run_command("partition", "split", partition_id, "--timeout", "20s").returncode == 0
    )


def rebuild_node(cluster: SmallDiskCluster, generator: random.Random) -> bool:
    """Empties a node's disk, unless an earlier rebuild has not finished."""
    node = generator.choice(NODES)

    status = cluster.get_status()
    if not status.get("partitions") or not all(
        partition["available"]
        and len(set(partition["replicas"]) - cluster.emptied_node_ids) == len(NODES)
        for partition in status["partitions"]
    ):
        return False
    address = cluster.get_addresses([node])
    cluster.emptied_node_ids |= {
        each["id"] for each in status["nodes"] if each["address"] == address
    }
    with cluster.process_lock:
        cluster.kill_nodes(node)
        for path in cluster.get_disk(node).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_nodes(node)
    return True


def fill_disk(cluster: SmallDiskCluster, generator: random.Random) -> bool:
    """Takes every free byte of one disk for 15 s, including those that its node frees."""
    path = cluster.get_disk(generator.choice(NODES)) / "other-program"
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
            while file.write(bytes(1 << 20)):
                pass
        time.sleep(0.1)
    path.unlink(missing_ok=True)
    return True


def inject_faults(cluster: SmallDiskCluster) -> collections.Counter[str]:
    """Returns how often each fault took effect."""
    generator = random.Random(OPTIONS.seed)
    deadline = time.monotonic() + OPTIONS.seconds
    counts: collections.Counter[str] = collections.Counter()
    while True:
        for fault in generator.sample([split_partition, rebuild_node, fill_disk], 3):
            time.sleep(generator.uniform(10, 25))
            if time.monotonic() > deadline:
                return counts
            has_effect = fault(cluster, generator)
            counts[fault.__name__] += has_effect
            used_mebibytes = [shutil.disk_usage(cluster.get_disk(n)).used >> 20 for n in NODES]
            log_step(
                f"{fault.__name__}: {has_effect}; peak {cluster.peak_mebibytes} MiB; disks "
                f"{used_mebibytes} MiB; {cluster.get_status().get('summary')}"
            )


def check_requests_at_limits() -> tuple[bool, str]:
    cluster = SmallDiskCluster()
    cluster.form_cluster("--partitions", str(PARTITION_COUNT))
    rule = ["--prefix", "data/", "--max-bytes", f"{OPTIONS.disk_megabytes // 10}MiB"]
    assert cluster.run_command("retention", "set", *rule).returncode == 0
    threading.Thread(target=cluster.monitor_nodes, daemon=True).start()
    arguments = (OPTIONS.seed, OPTIONS.seconds, HTTP_PORT_OFFSET, OPTIONS.kinds)
    load = cluster.start_java_client("RequestsAtLimits.java", *arguments, heap="6g")
    fault_counts = inject_faults(cluster)
    assert load.wait(120) == 0, "the load failed"
    end_time = time.monotonic()
    has_recovered = wait_until(
        lambda: cluster.get_status().get("healthy") and cluster.count_probe_commits() == 100,
        RECOVERY_TIMEOUT_SECONDS,
    )
    status = cluster.get_status()
    has_bug = cluster.exits or cluster.peak_mebibytes > OPTIONS.megabytes or not has_recovered
    return bool(has_bug), (
        f"{len(cluster.exits)} exits; peak of anonymous memory {cluster.peak_mebibytes} MiB; "
        f"{dict(fault_counts)}; {len(status.get('partitions', []))} partitions; "
        f"{time.monotonic() - end_time:.0f} s after the load: {status.get('summary')}"
    )


run_scenario(check_requests_at_limits)
