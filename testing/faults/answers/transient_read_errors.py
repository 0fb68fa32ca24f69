"""Read errors that last for a few seconds destroy records whose stored bytes were intact.

  --case cleaner  Reads of the log fail while the cleaner frees another stream's trimmed records.
  --case start    Reads of the log fail while the nodes start. They are then restarted.
  --case store    Reads of the store's tables fail while the nodes run, after such a cleaning.

The errors occur on all nodes, as on shared storage; --failing-nodes and --nodes change that.
--control injects no error. Needs gcc.
"""

import asyncio
import os
import subprocess
from collections import Counter
from pathlib import Path

from rig import IS_CONTROL, Cluster, get_option, run_scenario

from tandemlog import Client, TandemError, Transaction

CASE, NODES = get_option("--case", "cleaner"), range(get_option("--nodes", 3))
STREAMS = [f"permanent-{index}" for index in range(100)]
MARKER = "acknowledged-before-the-errors"
OPTIONS = {
    "cleaner": ["--checkpoint-interval", "2s"],
    "start": [],
    "store": ["--checkpoint-interval", "1s"],
}


class FaultyCluster(Cluster):
    def start_nodes(self, *nodes):
        for node in nodes:
            is_failing = node < get_option("--failing-nodes", len(NODES))
            os.environ["FAILURE_TRIGGER"] = str(self.root / ("trigger" if is_failing else "unused"))
            super().start_nodes(node)


async def classify_read(client, stream):
    try:
        texts = [record.text async for record in client.read([stream])]
    except TandemError as error:
        return error.code.name
    return "intact" if texts == [MARKER] else f"succeeded with {texts}"


def has_marker(cluster, node):
    return subprocess.run(["grep", "-rqaF", MARKER, cluster.root / f"data-{node}"]).returncode == 0


async def run_test():
    cluster = FaultyCluster(len(NODES), OPTIONS[CASE])
    trigger_path, library_path = cluster.root / "trigger", cluster.root / "fail_reads.so"
    source_path = Path(__file__).with_name("fail_reads.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    os.environ["FAILURE_PATH"] = ".sst" if CASE == "store" else ".segment"
    os.environ.update(FAILURE_TRIGGER=str(trigger_path), LD_PRELOAD=str(library_path))
    cluster.form_cluster(3)
    client = Client(cluster.get_addresses(), request_timeout=8)
    for stream in STREAMS:
        await client.commit(Transaction().append(stream, MARKER))
    if CASE != "start":
        for _ in range(100):
            await client.commit(Transaction().append("temporary", bytes(1 << 20)))
    if CASE == "store":
        await client.trim("temporary", 100)
        await asyncio.sleep(5)
    await asyncio.sleep(5)
    if not IS_CONTROL:
        trigger_path.touch()
    if CASE == "cleaner":
        await client.trim("temporary", 100)
    elif CASE == "start":
        cluster.kill_nodes(*NODES)
        cluster.start_nodes(*NODES)
    for _ in range(2 * get_option("--error-seconds", 15)):
        client.discard_failed("other")
        commit = client.commit(Transaction().append("other", "x"), timeout=0.5)
        await asyncio.gather(commit, asyncio.sleep(0.5), return_exceptions=True)
    trigger_path.unlink(missing_ok=True)
    print("exit codes:", cluster.get_exit_codes())
    cluster.kill_nodes(*NODES)
    cluster.start_nodes(*NODES)
    await asyncio.to_thread(cluster.wait_healthy, 0, 20)
    reads = Counter(await asyncio.gather(*(classify_read(client, name) for name in STREAMS)))
    print("status:", cluster.get_status().get("summary"))
    print("disks with any record's bytes:", sum(has_marker(cluster, node) for node in NODES))
    return reads["intact"] < len(STREAMS), (
        f"reads of {len(STREAMS)} acknowledged records after the errors have ended: {dict(reads)}"
    )


run_scenario(run_test)
