#!/usr/bin/env python3
"""48 nodes in three zones lose each zone in turn, while `tandem bench` checks every record.

Zone a is cut off for 20 s, and zone b is killed for 20 s. Zone c is killed and stays down, so the
final check reads without it. --control injects no fault. It needs 12 cores and 12 GB of disk.
"""

import json
import subprocess
import time

import rig

NODE_COUNT = 48
OUTAGE_SECONDS = 20
WORKLOAD = {
    "name": "zone-loss",
    "seed": 48,
    "agents": 30_000,
    "clients": 48,
    "sender": {"distribution": "zipf", "exponent": 0.5},
    "receiver": {"distribution": "zipf", "exponent": 0.9},
    "duplicate_submit_share": 0.01,
    "observers": [{"count": 2, "follows": 10_000}],
    "phases": [
        {"duration_s": 20, "rate_per_s": 300, "warmup": True},
        {"duration_s": 180, "rate_per_s": 1000},
    ],
}


def run(cluster: rig.Cluster) -> str | None:
    cluster.form()
    zone_a, zone_b, zone_c = (list(range(first, NODE_COUNT, 3)) for first in range(3))
    workload_file, report_file = cluster.root / "workload.json", cluster.root / "report.json"
    workload_file.write_text(json.dumps(WORKLOAD))
    command = ["bin/tandem", "bench", "--workload", str(workload_file)]
    command += ["--report", str(report_file), "--servers", cluster.get_addresses(range(3))]
    benchmark = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    cluster.helpers.append(benchmark)
    load_deadline = time.monotonic() + sum(phase["duration_s"] for phase in WORKLOAD["phases"])
    if not rig.IS_CONTROL:
        time.sleep(45)
        cluster.cut_links(zone_a, [*zone_b, *zone_c, None])
        time.sleep(OUTAGE_SECONDS)
        cluster.heal_links()
        if not cluster.wait_healthy(60):
            return "the cluster is not healthy 60 s after the cut of zone a ended"
        cluster.signal_nodes(zone_b)
        time.sleep(OUTAGE_SECONDS)
        for node in zone_b:
            cluster.start_node(node)
        if not cluster.wait_healthy(60):
            return "the cluster is not healthy 60 s after the restart of zone b"
        assert time.monotonic() < load_deadline, "the load ended before the last fault"
        cluster.signal_nodes(zone_c)
    exit_code = benchmark.wait()
    report = json.loads(report_file.read_text())
    for field in ("counts", "check", "delivery_ms", "errors"):
        rig.log_step(field, report[field])
    if exited_nodes := sorted(set(cluster.processes) - set(cluster.list_running())):
        return f"nodes {exited_nodes} exited"
    if exit_code or report["unfinished"]:
        return (
            f"bench exited with {exit_code}: {report['violations']} violations, "
            f"{report['unfinished']} unfinished"
        )
    return None


rig.run_test(run, NODE_COUNT, java_options="-XX:MaxRAM=512m -XX:ActiveProcessorCount=1")
