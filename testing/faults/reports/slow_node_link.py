#!/usr/bin/env python3
"""A node whose link falls to 10 Mbit/s keeps or regains its leaderships, and stalls commits at the
other nodes.

Clients at the two other nodes offer 20 exchanges of 2 KB a second, and a third client commits one
transaction of 16 MiB. With --steady there is no large transaction, and 550 exchanges a second. The
control has 1 Gbit/s. Needs root, nft, tc and setpriv. It runs in a network namespace of its own.
"""

import asyncio
import contextlib
import os
import random
import subprocess
import sys
import time

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import TandemError, Transaction, connect

IS_STEADY = "--steady" in sys.argv
EXCHANGES_PER_S = 550 if IS_STEADY else 20
LINK_RATE = "1gbit" if IS_CONTROL else "10mbit"
LOAD_SECONDS = 40
COMMIT_TIMEOUT_S = 30
MAX_WAIT_S = 5
SLOW_GROUP_ID = 4321  # Identifies the sockets of the slow node.


def run_shell(*commands):
    for command in commands:
        subprocess.run(command, shell=True, check=True)


def limit_link_rate():
    """Puts the packets from and to the slow node into one class each. Other packets are not
    limited.
    """
    run_shell(
        "nft add table inet test",
        "nft 'add chain inet test output { type filter hook output priority 0; }'",
        f"nft add rule inet test output meta skgid {SLOW_GROUP_ID} ct mark set 1 meta "
        f"priority set 1:1",
        f"nft add rule inet test output ct mark 1 meta skgid != {SLOW_GROUP_ID} meta "
        f"priority set 1:2",
        "tc qdisc add dev lo root handle 1: htb direct_qlen 100000",
    )
    for class_id in ("1:1", "1:2"):
        run_shell(
            f"tc class add dev lo parent 1: classid {class_id} htb rate {LINK_RATE} quantum 60000",
            f"tc qdisc add dev lo parent {class_id} bfifo limit {'10m' if IS_CONTROL else '100k'}",
        )


async def measure_waits(cluster, large_stream):
    """Returns the time that each small commit took, and the slow node's leader count every 5 s."""

    async def commit_timed(client, transaction):
        start_time = time.monotonic()
        with contextlib.suppress(TandemError):
            client.discard_failed(transaction.sender)
            await client.commit(transaction, timeout=COMMIT_TIMEOUT_S)
        return time.monotonic() - start_time

    async def sample_leader_counts():
        while True:
            await asyncio.sleep(5)
            nodes = (await asyncio.to_thread(cluster.get_status, 1)).get("nodes", [])
            leader_counts.extend(
                node["leader_count"] for node in nodes if node["address"] == cluster.get_address(0)
            )

    async with contextlib.AsyncExitStack() as stack:
        *clients, large_client = [
            await stack.enter_async_context(connect(cluster.get_address(node), pin_gateway=True))
            for node in (1, 2, 1)
        ]
        leader_counts, commits, start_time = [], [], time.monotonic()
        background_tasks = [asyncio.create_task(sample_leader_counts())]
        if not IS_STEADY:
            large_transaction = Transaction()
            for _ in range(4):
                large_transaction.append(large_stream, os.urandom(4 << 20))
            background_tasks.append(
                asyncio.create_task(commit_timed(large_client, large_transaction))
            )
        while len(commits) < LOAD_SECONDS * EXCHANGES_PER_S:
            if len(commits) > (time.monotonic() - start_time) * EXCHANGES_PER_S:
                await asyncio.sleep(0.02)
                continue
            sender, receiver = (f"agent-{index}" for index in random.sample(range(300_000), 2))
            exchange = Transaction().append(sender, "receipt").append(receiver, bytes(2048))
            commits.append(asyncio.create_task(commit_timed(random.choice(clients), exchange)))
        waits = await asyncio.gather(*commits)
        for task in background_tasks:
            task.cancel()
        return waits, leader_counts


def test_commits_with_slow_link():
    assert "UP" not in subprocess.getoutput("ip -o link"), "the network namespace is not new"
    run_shell("ip link set lo mtu 1500 up")
    cluster = Cluster(3, ["--loops", "3"])
    cluster.start_nodes(0, prefix=["setpriv", "--regid", str(SLOW_GROUP_ID), "--clear-groups"])
    cluster.form_cluster()
    slow_node_id = next(
        node["id"]
        for node in cluster.get_status()["nodes"]
        if node["address"] == cluster.get_address(0)
    )
    large_stream = next(
        f"large-{index}"
        for index in range(100)
        if cluster.send_request(1, "GET", f"/v1/explain?stream=large-{index}")[1][0]["leader"]
        == slow_node_id
    )
    limit_link_rate()
    waits, leader_counts = asyncio.run(measure_waits(cluster, large_stream))
    slow_count = sum(wait >= MAX_WAIT_S for wait in waits)
    return slow_count, (
        f"{slow_count} of {len(waits)} small commits waited {MAX_WAIT_S} s or more, the "
        f"longest {max(waits):.1f} s "
        f"(timeout {COMMIT_TIMEOUT_S} s); the slow node's leader counts: {leader_counts}"
    )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_test(test_commits_with_slow_link)
