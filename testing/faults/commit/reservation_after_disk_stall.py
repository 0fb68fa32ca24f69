"""After a stall of all disks, an unused reservation blocks a stream for as long as the stall took.

All syncs of three nodes hang for --stall-seconds during one commit, and resume. Five seconds later
one client has a conflict and ends without a retry. Another client then appends to that stream.
With --repeated-key two clients send one keyed exchange instead, and neither ends.
--control leaves the stall out.
"""

import asyncio
import os
import struct
import subprocess
import sys
import time

sys.path.insert(0, "testing/faults")
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option, run_scenario

from tandemlog import Client, Transaction

STALL_SECONDS = get_option("--stall-seconds", 30)
MAX_SECONDS = 5


def set_sync_delay(cluster, node, delay_millis):
    with open(cluster.root / f"faults-{node}", "r+b") as file:
        file.write(struct.pack("q", delay_millis))


class FaultyDiskCluster(Cluster):
    def start_nodes(self, *nodes):
        library = self.root / "disk_faults.so"
        source = "testing/faults/history/rig/disk_faults.c"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        for node in nodes:
            (self.root / f"faults-{node}").write_bytes(bytes(24))
            os.environ.update(LD_PRELOAD=str(library), FAULT_FILE=str(self.root / f"faults-{node}"))
            super().start_nodes(node)
            del os.environ["LD_PRELOAD"]


def set_all_delays(cluster, delay_millis):
    for node in range(cluster.size):
        set_sync_delay(cluster, node, delay_millis)


async def abandon_after_conflict(cluster, owner, other, stream, peer):
    """A short sync delay keeps the owner's exchange open until the other client's has arrived."""
    set_all_delays(cluster, 60)
    exchange = asyncio.ensure_future(
        owner.commit(Transaction().append(stream, "a").append(peer, "a"))
    )
    await asyncio.sleep(0.02)
    claim = asyncio.ensure_future(
        other.commit(Transaction().append(stream, "b", expected_offset=2))
    )
    await asyncio.sleep(0.03)
    await other.abort()
    await asyncio.gather(exchange, claim, return_exceptions=True)
    set_all_delays(cluster, 0)


async def repeat_key(owner, other, stream, peer):
    def create_exchange():
        exchange = Transaction(idempotency_key="step").append(stream, "a", expected_offset=1)
        return exchange.append(peer, "a")

    await asyncio.gather(owner.commit(create_exchange()), other.commit(create_exchange()))


async def run_case():
    cluster = FaultyDiskCluster(3, ["--no-warm-up"]).form_cluster(12)
    owner, *others = (Client(cluster.get_addresses()) for _ in range(7))
    streams, peers = (
        [cluster.find_names("s", partition)[0] for partition in partitions]
        for partitions in (range(6), range(6, 12))
    )
    for index in range(200):
        exchange = Transaction().append(f"warm/{index}", "x").append(f"peer/{index}", "x")
        await [owner, *others][index % 7].commit(exchange)
    set_all_delays(cluster, 0 if IS_CONTROL else 600_000)
    commits = asyncio.gather(*(owner.commit(Transaction().append(name, "x")) for name in streams))
    await asyncio.sleep(0 if IS_CONTROL else STALL_SECONDS)
    set_all_delays(cluster, 0)
    await commits
    await asyncio.sleep(5)
    assert await asyncio.to_thread(cluster.wait_healthy), "the cluster is not healthy"

    async def measure_append(name):
        start_time = time.monotonic()
        await owner.commit(Transaction().append(name, "next"), timeout=120)
        return time.monotonic() - start_time

    appends = []
    for other, stream, peer in zip(others, streams, peers, strict=True):
        if "--repeated-key" in sys.argv:
            await repeat_key(owner, other, stream, peer)
        else:
            await abandon_after_conflict(cluster, owner, other, stream, peer)
        appends.append(asyncio.create_task(measure_append(stream)))
    log_step(f"an append to another stream takes {await measure_append('unrelated'):.2f} s")
    latencies = await asyncio.gather(*appends)
    log_step("seconds per stream:", [round(seconds, 1) for seconds in latencies])
    return max(latencies) > MAX_SECONDS, f"a plain append waited {max(latencies):.1f} s"


enter_network_namespace()
run_scenario(run_case)
