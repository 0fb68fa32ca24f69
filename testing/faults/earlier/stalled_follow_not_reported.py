#!/usr/bin/env python3
"""A follow whose consumer is stalled disappears from the lag metrics and from explain after about a
second.

Run from the project's root. Exits 1 while the fault shows, 0 once it is gone, and 2 if it cannot be
staged.
"""

import asyncio
import http.client
import subprocess
import sys

sys.path.insert(0, "clients/python/src")
import blackbox

import tandemlog

blackbox.BASE_PORT = PORT = 13380


def read_lag_metric():
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 5, timeout=10)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return max(
        float(line.split()[-1])
        for line in lines
        if line.startswith("tandem_follow_max_lag_records")
    )


async def stall_consumer(cluster):
    async with tandemlog.connect(cluster.servers) as client:
        # The Python client unsubscribes a stalled follow only if it has another one. The Java
        # client always does.
        with client.follow("idle"), client.follow("inbox") as inbox:
            await anext(inbox)
            await asyncio.sleep(8)
            lag = await asyncio.to_thread(read_lag_metric)
            followers = (await client.explain("inbox"))["followers"]
    return lag > 0 and bool(
        followers
    ), f"4999 records behind: follow_max_lag_records is {lag}, and explain lists {followers}"


def check(cluster):
    start = cluster.run(
        "cluster",
        "start",
        "--nodes",
        "1",
        "--partitions",
        "48",
        "--dir",
        str(cluster.directory / "cluster"),
        "--base-port",
        str(PORT),
        "--",
        "--http-listen",
        f"127.0.0.1:{PORT + 5}",
        timeout_s=600,
    )
    blackbox.require(start.returncode == 0, start.stderr)
    results = cluster.commit([{"appends": [{"stream": "inbox", "data": "x" * 100}]}] * 5000)
    blackbox.require(all(result["status"] == "committed" for result in results), "a write failed")
    return asyncio.run(stall_consumer(cluster))


if __name__ == "__main__":
    cluster = blackbox.Cluster(1)
    try:
        is_fine, detail = check(cluster)
        code, verdict = (0, "PASS") if is_fine else (1, "FAIL")
    except (
        blackbox.ViolationError,
        subprocess.TimeoutExpired,
        tandemlog.TandemError,
        OSError,
    ) as error:
        code, verdict, detail = 2, "NOT STAGED", str(error)
    finally:
        cluster.close()
    print(f"{verdict}: {' '.join(detail.split())}")
    sys.exit(code)
