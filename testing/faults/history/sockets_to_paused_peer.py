#!/usr/bin/env python3
"""Pauses a cut-off node during its connection attempts, heals the cut, and counts the sockets.

The paused node's kernel completes its attempts. P6 allows each peer one of them and one attempt of
its own. Exit codes: 0 the promise held, 1 it was broken, 2 the set-up failed.
"""

import collections
import signal
import sys
import time
import traceback

import netrig

SYN_SENT = 2


def count_sockets(node, state=None):
    """Returns the highest number of sockets that the node has to one peer."""
    peers = [each[0] for each in cluster.list_peer_sockets(node) if state in (None, each[1])]
    return max(collections.Counter(peers).values(), default=0)


netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form()
    cluster.set_rules(2, [(0, "drop"), (1, "drop")])
    for node in (0, 1):
        cluster.set_rules(node, [(2, "drop")])
    deadline = time.monotonic() + 10
    while count_sockets(2, SYN_SENT) < 2 and time.monotonic() < deadline:
        time.sleep(0.01)
    cluster.processes[2].send_signal(signal.SIGSTOP)
    for node in range(3):
        cluster.set_rules(node, [])
    max_count, deadline = 0, time.monotonic() + 8
    while time.monotonic() < deadline:
        max_count = max(max_count, count_sockets(0), count_sockets(1))
        time.sleep(0.05)
    cluster.processes[2].send_signal(signal.SIGCONT)
    exit_code = int(max_count > 2)
    verdict = f"{'BROKEN' if exit_code else 'held'}: up to {max_count} sockets to the paused peer"
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
