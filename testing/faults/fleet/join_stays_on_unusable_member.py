#!/usr/bin/env python3
"""A new node must join through any working member of its join list.

The lowest of the three join addresses belongs to a node that was removed and still runs. With --cut
that node is a member whose zone is cut off from the other members. --control does the same to the
second address.
"""

import sys

import rig

NODE_COUNT = 6


def run(cluster):
    cluster.form()
    node = 1 if rig.IS_CONTROL else 0
    if "--cut" in sys.argv:
        cluster.cut_links(
            [node, node + 3], [other for other in range(NODE_COUNT) if other % 3 != node]
        )
    else:
        assert (
            cluster.run_cli("node", "remove", cluster.get_addresses([node]), nodes=[2]).returncode
            == 0
        ), "node remove failed"
        assert cluster.wait_healthy(30, 2), "the cluster is not healthy"
    cluster.start_node(NODE_COUNT)

    def has_joined():
        return any(
            member["address"] == cluster.get_addresses([NODE_COUNT])
            for member in cluster.get_status(2).get("nodes", ())
        )

    if not rig.wait_until(has_joined, 45, 1):
        return (
            f"the node has not joined after 45 s. The cluster is "
            f"{cluster.get_status(2).get('state')}, and the node says: "
            f"{cluster.get_status(NODE_COUNT).get('summary')}"
        )
    rig.log_step("joined")


rig.run_test(run, NODE_COUNT, 1)
