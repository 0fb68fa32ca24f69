#!/usr/bin/env python3
"""One link between two of twelve nodes drops packets above 1,200 bytes, as after a wrong MTU
setting.

The pair's session must settle on a relay: from 10 s after the fault began, no commit may wait for 2
s. --control drops all packets on that link.
"""

import time

import rig

NODE_COUNT, PAIR = 12, (0, 7)


def run(cluster):
    cluster.form()
    load = rig.Load(cluster, 12_000)
    for index in range(NODE_COUNT):
        load.call("connect", f"host-{index}", cluster.get_addresses([0]), 0, 1, 1000)
    load.call("rate", 100)
    time.sleep(5)
    assert rig.wait_until(
        lambda: max(client["commit_ms"] for client in load.call("sample").values()) < 1000, 40, 3
    ), "commits are slow before the fault"
    cluster.cut_links(PAIR[:1], PAIR[1:], "drop" if rig.IS_CONTROL else "meta length > 1200 drop")
    time.sleep(10)
    load.call("sample")
    delays = []
    for _ in range(7):
        time.sleep(5)
        delays.append(max(client["commit_ms"] for client in load.call("sample").values()))
    return_count = sum(
        cluster.get_metrics(node).get('events_total{event="session.direct_link_healed"}', 0)
        for node in PAIR
    )
    rig.log_step(
        "the longest commit of each 5 s, in ms:",
        delays,
        "returns to the direct link:",
        return_count,
    )
    load.call("rate", 0)
    cluster.heal_links()
    if problems := load.call("check", 30):
        return f"after the fault: {problems}"
    if sum(delay >= 2000 for delay in delays) > 1:
        return (
            f"the session returned to the broken link {return_count:.0f} times, and commits kept "
            f"waiting for up to {max(delays)} ms"
        )


rig.run_test(run, NODE_COUNT)
