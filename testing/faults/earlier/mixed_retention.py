#!/usr/bin/env python3
"""Permanent records at the start of the log keep the cleaner from freeing expired ones. Run from
the project's root.
"""

import time

import rig
from rig import Cluster, wait_for

STREAMS = [f"agent-{index}" for index in range(60)]


def start_local_cluster(*server_options: str) -> Cluster:
    cluster = Cluster()
    directory = str(cluster.root / "local")
    close_cluster = cluster.close
    cluster.close = lambda: (cluster.cli("cluster", "stop", "--dir", directory), close_cluster())
    result = cluster.cli(
        "cluster",
        "start",
        "--nodes",
        "3",
        "--partitions",
        "48",
        "--dir",
        directory,
        "--base-port",
        str(cluster.base),
        "--",
        *server_options,
    )
    assert result.returncode == 0, result.stderr[-150:]
    return cluster


def check_mixed_retention() -> tuple[bool, str]:
    """Permanent records fill 60% of the usable quota first; expiring ones must go on."""
    cluster = start_local_cluster(
        "--max-log-size",
        "4GiB",
        "--disk-reserve",
        "256MiB",
        "--log-buffer",
        "64MiB",
        "--checkpoint-interval",
        "5s",
    )
    assert wait_for(
        lambda: (
            cluster.cli("retention", "set", "--prefix", "agent-", "--max-age", "5s").returncode == 0
        ),
        10,
    )
    for batch in range(230):
        cluster.exchange(0, f"archive{batch}", 50, ["archive-1", "archive-2"], padding=100_000)
    for batch in range(500):
        if (
            len(cluster.exchange(0, f"live{batch}", 50, STREAMS[:60], seconds=5, padding=100_000))
            < 100
        ):
            return True, f"writes were refused after {batch * 10} MB of expiring records"
        time.sleep(0.2)
    return False, "5 GB of expiring records were written beside 2.3 GB of permanent ones"


if __name__ == "__main__":
    rig.run(check_mixed_retention)
