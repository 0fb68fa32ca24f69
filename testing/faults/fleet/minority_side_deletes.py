#!/usr/bin/env python3
"""Two of nine nodes are cut off from the others. They hold a partition's majority, and must refuse
its writes.

After 10 s the script runs `tandem append`, `tandem trim` and `tandem delete` there. --control cuts
off two nodes that hold no majority of that partition.
"""

import json
import time

import rig

NODE_COUNT, STREAM = 9, "agent-1"


def run(cluster):
    cluster.form()
    assert (
        cluster.run_cli("append", STREAM, "first", STREAM, "second", STREAM, "third").returncode
        == 0
    ), "append failed"
    partition_id = json.loads(cluster.run_cli("explain", STREAM, "--json").stdout)["partition"]
    status = cluster.get_status()
    nodes_by_id = {member["id"]: cluster.get_node(member["address"]) for member in status["nodes"]}
    replicas = [nodes_by_id[node_id] for node_id in status["partitions"][partition_id]["target"]]
    side = [
        replicas[0],
        min(set(range(NODE_COUNT)) - set(replicas)) if rig.IS_CONTROL else replicas[1],
    ]
    cluster.cut_links(side, [node for node in range(NODE_COUNT) if node not in side])
    time.sleep(10)
    assert all(cluster.call(node, "/ready")[0] == 503 for node in side), (
        "the cut-off nodes are ready"
    )
    accepted = []
    for command in (("append", STREAM, "fourth"), ("trim", STREAM, "1"), ("delete", STREAM)):
        result = cluster.run_cli(*command, "--timeout", "5s", nodes=side)
        rig.log_step(
            *command, "->", result.returncode, (result.stdout + result.stderr).strip()[:200]
        )
        assert result.returncode != 2, "invalid command"
        accepted += [command[0]] if result.returncode == 0 else []
    cluster.heal_links()
    assert cluster.wait_healthy(30), "the cluster is not healthy"
    state = cluster.run_cli("stat", STREAM, "--json").stdout.strip()
    if accepted:
        return (
            f"2 of {NODE_COUNT} nodes, cut off for over 10 s, accepted {accepted}. After the cut "
            f"the stream is {state}"
        )


rig.run_test(run, NODE_COUNT)
