"""A tenant with a quota floods the cluster and opens 10,000 viewers. Another must not notice.

The script first measures the highest rate of three nodes. The flooder then offers three times that
rate, with a quota of a tenth of it, and fails fast, so every transaction reaches a node. Each of
its streams has a viewer. The other tenant commits through the Java client and over HTTP, and reads
over HTTP. It must get no error, and a p99 below 100 ms. --wait makes the flooder a default client,
and --no-quota leaves the quota out. The nodes get the first six of at least 12 idle cores.
"""

import json
import multiprocessing
import os
import selectors
import subprocess
import sys
import time
from pathlib import Path

from rig import Cluster, run_scenario

VIEWER_COUNT = 10_000
WARM_UP_SECONDS, MEASURED_SECONDS = 15, 20
CORES = sorted(os.sched_getaffinity(0))


def start_tenant(cluster, token, prefix, rate, client_count, seconds, fails_fast=False):
    libraries = max(Path(".build").glob("*/lib"), key=lambda path: path.stat().st_mtime)
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx3g", "-Xmn1g", "-XX:+UseParallelGC"]
    command += ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
    command += ["-cp", f"{libraries}/*", str(Path(__file__).with_name("Tenant.java")), prefix]
    command += map(str, [rate, client_count, WARM_UP_SECONDS, seconds, fails_fast])
    environment = os.environ | {"TANDEM_SERVERS": cluster.get_addresses(), "TANDEM_TOKEN": token}
    cluster.other_processes.append(
        subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
    )
    return cluster.other_processes[-1]


def read_result(process):
    return json.loads(process.communicate(timeout=120)[0])


def run_viewers(cluster, token, open_count):
    selector = selectors.DefaultSelector()
    for index in range(VIEWER_COUNT):
        viewer = cluster.open_socket(index % cluster.size)
        viewer.sendall(
            f"GET /v1/follow?stream=flood/{index}&from=tail HTTP/1.1\r\nHost: localhost\r\n"
            f"Authorization: Bearer {token}\r\n\r\n".encode()
        )
        selector.register(viewer, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            data = key.fileobj.recv(1 << 16)
            open_count.value += data.startswith(b"HTTP/1.1 200")
            if not data:
                open_count.value -= 1
                selector.unregister(key.fileobj)


def measure_http(cluster, token):
    """Returns the p99 of commits and reads in milliseconds, and the count of errors."""
    start_time, latencies, error_count = time.monotonic() + WARM_UP_SECONDS, [], 0
    while (call_time := time.monotonic()) < start_time + MEASURED_SECONDS:
        index = len(latencies) // 2 if call_time >= start_time else int(call_time * 1000)
        body = {"appends": [{"stream": f"calm/http-{index}", "data": "x"}]}
        for call in ("POST", "/v1/commit", body), ("GET", f"/v1/read?stream=calm/http-{index}"):
            call_time = time.monotonic()
            error_count += cluster.send_request(index % cluster.size, *call, token=token)[0] != 200
            if call_time >= start_time:
                latencies.append(time.monotonic() - call_time)
    return round(1000 * sorted(latencies)[len(latencies) * 99 // 100]), error_count


def check_isolation():
    assert len(CORES) >= 12, "the case needs 12 cores"
    java_options = "-XX:MaxRAM=6g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=4"
    cluster = Cluster(3, java_options=java_options)
    cluster.enable_secret()
    os.sched_setaffinity(0, CORES[:6])
    cluster.form_cluster()
    os.sched_setaffinity(0, CORES[6:])
    flood_token = cluster.create_token("flood", "--allow", "append,read,sender:flood/")
    calm_token = cluster.create_token("calm", "--allow", "append,read,sender:calm/")
    peak = read_result(start_tenant(cluster, flood_token, "flood/peak-", 1_000_000, 3, 5))
    peak_rate = peak["counts"]["committed"] // 5
    if "--no-quota" not in sys.argv:
        limits = ["--record-rate", str(2 * peak_rate // 10), "--max-stored", "1TB"]
        assert cluster.run_cli("quota", "set", "--prefix", "flood/", *limits).returncode == 0

    open_count = multiprocessing.Value("i", 0, lock=False)
    viewers = multiprocessing.get_context("fork").Process(
        target=run_viewers, args=(cluster, flood_token, open_count)
    )
    viewers.start()
    try:
        fails_fast = "--wait" not in sys.argv
        flooder = start_tenant(
            cluster, flood_token, "flood/", 3 * peak_rate, 3, MEASURED_SECONDS + 2, fails_fast
        )
        neighbor = start_tenant(cluster, calm_token, "calm/", 600, 3, MEASURED_SECONDS)
        http_p99_ms, http_error_count = measure_http(cluster, calm_token)
        calm, flood = read_result(neighbor), read_result(flooder)
    finally:
        viewers.kill()
    rates = {name: count // (MEASURED_SECONDS + 2) for name, count in flood["counts"].items()}
    verdict = (
        f"peak {peak_rate}/s; flood per second {rates}; {open_count.value} viewers; the other"
        f" tenant: {calm}, HTTP p99 {http_p99_ms} ms with {http_error_count} errors"
    )
    assert open_count.value == VIEWER_COUNT, verdict
    assert sum(rates.values()) > 2.9 * peak_rate, verdict
    has_error = http_error_count > 0 or set(calm["counts"]) != {"committed"}
    return has_error or max(calm["p99_ms"], http_p99_ms) >= 100, verdict


run_scenario(check_isolation)
