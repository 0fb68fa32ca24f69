#!/usr/bin/env python3
"""A node joins a healthy cluster. The follows that were open must go on.

Six 200 MB nodes each serve one agent host. Five dashboards follow 25,000 quiet streams each, which
is well within a node's budget. All are default Java clients. A seventh node then joins, and 20 of
the streams get a record each second. --control pins the dashboards, so that the balancer cannot
move them. With --kill, no node joins, and one dashboard's gateway is killed; with --control too,
the node without a dashboard is.
"""

import sys
import time

import rig

NODE_COUNT, DASHBOARD_COUNT, FOLLOW_COUNT, BUSY_COUNT = 6, 5, 25_000, 600


def run(cluster):
    cluster.form()
    load = rig.Load(cluster, BUSY_COUNT + FOLLOW_COUNT)

    def count_follows():
        return [
            int(metrics.get("follows", 0))
            for metrics in rig.map_parallel(cluster.get_metrics, cluster.list_running())
        ]

    def sample_clients():
        dashboards = [
            client for name, client in load.call("sample").items() if name.startswith("dashboard")
        ]
        delays.extend(client["delivery_ms"] for client in dashboards)
        rig.log_step(
            "follows per node:",
            count_follows(),
            "dashboards' nodes:",
            [client["gateway"].split(":")[0][-1] for client in dashboards],
            "moves:",
            sum(client["reconnects"] for client in dashboards),
            "longest delay:",
            max(delays),
            "ms",
        )

    delays = []
    for index in range(NODE_COUNT):
        load.call("connect", f"host-{index}", cluster.get_addresses([0]), 0, 1, 0)
    load.call("rate", 240, BUSY_COUNT, 40_000)
    time.sleep(8)
    for index in range(DASHBOARD_COUNT):
        load.call(
            "connect",
            f"dashboard-{index}",
            cluster.get_addresses([index if rig.IS_CONTROL else 0]),
            int(rig.IS_CONTROL),
            0,
            FOLLOW_COUNT,
            BUSY_COUNT,
        )
    time.sleep(10)
    load.call("append", BUSY_COUNT, 1000)
    assert rig.wait_until(
        lambda: not load.call("lagging") and count_follows().count(FOLLOW_COUNT) == DASHBOARD_COUNT,
        45,
    ), f"the dashboards did not spread: {count_follows()}"
    sample_clients()
    delays.clear()
    if "--kill" in sys.argv:
        cluster.signal_nodes([count_follows().index(0 if rig.IS_CONTROL else FOLLOW_COUNT)])
    else:
        cluster.start_node(NODE_COUNT)
    for second in range(70):
        load.call("append", BUSY_COUNT + 20 * second, 20)
        time.sleep(1)
        if second % 5 == 4:
            sample_clients()
    rig.wait_until(lambda: not load.call("lagging"), 20)
    sample_clients()
    if (lagging := load.call("lagging")) or max(delays) > 10_000:
        return (
            f"{sum(count_follows())} of {DASHBOARD_COUNT * FOLLOW_COUNT} follows are open, "
            f"and the cluster is {cluster.get_status().get('state')}. "
            f"Delivered records took up to {max(delays)} ms, and these follows lack some: {lagging}"
        )


rig.run_test(run, NODE_COUNT, 1, java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1")
