"""An HTTP commit with fail_fast that is in flight at an outage blocks the node's HTTP thread.

Two of five nodes are killed while callers commit with fail_fast=true at a third node. The callers
of the unavailable partitions get their errors and stop. The node should then be idle, and answer
/live and commits to available partitions at once. --control leaves out fail_fast.
"""

import os
import statistics
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from servers import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario

CALLER_COUNT = 60
PROBE_SECONDS = 20
MAX_MEDIAN_SECONDS = 0.25
MAX_CPU_SHARE = 0.4
COMMIT_PATH = "/v1/commit?timeout_ms=3000" + ("" if IS_CONTROL else "&fail_fast=true")


def get_http_cpu_seconds(process_id):
    tick_count = 0
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        try:
            name, _, fields = path.read_text().rpartition(")")
        except OSError:
            continue
        if "(tandem-http" in name:
            tick_count += sum(map(int, fields.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def commit_record(servers, node, stream, path=COMMIT_PATH):
    body = {"appends": [{"stream": stream, "data": "x"}]}
    return servers.call_http(node, "POST", path, body, timeout=10)[0]


def measure_call(call):
    start_time = time.monotonic()
    call()
    return time.monotonic() - start_time


def run_case():
    servers = Servers()
    servers.java_options = "-XX:MaxRAM=2g"
    servers.form_cluster(range(5))
    status = servers.get_status(0)
    indexes = {
        node["id"]: int(node["address"].split(":")[1]) - BASE_PORT for node in status["nodes"]
    }
    killed_nodes = [indexes[id] for id in status["partitions"][0]["replicas"] if indexes[id]][:2]
    other_node = max(set(range(5)) - set(killed_nodes))
    is_stopping = threading.Event()
    failed_streams = set()

    def run_caller(stream):
        while not is_stopping.is_set():
            if commit_record(servers, 0, stream) != 200:
                failed_streams.add(stream)
                return

    streams = [f"agent-{index}" for index in range(CALLER_COUNT)]
    callers = [threading.Thread(target=run_caller, args=(stream,)) for stream in streams]
    for caller in callers:
        caller.start()
    time.sleep(4)
    assert not failed_streams, "commits failed before the outage"
    servers.kill_nodes(killed_nodes)
    time.sleep(3)
    is_stopping.set()
    for caller in callers:
        caller.join()
    assert failed_streams, "no caller used an unavailable partition"
    log_step(f"{len(failed_streams)} callers got an error, and all callers have stopped")
    available_stream = next(
        stream
        for stream in streams
        if stream not in failed_streams
        and commit_record(servers, other_node, stream, "/v1/commit?timeout_ms=1000") == 200
    )

    process_id = servers.processes[0].pid
    start_time, start_cpu_seconds = time.monotonic(), get_http_cpu_seconds(process_id)
    live_seconds, commit_seconds = [], []
    while time.monotonic() - start_time < PROBE_SECONDS:
        live_seconds.append(measure_call(lambda: servers.call_http(0, "GET", "/live")))
        commit_seconds.append(measure_call(lambda: commit_record(servers, 0, available_stream)))
        time.sleep(0.2)
    cpu_seconds = get_http_cpu_seconds(process_id) - start_cpu_seconds
    cpu_share = cpu_seconds / (time.monotonic() - start_time)
    has_bug = cpu_share > MAX_CPU_SHARE or statistics.median(live_seconds) > MAX_MEDIAN_SECONDS
    return has_bug, (
        f"the HTTP threads used {cpu_share:.0%} of a core; /live took a median of "
        f"{statistics.median(live_seconds):.3f} s and at most {max(live_seconds):.3f} s; commits "
        f"to an available partition took a median of {statistics.median(commit_seconds):.3f} s "
        f"and at most {max(commit_seconds):.3f} s"
    )


run_scenario(run_case)
