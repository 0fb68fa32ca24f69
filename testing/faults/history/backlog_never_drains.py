"""After a short outage, a Java client must return to its rate if the cluster can carry it.

Three nodes carry 1,000 exchanges a second. Each sync of the third takes 40 ms longer, which has no
effect while the other two are a majority. Then the first node is killed, and the second pauses for
3 s. Afterwards every partition is available, at the latency of the slower disk.

A second client then starts with the same load, and shows that the cluster has spare capacity.
--control leaves the pause out. Needs gcc.
"""

import glob
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, "testing/faults")
from rigs.common import log_step, run_and_exit, wait_until
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option

RATE = get_option("--rate", 1000)
SYNC_DELAY_MILLIS = get_option("--sync-delay", 40)
# The rates are compared before the first commit reaches its timeout of 60 s.
OBSERVED_SECONDS = get_option("--seconds", 35)


class Load:
    def __init__(self, cluster, seconds, prefix):
        java = subprocess.check_output(
            ["bash", "-c", 'source bin/find-jdk.sh; echo "$JAVA_HOME/bin/java"'], text=True
        ).strip()
        library = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
        source = Path(__file__).with_name("BacklogLoad.java")
        self.lines = []
        self.process = subprocess.Popen(
            [
                java,
                "-Xmx1g",
                "-cp",
                f"{library}/*",
                source,
                cluster.get_addresses(),
                str(RATE),
                str(seconds),
                prefix,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        Cluster.instances.append(self)
        threading.Thread(target=lambda: self.lines.extend(self.process.stdout), daemon=True).start()

    def get_recent_rate(self):
        return sum(int(line.split()[1]) for line in self.lines[-10:]) // 10

    def close(self):
        self.process.kill()
        self.process.wait()


class ClusterWithSlowDisk(Cluster):
    def start_nodes(self, *nodes):
        library = self.root / "slow_sync.so"
        source = "testing/faults/leads/slow_sync.c"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        for node in nodes:
            if node == 2:
                os.environ.update(LD_PRELOAD=str(library), SYNC_DELAY_MS=str(SYNC_DELAY_MILLIS))
            super().start_nodes(node)
            os.environ.pop("LD_PRELOAD", None)


def run_case():
    cluster = ClusterWithSlowDisk().form_cluster(6)
    load = Load(cluster, 200, "first/")
    assert wait_until(lambda: len(load.lines) >= 20, 60), "the load did not start"
    assert wait_until(lambda: int(load.lines[-1].split()[3]) < 10, 30), "the machine is too busy"
    log_step("before the fault:", load.lines[-1].strip())
    cluster.kill_nodes(0)
    if not IS_CONTROL:
        cluster.signal_nodes(signal.SIGSTOP, 1)
        time.sleep(3)
        cluster.signal_nodes(signal.SIGCONT, 1)
    for step in range(OBSERVED_SECONDS // 5):
        time.sleep(5)
        log_step(f"{5 * step + 5} s after the fault:", load.lines[-1].strip())
    second_load = Load(cluster, 15, "second/")
    assert wait_until(lambda: len(second_load.lines) >= 15, 60), "the second load did not end"
    log_step("second client:", second_load.lines[-1].strip())
    log_step("first client:", load.lines[-1].strip())
    rate, second_rate = load.get_recent_rate(), second_load.get_recent_rate()
    assert second_rate > 0.9 * RATE, f"the cluster carries only {second_rate}/s for a new client"
    return rate < 0.9 * RATE, (
        f"{OBSERVED_SECONDS + 15} s after the fault, the client commits {rate} of {RATE} exchanges "
        f"a second, while a new client commits {second_rate}"
    )


enter_network_namespace()
run_and_exit(run_case, Cluster.instances)
