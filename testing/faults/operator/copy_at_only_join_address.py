"""A node must not join a copy of its cluster that runs at its only join address.

All nodes have node 1 as their join list, as in a cluster that has grown from one node. After a cold
backup, node 1 stays stopped, and the backup is tested on its machine and on two others, with a join
list that names only the copy. The original's node 3 restarts before its copy has started.
--control gives the original a join list of all three nodes.
"""

import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
STREAMS = ["inbox", "outbox"]


def check_separation() -> tuple[bool, str]:
    servers = Servers()
    join = NODES if IS_CONTROL else [0]
    servers.start_nodes(NODES, join=join)
    servers.form_cluster(NODES)
    records = servers.commit_exchanges(0, "original", 100, STREAMS)
    assert len(records) == 200
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=True):
        servers.copy_data(source, target)
    servers.set_cluster(COPY_NODES)

    servers.ports[COPY_NODES[0]] = BASE_PORT
    servers.start_nodes(COPY_NODES[:2], join=COPY_NODES)
    assert wait_until(lambda: "is serving" in servers.read_log(COPY_NODES[1]), 40)
    servers.start_nodes([2], join=join)
    assert wait_until(lambda: servers.get_status(2), 40)
    time.sleep(6)
    servers.start_nodes([1], join=join)
    time.sleep(8)
    acknowledged = servers.commit_exchanges(2, "later", 10, STREAMS, seconds=10)
    copy_records = servers.read_records(COPY_NODES[1], STREAMS, 3) or {}
    log_step("node 2:", servers.get_status(1).get("summary"))
    assert acknowledged, "node 3 acknowledged nothing"
    copy_count = sum(copy_records.get(key) == data for key, data in acknowledged.items())
    return (
        copy_count > 0,
        f"the copy has {copy_count} of {len(acknowledged)} records acknowledged by original node 3",
    )


run_scenario(check_separation)
