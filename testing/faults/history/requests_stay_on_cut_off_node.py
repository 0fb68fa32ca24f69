#!/usr/bin/env python3
"""Runs `tandem streams`, `trim`, `delete` and `stat` with all three addresses while one node is cut
off from its peers.

Clients reach every node, and the other two nodes serve every partition, so each command must
succeed. --control leaves the cut out. Exit codes: 0 all succeeded, 1 a command timed out, 2 the
set-up failed.
"""

import collections
import concurrent.futures
import sys
import time
import traceback

import netrig

REPEAT_COUNT, TIMEOUT = 8, "15s"
netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form()
    for index in range(REPEAT_COUNT):
        appends = [
            {"stream": f"{prefix}-{index}", "data": "record"} for prefix in ("trimmed", "deleted")
        ]
        assert cluster.call(0, "/v1/commit", {"appends": appends})[0] == 200
    if "--control" not in sys.argv:
        cluster.set_rules(2, [(0, "drop"), (1, "drop")])
        for node in (0, 1):
            cluster.set_rules(node, [(2, "drop")])
        assert netrig.wait_until(lambda: cluster.call(2, "/ready")[0] == 503, 20), (
            "node 2 did not notice the cut"
        )
    time.sleep(3)
    assert all(
        netrig.wait_until(lambda node=node: cluster.call(node, "/v1/streams")[0] == 200, 20)
        for node in (0, 1)
    ), "the majority does not serve"
    commands = [
        command
        for index in range(REPEAT_COUNT)
        for command in (
            ["stat", f"trimmed-{index}"],
            ["streams"],
            ["trim", f"trimmed-{index}", "1"],
            ["delete", f"deleted-{index}"],
        )
    ]
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        results = list(
            pool.map(lambda command: cluster.run_cli(*command, "--timeout", TIMEOUT), commands)
        )
    failures = collections.Counter()
    for command, result in zip(commands, results, strict=False):
        failures[command[0]] += result.returncode != 0
        if result.returncode != 0:
            print(*command, "exited with", result.returncode, result.stderr.strip())
    exit_code = int(any(failures.values()))
    verdict = (
        f"{'BROKEN' if exit_code else 'held'}: failures of {REPEAT_COUNT} runs per command: "
        f"{dict(failures)}"
    )
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
