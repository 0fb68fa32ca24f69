"""Clients that were connected through a restart of the cluster must survive the loss of a minority.

The cluster has 5 nodes and 5 replicas. Follows are opened with the address of node 1. All nodes are
stopped, and nodes 1 and 2 start 8 s before the others. Once the cluster has been healthy for 30 s
and every follow has a new record, nodes 1 and 2 are killed.
--control leaves out the restart.
"""

import asyncio
import signal
import subprocess
import threading
import time

import rig

import tandemlog

PYTHON_COUNT = 6
JAVA_COUNT = 3
TIMEOUT_SECONDS = 30


async def follow_in_python(address, texts):
    async with tandemlog.connect(address) as client:
        async for record in client.follow("inbox"):
            texts.append(record.text)


def start_follows(address):
    """Returns one list per follow, to which its records are added."""
    outputs = [[] for _ in range(PYTHON_COUNT + JAVA_COUNT)]
    for output in outputs[:PYTHON_COUNT]:
        coroutine = follow_in_python(address, output)
        threading.Thread(target=asyncio.run, args=[coroutine], daemon=True).start()
    for output in outputs[PYTHON_COUNT:]:
        command = ["bin/tandem", "follow", "inbox", "--from", "0", "--servers", address]
        follow = rig.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        threading.Thread(target=output.extend, args=[follow.stdout], daemon=True).start()
    return outputs


def run_follows():
    cluster = rig.Cluster(5).initialize("--partitions", "6", "--replicas", "5")
    outputs = start_follows(cluster.get_address(0))

    def deliver_record(record_count):
        assert cluster.run_command("append", "inbox", "record", nodes=[2]).returncode == 0
        return rig.wait_until(lambda: min(map(len, outputs)) == record_count, TIMEOUT_SECONDS)

    assert deliver_record(1), "a follow lacks the first record"
    if not rig.IS_CONTROL:
        for node in range(5):
            cluster.stop_node(node, signal.SIGTERM)
        for node in range(5):
            time.sleep(8 if node == 2 else 0)
            cluster.start_node(node)
        assert cluster.wait_until_healthy()
    time.sleep(30)
    assert deliver_record(2), "a follow lacks the second record"
    cluster.processes[0].kill()
    cluster.processes[1].kill()
    has_moved = deliver_record(3)
    is_silent = [len(output) < 3 for output in outputs]
    return not has_moved, (
        f"after the kill of two nodes, {sum(is_silent[:PYTHON_COUNT])} of {PYTHON_COUNT} Python and"
        f" {sum(is_silent[PYTHON_COUNT:])} of {JAVA_COUNT} Java follows were silent for"
        f" {TIMEOUT_SECONDS} s"
    )


rig.run_scenario(run_follows)
