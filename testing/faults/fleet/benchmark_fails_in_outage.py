#!/usr/bin/env python3
"""`tandem bench` fails, because its clients give up exchanges while partitions lack a majority.

Two of five nodes are killed for 12 s. --control kills one.
"""

import json
import os
import subprocess
import sys

WORKLOAD = {
    "name": "outage",
    "seed": 1,
    "agents": 2000,
    "clients": 8,
    "phases": [{"duration_s": 20, "rate_per_s": 2000}],
    "faults": [
        {"at_s": 4, "action": "kill", "for_s": 12, "count": 1 if "--control" in sys.argv else 2}
    ],
}

process = subprocess.run(
    ["bin/tandem", "bench", "--workload", "-", "--nodes", "5"],
    input=json.dumps(WORKLOAD),
    stdout=subprocess.PIPE,
    text=True,
    # The clients' buffers are a share of the heap.
    env=os.environ | {"TANDEM_JAVA_OPTS": "-Xmx768m"},
)
if not process.stdout:
    print(f"NOT STAGED: bench exited with {process.returncode}, without a report")
    sys.exit(2)
report = json.loads(process.stdout)
is_failed = bool(process.returncode or report["unfinished"])
print("FAIL" if is_failed else "PASS", f"{report['unfinished']} unfinished", report["errors"][:1])
sys.exit(int(is_failed))
