"""A sender's pipelined exchanges stall for four times as long as a pause of other nodes.

Four nodes run without other load. Three of them pause, while a client of the first submits 600
exchanges of one sender. These must finish within 12 s of the pause's end. The bug depends on a
race, so the case makes up to --rounds attempts. --control leaves the pause out.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, "testing/faults")
from rigs.common import run_and_exit
from rigs.loopback import IS_CONTROL, Cluster, enter_network_namespace, get_option
from rigs.proxied import get_java_command

PAUSED_NODES = (1, 2, 3)
PAUSE_SECONDS = get_option("--pause-seconds", 2.5)
MAX_MILLIS = 12_000 + 1000 * PAUSE_SECONDS


def measure_round(cluster: Cluster, load: subprocess.Popen, has_pause: bool) -> int:
    time.sleep(1.5)
    if has_pause:
        cluster.signal_nodes(signal.SIGSTOP, *PAUSED_NODES)
    print(file=load.stdin, flush=True)
    if has_pause:
        time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, *PAUSED_NODES)
    return int(load.stdout.readline())


def run_case() -> tuple[bool, str]:
    cluster = Cluster(4).form_cluster(12)
    source_file = Path(__file__).with_name("ChainLoad.java")
    command = get_java_command(source_file, cluster.get_addresses([0]))
    load = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    durations = []
    try:
        assert load.stdout.readline() == "ready\n", "the load did not start"
        assert measure_round(cluster, load, False) < MAX_MILLIS, "the machine is too busy"
        while len(durations) < get_option("--rounds", 12) and max([0, *durations]) <= MAX_MILLIS:
            durations.append(measure_round(cluster, load, not IS_CONTROL))
    finally:
        load.kill()
    return max(durations) > MAX_MILLIS, f"600 pipelined exchanges took {durations} ms"


enter_network_namespace()
run_and_exit(run_case, Cluster.instances)
