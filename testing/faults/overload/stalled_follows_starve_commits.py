"""40,000 follows without credit are open on one stream that gets 10,000 exchanges a second. They
must not delay commits.

With --control the same follows are open on an idle stream.
"""

import re
import subprocess

from rig import IS_CONTROL, Cluster, run_scenario

RATE = 10_000


def check_stalled_follows():
    cluster = Cluster(java_options="-XX:MaxRAM=2g -XX:ActiveProcessorCount=3").form_cluster()
    load = cluster.start_java_client(
        "HotStream.java",
        "stalled",
        RATE,
        40_000,
        "idle" if IS_CONTROL else "hot",
        20,
        stdout=subprocess.PIPE,
    )
    windows = []
    for line in load.stdout:
        print(line, end="", flush=True)
        windows.append({name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)})
    assert len(windows) == 5, "the load did not finish"
    final_rate = sum(window["hot_per_s"] for window in windows[-3:]) // 3
    worst_millis = max(window["other_worst_ms"] for window in windows[-3:])
    timeout_count = sum(
        cluster.get_counters(node).get("cluster.peer_timed_out", 0) for node in range(3)
    )
    return final_rate < 0.7 * RATE or worst_millis > 1000, (
        f"in the last 12 s, {final_rate} of {RATE} exchanges a second committed, and a "
        f"commit to other streams took up to "
        f"{worst_millis} ms; {timeout_count} peer timeouts"
    )


run_scenario(check_stalled_follows)
