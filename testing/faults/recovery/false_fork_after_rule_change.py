"""A replica that was only down must not report a fork.

A stream without records has a cursor. Node 2 is stopped, the stream expires by --max-idle, and the
rule is removed. The partition splits (or with --snapshot the log is freed), and node 2 returns.
--control keeps the rule.
"""

import asyncio
import os
import signal
import sys

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, run_scenario

import tandemlog  # isort: skip
from rigs.common import log_step, wait_until  # isort: skip


def require_command(cluster, *arguments):
    result = cluster.run_command(*arguments, nodes=[0, 1])
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
    return result.stdout


async def check_no_fork_is_reported():
    options = [
        "--no-warm-up",
        "--checkpoint-interval",
        "1s",
        "--segment-size",
        "1MiB",
        "--rebuild-delay",
        "5s",
    ]
    if "--snapshot" in sys.argv:
        options += ["--erase-deadline", "10s"]
    cluster = Cluster(3, options).form_cluster(1)
    client = tandemlog.Client(cluster.get_addresses([0, 1]))
    await client.commit(tandemlog.Transaction().set_cursor("session/1", "fence", 7))
    await client.commit(tandemlog.Transaction().append("other", "record"))
    await asyncio.sleep(3)
    cluster.kill_nodes(2, signal_number=signal.SIGTERM)
    require_command(cluster, "retention", "set", "--prefix", "session/", "--max-idle", "2s")
    for _ in range(120):
        if not (await client.stat("session/1")).cursors:
            break
        await asyncio.sleep(1)
    else:
        raise AssertionError("the stream has not expired")
    log_step("the stream has expired")
    if not IS_CONTROL:
        require_command(cluster, "retention", "set", "--prefix", "session/", "--off")
    if "--snapshot" in sys.argv:
        for _ in range(20):
            await client.commit(tandemlog.Transaction().append("garbage", os.urandom(500_000)))
        await client.delete("garbage")
        await asyncio.sleep(25)
    else:
        require_command(cluster, "partition", "split", "0")
    cluster.start_nodes(2)
    assert cluster.wait_healthy(0, 120), "the cluster is not healthy"
    lines = wait_until(lambda: cluster.find_log_lines("history that differs"), 10)
    print(*lines, require_command(cluster, "status"), sep="\n")
    return bool(lines), f"{len(lines)} reports of a fork, although no node was reverted"


run_scenario(check_no_fork_is_reported)
