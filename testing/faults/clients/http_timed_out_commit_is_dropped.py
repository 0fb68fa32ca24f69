"""A node must go on trying a timed-out HTTP commit, although its caller sends nothing more.

Two of three nodes are paused for 28 s, and one commit gets 504 at the third. The guide says that
the node goes on trying it. --control sends a request with the same credential every 2 s meanwhile.
"""

import signal
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, Servers, run_scenario, wait_until

OUTAGE_SECONDS = 24


def run_case():
    servers = Servers(["--http-threads", "1"])
    servers.form_cluster(range(3))
    servers.signal_nodes([1, 2], signal.SIGSTOP)
    time.sleep(3)
    transaction = {"appends": [{"stream": "log", "data": "x"}]}
    status, [result] = servers.call_http(0, "POST", "/v1/commit?timeout_ms=1000", transaction)
    assert status == 504, result
    for _ in range(OUTAGE_SECONDS // 2):
        if IS_CONTROL:
            assert servers.call_http(0, "POST", "/v1/commit", "{}")[0] == 400
        time.sleep(2)
    servers.signal_nodes([1, 2], signal.SIGCONT)
    assert servers.wait_healthy(0), "the cluster has not recovered"
    records = wait_until(lambda: servers.read_records(0, ["log"]), 15)
    assert records is not None, "the read has failed"
    return not records, f"15 s after the outage at the latest, {len(records)} of 1 records exist"


run_scenario(run_case)
