#!/usr/bin/env python3
"""One of three nodes has a slow uplink. It must give up its leaderships, even after a congestion.

The nodes carry 500 exchanges of 2 KB a second. One uplink is then limited to --link-rate (2mbit)
with a queue of --queue-bytes (1m), for --seconds (30). No commit may take --max-millis (10000).
--control drops all packets of that uplink instead, and --ingress limits the opposite direction.
With --replay, a client keeps reading 60 MB of old records that the slow node leads.
"""

import asyncio
import glob
import json
import os
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import netrig

sys.path += ["testing/faults", "clients/python/src"]
from rigs.common import log_step, run_and_exit, wait_until
from rigs.loopback import IS_CONTROL, get_option

from tandemlog import Transaction, connect

MAX_COMMIT_MILLIS = get_option("--max-millis", 10_000)
NODE_COUNT = get_option("--nodes", 3)
IS_REPLAYED = "--replay" in sys.argv
HISTORY_STREAM = "history-0"
HISTORY_RECORD_COUNT = 30_000
resources = []


class Load:
    def __init__(self, cluster):
        java = subprocess.check_output(
            ["bash", "-c", 'source bin/find-jdk.sh; echo "$JAVA_HOME/bin/java"'], text=True
        ).strip()
        library = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
        source = Path(__file__).with_name("LatencyLoad.java")
        self.lines = []
        self.process = subprocess.Popen(
            [
                java,
                "-Xmx1g",
                "-cp",
                f"{library}/*",
                source,
                cluster.get_addresses(),
                str(get_option("--rate", 500)),
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        resources.append(self)
        threading.Thread(target=lambda: self.lines.extend(self.process.stdout), daemon=True).start()

    def get_max_millis(self, first_index):
        return max(int(line.split()[3]) for line in self.lines[first_index:])

    def close(self):
        self.process.kill()
        self.process.wait()


def list_leaders(cluster):
    return [partition.get("leader") for partition in cluster.get_status(1).get("partitions", [])]


def set_sync_delay(fault_path, delay_millis):
    with fault_path.open("r+b") as file:
        file.write(struct.pack("q", delay_millis))


async def write_history(cluster: netrig.Cluster) -> None:
    async with connect(cluster.get_addresses()) as client:
        for _ in range(HISTORY_RECORD_COUNT // 600):
            transaction = Transaction()
            for _ in range(600):
                transaction.append(HISTORY_STREAM, os.urandom(2048))
            await client.commit(transaction, timeout=60)


async def follow_history(address: str) -> None:
    async with connect(address) as client:
        while True:
            with client.follow(HISTORY_STREAM) as follow:
                async for record in follow:
                    if record.offset == HISTORY_RECORD_COUNT - 1:
                        break


def start_replay(cluster: netrig.Cluster) -> int:
    """Returns the index of the node that leads the replayed stream."""
    leader_id = cluster.call(1, f"/v1/explain?stream={HISTORY_STREAM}")[1][0]["leader"]
    addresses = {node["id"]: node["address"] for node in cluster.get_status(1)["nodes"]}
    leader = cluster.get_addresses().split(",").index(addresses[leader_id])
    address = cluster.get_addresses([(leader + 1) % NODE_COUNT])
    threading.Thread(target=asyncio.run, args=(follow_history(address),), daemon=True).start()
    time.sleep(2)
    return leader


def run_case():
    cluster = netrig.Cluster(NODE_COUNT, java_options="-XX:MaxRAM=1500m")
    resources.append(cluster)
    library, fault_path = cluster.root / "disk_faults.so", cluster.root / "faults"
    subprocess.run(
        [
            "gcc",
            "-shared",
            "-fPIC",
            "-o",
            library,
            "testing/faults/history/rig/disk_faults.c",
            "-ldl",
        ],
        check=True,
    )
    fault_path.write_bytes(bytes(24))
    os.environ.update(LD_PRELOAD=str(library), FAULT_FILE=str(fault_path))
    for node in range(NODE_COUNT):
        cluster.start(node)
    del os.environ["LD_PRELOAD"]
    arguments = ["cluster", "init", "--json", "--expected-nodes", str(NODE_COUNT)]
    result = wait_until(
        lambda: (attempt := cluster.run_cli(*arguments)).returncode == 0 and attempt, 90
    )
    cluster.cluster_id = json.loads(result.stdout)["cluster_id"]
    assert cluster.wait_healthy(60), "the new cluster is not healthy"
    if IS_REPLAYED:
        asyncio.run(write_history(cluster))
    load = Load(cluster)
    assert wait_until(
        lambda: (
            len(load.lines) >= get_option("--settle-seconds", 15) and load.get_max_millis(-3) < 500
        ),
        90,
    ), "the machine is too busy"
    set_sync_delay(fault_path, 150)
    time.sleep(10)
    set_sync_delay(fault_path, 0)
    time.sleep(3)
    assert wait_until(lambda: len(set(list_leaders(cluster))) == NODE_COUNT, 30), (
        "a node leads nothing"
    )
    log_step(
        time.strftime("%H:%M:%S"),
        "before the fault: leaders",
        list_leaders(cluster),
        load.lines[-1].strip(),
    )
    slow_node = start_replay(cluster) if IS_REPLAYED else 0
    first_index = len(load.lines)
    owner, device = (None, "v0") if "--ingress" in sys.argv else (slow_node, "eth0")
    if IS_CONTROL:
        for target in [None, *range(1, NODE_COUNT)]:
            cluster.set_rules(target, [(0, "drop")])
    else:
        rate, limit = get_option("--link-rate", "2mbit"), get_option("--queue-bytes", "1m")
        shaper = f"root tbf rate {rate} burst 16k limit {limit}"
        cluster.run_shell(owner, f"tc qdisc add dev {device} {shaper}")
    deadline = time.monotonic() + get_option("--seconds", 30)
    while time.monotonic() < deadline:
        time.sleep(4)
        log_step("leaders", list_leaders(cluster), load.lines[-1].split(" errors")[0])
    if IS_CONTROL:
        for target in [None, *range(1, NODE_COUNT)]:
            cluster.set_rules(target, [])
    else:
        cluster.run_shell(owner, f"tc qdisc del dev {device} root")
    wait_until(lambda: int(load.lines[-1].split()[5]) < 200, 30)
    time.sleep(1.5)
    for node in range(NODE_COUNT):
        for line in (cluster.root / f"log-{node}").read_text().splitlines():
            if "ControlPlane" in line and "DEBUG" not in line:
                print(line[11:200])
    print("slowest commit of each second:", *(line.split()[3] for line in load.lines[first_index:]))
    max_millis = load.get_max_millis(first_index)
    errors = load.lines[-1].split(" errors ")[1].split(" gateways")[0]
    return (
        max_millis > MAX_COMMIT_MILLIS,
        f"the slowest commit took {max_millis} ms; errors {errors}",
    )


netrig.enter_namespace()
run_and_exit(run_case, resources)
