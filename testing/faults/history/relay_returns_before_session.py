"""While the link between nodes 1 and 2 is cut, the three `/rejoined` probes must never all pass.

Node 0 is the only relay, and is paused for 12 s, five times. At an approval in the fourth or fifth
round the script stops node 0, and commits. --control omits the pauses.
"""

import signal
import time

import netrig
from rigs.common import run_and_exit, wait_until
from rigs.loopback import IS_CONTROL

resources = []


def is_approved(cluster):
    return all(cluster.call(node, "/rejoined", timeout=0.3)[0] == 200 for node in range(3))


def commit_record(cluster, node):
    return cluster.call(node, "/v1/commit", {"appends": [{"stream": "a", "data": "x"}]}, 4)[0]


def run_case():
    cluster = netrig.Cluster(3, java_options="-XX:MaxRAM=1000m")
    resources.append(cluster)
    approval_count = 0
    cluster.form()
    assert wait_until(lambda: is_approved(cluster), 60)
    cluster.set_rules(1, [(2, "drop")])
    cluster.set_rules(2, [(1, "drop")])
    time.sleep(8)
    print(
        "commits before the pauses:", [commit_record(cluster, node) for node in (1, 2)], flush=True
    )
    for round_index in range(5):
        if not IS_CONTROL:
            cluster.processes[0].send_signal(signal.SIGSTOP)
            time.sleep(12)
            cluster.processes[0].send_signal(signal.SIGCONT)
        start_time, approval_times = time.monotonic(), []
        while time.monotonic() - start_time < 4 and not (approval_times and round_index >= 3):
            if is_approved(cluster) and is_approved(cluster):
                approval_times.append(round(time.monotonic() - start_time, 2))
            time.sleep(0.01)
        print(
            f"round {round_index}: approvals", approval_times[:1], approval_times[-1:], flush=True
        )
        approval_count += bool(approval_times)
        if approval_times and round_index >= 3:
            cluster.kill(0, signal.SIGTERM)
            print("commits after the stop:", [commit_record(cluster, node) for node in (1, 2)])
            break
    return approval_count > 0, f"{approval_count} rounds had an approval"


netrig.enter_namespace()
run_and_exit(run_case, resources)
