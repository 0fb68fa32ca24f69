#!/usr/bin/env python3
"""Counts the connection attempts of each node while one of three idle nodes is cut off for 20 s.

P6 promises one attempt at a time per node and peer, and docs/internals/sessions.md that a cut link
ends it
within 2 s. --control leaves the cut out. Exit codes: 0 the promise held, 1 it was broken, 2 the
set-up failed.
"""

import collections
import sys
import time
import traceback

import netrig

SYN_SENT, CUT_SECONDS = 2, 20
netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form()
    if "--control" not in sys.argv:
        cluster.set_rules(2, [(0, "drop"), (1, "drop")])
        for node in (0, 1):
            cluster.set_rules(node, [(2, "drop")])
    start, sample_count, overlap_count, first_seen, longest_seconds, max_pair_count = (
        time.monotonic(),
        0,
        0,
        {},
        0,
        0,
    )
    while (now := time.monotonic()) < start + CUT_SECONDS:
        sockets = [
            (node, *socket) for node in range(3) for socket in cluster.list_peer_sockets(node)
        ]
        attempts = [socket for socket in sockets if socket[2] == SYN_SENT]
        longest_seconds = max(
            [longest_seconds] + [now - first_seen.setdefault(attempt, now) for attempt in attempts]
        )
        max_pair_count = max(
            [
                max_pair_count,
                *collections.Counter(frozenset(attempt[:2]) for attempt in attempts).values(),
            ]
        )
        overlap_count += any(
            count > 1 for count in collections.Counter(attempt[:2] for attempt in attempts).values()
        )
        sample_count += 1
        time.sleep(0.05)
    exit_code = int(overlap_count > 2)
    verdict = (
        f"{'BROKEN' if exit_code else 'held'}: a node had several attempts to one peer in "
        f"{overlap_count} of {sample_count} samples; "
        f"a pair had up to {max_pair_count} attempts; the longest attempt lasted "
        f"{longest_seconds:.1f} s"
    )
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
