"""An overload of HTTP stats from many credentials must not collapse the rate of answered stats.

Three nodes have 400 MB (--megabytes). For 40 s, each of 340 callers (--callers) has its own
credential, and stats 100 streams with 3 KB of metadata (--streams), 0.2 s after its last answer or
1 s after an error. Another caller reads, stats and lists small streams. No request may reach its
timeout of 30 s. --control gives the 340 callers one credential.
"""

import asyncio
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, log_step, run_scenario
from rigs.loopback import get_option

from tandemlog import Transaction, connect

CALLER_COUNT = get_option("--callers", 340)
STREAMS = [f"m-{index}" for index in range(get_option("--streams", 100))]
PROBE_PATHS = ["/v1/read?stream=small", "/v1/stat?stream=small", "/v1/streams?prefix=small&limit=5"]


async def create_streams(cluster):
    async with connect(cluster.get_addresses()) as client:
        await client.commit(Transaction().append("small", "x"), timeout=60)
        for start in range(0, len(STREAMS), 100):
            transaction = Transaction()
            for stream in STREAMS[start : start + 100]:
                transaction.append(stream, "x").set_metadata(stream, {"a": "v" * 3000})
            await client.commit(transaction, timeout=60)


def repeat_request(cluster, credential, path, body, deadline):
    """Returns (status, seconds) of each request."""
    results, headers = [], {"Authorization": f"Bearer {credential}"}
    while (start_time := time.monotonic()) < deadline:
        code, _ = cluster.send_http(0, "POST" if body else "GET", path, body, headers, 45)
        results.append((code, time.monotonic() - start_time))
        time.sleep(0.2 if code == 200 else 1)
    return results


def describe_results(results):
    slowest_seconds = max(seconds for _, seconds in results)
    return f"{dict(Counter(code for code, _ in results))}, slowest {slowest_seconds:.1f} s"


def run_case():
    cluster = Cluster(java_options=f"-XX:MaxRAM={get_option('--megabytes', 400)}m")
    cluster.form_cluster("--partitions", "6")
    asyncio.run(create_streams(cluster))
    start_time, body = time.monotonic(), json.dumps({"streams": STREAMS})
    deadline = start_time + 40
    with ThreadPoolExecutor(CALLER_COUNT + len(PROBE_PATHS)) as executor:
        probes = [
            executor.submit(repeat_request, cluster, "other", path, None, deadline)
            for path in PROBE_PATHS
        ]
        callers = [
            executor.submit(
                repeat_request,
                cluster,
                f"agent-{0 if IS_CONTROL else index}",
                "/v1/stat",
                body,
                deadline,
            )
            for index in range(CALLER_COUNT)
        ]
    for path, probe in zip(PROBE_PATHS, probes, strict=True):
        log_step(path, describe_results(probe.result()))
    results = [result for caller in callers for result in caller.result()]
    return any(code in (0, 504) for code, _ in results), (
        f"stats in {time.monotonic() - start_time:.0f} s: {describe_results(results)}; "
        f"{cluster.get_counters(0).get('gateway.request_retried')} repeated requests to leaders"
    )


run_scenario(run_case)
