"""20,000 callers poll stat of one stream that gets 10,000 exchanges a second, and one node pauses
for 2 s. The cluster must recover.

With --control the callers poll an idle stream. With --no-pause they poll the busy one, and no node
pauses.
"""

import re
import signal
import subprocess
import sys
import time

from rig import IS_CONTROL, Cluster, run_scenario

RATE = 10_000


def check_hot_stream_stat():
    cluster = Cluster(java_options="-XX:MaxRAM=2g -XX:ActiveProcessorCount=3").form_cluster()
    load = cluster.start_java_client(
        "HotStream.java",
        "stat",
        RATE,
        20_000,
        "idle" if IS_CONTROL else "hot",
        40,
        stdout=subprocess.PIPE,
    )
    windows = []
    for line in load.stdout:
        print(line, end="", flush=True)
        windows.append({name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)})
        if windows[-1]["t"] == 12 and "--no-pause" not in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, 2)
            time.sleep(2)
            cluster.signal_nodes(signal.SIGCONT, 2)
    assert len(windows) == 10 and windows[1]["hot_per_s"] > 0.8 * RATE, (  # noqa: PT018
        "the cluster did not carry the load without readers"
    )
    final_rate = sum(window["hot_per_s"] for window in windows[-3:]) // 3
    stat_rate = sum(window["stats_per_s"] for window in windows[-3:]) // 3
    return (
        final_rate < RATE / 2,
        f"in the last 12 s, {final_rate} of {RATE} exchanges and {stat_rate} of 20000 stats "
        f"a second succeeded",
    )


run_scenario(check_hot_stream_stat)
