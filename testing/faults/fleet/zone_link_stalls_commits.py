#!/usr/bin/env python3
"""The link between zones a and b is cut. Zone c reaches both, so every pair has a relay, and
commits must go on.

The script fails if a commit waits for 8 s; the bound for the fault of a node is 5 s. --control cuts
zone a off from both other zones, which is the larger fault.
"""

import time

import rig

NODE_COUNT, CUT_SECONDS = 48, 30


def run(cluster):
    cluster.form()
    load = rig.Load(cluster, 12_000)
    for index in range(12):
        load.call("connect", f"host-{index}", cluster.get_addresses(range(3)), 0, 1, 1000)
    load.call("rate", 100)
    time.sleep(8)
    assert rig.wait_until(
        lambda: max(client["commit_ms"] for client in load.call("sample").values()) < 1500, 40, 3
    ), "commits are slow before the fault"
    zone_a, zone_b, zone_c = (list(range(first, NODE_COUNT, 3)) for first in range(3))
    cluster.cut_links(zone_a, zone_b + zone_c if rig.IS_CONTROL else zone_b)
    start = time.monotonic()
    while time.monotonic() - start < CUT_SECONDS:
        time.sleep(3)
        relayed_count = sum(
            metrics.get('sessions{route="relayed"}', 0)
            for metrics in rig.map_parallel(cluster.get_metrics, zone_a)
        )
        rig.log_step(
            f"{time.monotonic() - start:.0f} s after the cut: {relayed_count:.0f} of "
            f"{len(zone_a) * len(zone_b)} pairs are relayed,",
            load.call("count"),
        )
    load.call("rate", 0)
    cluster.heal_links()
    if problems := load.call("check", 30):
        return f"after the cut: {problems}"
    longest_millis = max(client["commit_ms"] for client in load.call("sample").values())
    rig.log_step("longest commit:", longest_millis, "ms")
    if longest_millis >= 8000:
        return f"a commit waited for {longest_millis} ms"


rig.run_test(run, NODE_COUNT)
