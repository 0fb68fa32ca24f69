#!/usr/bin/env python3
"""A node whose standard error is not read blocks one event loop, but stays the leader of that
loop's partitions.

Node 0 logs to a pipe, as under a container runtime or journald, and the pipe's reader has stalled.
Each other node is then restarted once, so that node 0 logs a line. The control drains the pipe.
"""

import asyncio
import contextlib
import os
import signal
import threading
import time

from rig import IS_CONTROL, Cluster, run_test, wait_until

from tandemlog import CommitResult, Transaction, connect

STREAM_COUNT = 200
COMMIT_TIMEOUT_S = 20


async def count_commits(address):
    """Appends to each stream through its own client, so that no commit can delay another."""

    async def commit_record(index):
        async with connect(address, pin_gateway=True, commit_timeout=COMMIT_TIMEOUT_S) as client:
            return await client.commit(Transaction().append(f"agent-{index}", "x"))

    results = await asyncio.gather(*map(commit_record, range(STREAM_COUNT)), return_exceptions=True)
    return sum(isinstance(result, CommitResult) for result in results)


def drain_pipe(descriptor, is_stalled):
    while not is_stalled.wait(0.01):
        with contextlib.suppress(BlockingIOError):
            os.read(descriptor, 1 << 20)


def fill_pipe(descriptor):
    """Stands for the 64 KiB of earlier log lines that nobody has read."""
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def test_blocked_log_output():
    cluster = Cluster(3, ["--loops", "3"])  # The default on 4 processors.
    pipe_path = cluster.directory / "log-pipe"
    os.mkfifo(pipe_path)
    descriptor, is_stalled = os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), threading.Event()
    reader = threading.Thread(target=drain_pipe, args=(descriptor, is_stalled), daemon=True)
    reader.start()
    cluster.start_nodes(0, prefix=["sh", "-c", 'exec "$@" 2>"$0"', str(pipe_path)])
    cluster.form_cluster()
    assert asyncio.run(count_commits(cluster.get_address(1))) == STREAM_COUNT
    if not IS_CONTROL:
        is_stalled.set()
        reader.join()
        fill_pipe(descriptor)
    for node in (2, 1):
        cluster.stop_nodes(node)
        cluster.start_nodes(node)
        assert wait_until(
            lambda node=node: cluster.send_request(node, "GET", "/ready")[0] == 200, 60
        )
        time.sleep(5)
        committed_count = asyncio.run(count_commits(cluster.get_address(node)))
        status = cluster.get_status(node)
        description = (
            f"after the restart of node {node}, {committed_count} of {STREAM_COUNT} commits "
            f"succeeded within "
            f"{COMMIT_TIMEOUT_S} s; state is {status.get('state')}: {status.get('summary')}"
        )
        print(description)
        if committed_count < STREAM_COUNT:
            cluster.signal_nodes(0, signal_number=signal.SIGTERM)
            has_exited = wait_until(lambda: not cluster.is_running(0), 30)
            cluster.kill_nodes(0)
            return True, (
                f"{description} Node 0 exited within 30 s of SIGTERM: {has_exited}. After SIGKILL, "
                f"{asyncio.run(count_commits(cluster.get_address(node)))} commits succeeded."
            )
    return False, description


run_test(test_blocked_log_output)
