#!/usr/bin/env python3
"""One zone of 48 nodes loses power: it answers no packet. Its clients must move, at 1 s per silent
address.

900 idle Java clients are connected. The script fails if three have no gateway after 5 s, which at 1
s each would take five dead addresses in a row. --control makes the zone answer with TCP resets
instead.
"""

import collections
import time

import rig

NODE_COUNT, CLIENT_COUNT = 48, 900


def run(cluster):
    cluster.form()
    load = rig.Load(cluster, 100)
    for index in range(CLIENT_COUNT):
        load.call("connect", f"host-{index}", cluster.get_addresses(range(3)), 0, 1, 1)
    time.sleep(10)
    zone = list(range(0, NODE_COUNT, 3))
    survivors = [node for node in range(NODE_COUNT) if node not in zone]
    live_addresses = set(cluster.get_addresses(survivors).split(","))

    def find_unserved_clients():
        return {
            name
            for name, client in load.call("sample").items()
            if client["gateway"] not in live_addresses
        }

    waiting, seconds = find_unserved_clients(), []
    cluster.cut_links(
        zone,
        [*survivors, None],
        "tcp flags & rst == 0 reject with tcp reset" if rig.IS_CONTROL else "drop",
    )
    start = time.monotonic()
    while waiting and time.monotonic() - start < 60:
        time.sleep(0.2)
        remaining = waiting & find_unserved_clients()
        seconds += [time.monotonic() - start] * len(waiting - remaining)
        waiting = remaining
    rig.log_step(
        "clients by seconds without a gateway:", dict(collections.Counter(map(round, seconds)))
    )
    if waiting or sum(each > 5 for each in seconds) >= 3:
        return (
            f"{sum(each > 5 for each in seconds)} of {len(seconds)} clients had no gateway for "
            f"over 5 s, and the last for {max(seconds):.1f} s"
        )


rig.run_test(run, NODE_COUNT)
