"""A copy with its own join list must never exchange data with the original, in any order of starts.

Node 1 of 4 is removed, and stays in the others' join list. Its machine then hosts one node of a
copy of the stopped cluster. Two nodes of the copy start, then the original's last node, and then
all others. --control puts the copy on unused addresses only.

With --moved-node, the original's last node starts at a new address and lists only the removed node,
and the copy lists only its first node. --empty-node also deletes the data of the node that moves.
"""

import sys
import time

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [1, 2, 3]
COPY_NODES = [9 if IS_CONTROL else 0, 10, 11]
MOVES_NODE = "--moved-node" in sys.argv or "--empty-node" in sys.argv
COPY_JOIN_LIST = COPY_NODES[:1] if MOVES_NODE else COPY_NODES


def check_separation():
    servers = Servers()
    servers.form_cluster([0, *NODES], "--partitions", "8")
    assert servers.run_command(NODES, "node", "remove", servers.get_address(0)).returncode == 0
    servers.stop_nodes([0, *NODES])
    for source, target in zip(NODES, COPY_NODES, strict=False):
        assert servers.copy_data(source, target) == 0
    servers.set_cluster(COPY_NODES)

    servers.start_nodes(COPY_NODES[:2], join=COPY_JOIN_LIST)
    assert wait_until(lambda: "is serving" in servers.read_log(COPY_NODES[1]), 40)
    if "--empty-node" in sys.argv:
        servers.delete_data(NODES[2:])
    elif MOVES_NODE:
        servers.set_cluster(NODES[2:], servers.cluster_id)
    if MOVES_NODE:
        servers.ports[NODES[2]] = BASE_PORT + 20
        servers.start_nodes(NODES[2:], join=[0])
    else:
        servers.start_nodes(NODES[2:])
    assert wait_until(lambda: servers.get_status(NODES[2]), 40)
    time.sleep(5)
    servers.start_nodes(NODES[:2])
    servers.start_nodes(COPY_NODES[2:], join=COPY_JOIN_LIST)
    time.sleep(20)
    for node in NODES + COPY_NODES:
        status = servers.get_status(node)
        up_addresses = [
            member["address"] for member in status.get("nodes", []) if member["state"] == "up"
        ]
        log_step(
            "original" if node in NODES else "copy",
            servers.get_address(node),
            status.get("state"),
            "with",
            up_addresses,
        )

    acknowledged = []
    for node in NODES:
        result = servers.commit_transactions(
            node, [{"appends": [{"stream": "inbox", "data": f"through-{node}"}]}], seconds=10
        )[0]
        if result.get("status") == "committed":
            acknowledged.append((result["offsets"][0], f"through-{node}"))
    records, copy_records = (
        servers.read_records(NODES[0], ["inbox"]),
        servers.read_records(COPY_NODES[1], ["inbox"]),
    )
    log_step("acknowledged:", acknowledged, "original:", records, "copy:", copy_records)
    missing_count = sum(records.get(("inbox", offset)) != data for offset, data in acknowledged)
    return (
        missing_count > 0 or bool(copy_records),
        f"of {len(acknowledged)} records that the original's nodes acknowledged, it lacks "
        f"{missing_count}, and the copy has {len(copy_records)}",
    )


run_scenario(check_separation)
