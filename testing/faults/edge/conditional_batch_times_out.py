"""Checks that `tandem commit` does not time out lines that only wait behind progressing lines.

Each line expects an offset of the receiver, so the client sends one line at a time. With --control,
the condition is on the sender, and the lines are pipelined. --default-timeout omits --timeout, and
needs a commit latency above 3.7 ms.
"""

import json
import sys
from collections import Counter

from rig import IS_CONTROL, Cluster, run_scenario

LINE_COUNT = 20_000


def create_line(offset):
    appends = [{"stream": "sender", "data": "receipt"}, {"stream": "receiver", "data": "x" * 2048}]
    appends[0 if IS_CONTROL else 1]["expected_offset"] = offset
    return json.dumps({"appends": appends}) + "\n"


def check_batch():
    cluster = Cluster().form_cluster()
    options = [] if "--default-timeout" in sys.argv else ["--timeout", "20s"]
    lines = "".join(map(create_line, range(LINE_COUNT)))
    output = cluster.run_cli("commit", *options, stdin=lines, timeout_seconds=300).stdout
    outcomes = Counter(json.loads(line).get("error", "committed") for line in output.splitlines())
    assert outcomes.total() == LINE_COUNT
    assert cluster.wait_until_healthy(timeout_seconds=1)
    return outcomes["committed"] != LINE_COUNT, f"{LINE_COUNT} valid lines: {dict(outcomes)}"


run_scenario(check_batch)
