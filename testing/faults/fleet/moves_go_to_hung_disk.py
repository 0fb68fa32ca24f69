#!/usr/bin/env python3
"""The disk of one of nine nodes hangs. `node remove` of another node of its zone must finish, using
the zone's third node.

The script first waits for three rebuild delays, and reports whether the hung node's replicas were
rebuilt. With --rebuild the other node is killed instead of removed, and its replicas must be
rebuilt. --control kills the first node instead of stalling its disk. It needs a C compiler.
"""

import subprocess
import sys
import time
from pathlib import Path

import rig

NODE_COUNT, FAULTY_NODE, REMOVED_NODE = 9, 5, 8


def run(cluster):
    library, stall_file = cluster.root / "stall_sync.so", cluster.root / "stall"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stall_sync.c")],
        check=True,
    )
    cluster.environments[FAULTY_NODE] = {"LD_PRELOAD": str(library), "STALL_FILE": str(stall_file)}
    cluster.form()
    faulty_id = next(
        member["id"]
        for member in cluster.get_status()["nodes"]
        if cluster.get_node(member["address"]) == FAULTY_NODE
    )

    def count_replicas():
        return sum(
            faulty_id in partition["target"] for partition in cluster.get_status()["partitions"]
        )

    rig.log_step("replicas assigned to the faulty node:", count_replicas())
    if rig.IS_CONTROL:
        cluster.signal_nodes([FAULTY_NODE])
    else:
        stall_file.touch()
    assert (
        cluster.run_cli(
            "append", *(word for index in range(200) for word in (f"agent-{index}", "record"))
        ).returncode
        == 0
    ), "append failed"
    time.sleep(30)
    assert rig.IS_CONTROL or any(
        member["disk"] == "stalled" for member in cluster.get_status()["nodes"]
    ), "no disk has stalled"
    rig.log_step("after three rebuild delays:", count_replicas())
    if "--rebuild" in sys.argv:
        cluster.signal_nodes([REMOVED_NODE])
        cluster.wait_healthy(60)
        status = cluster.get_status()
        if incomplete_count := sum(
            len(partition["replicas"]) < 3 for partition in status["partitions"]
        ):
            return (
                f"after six rebuild delays, {incomplete_count} partitions have two voters; "
                f"status says: {status['summary']}"
            )
        return None
    result = cluster.run_cli("node", "remove", cluster.get_addresses([REMOVED_NODE]), timeout=60)
    rig.log_step(
        "node remove exited with",
        result.returncode,
        "and the faulty node is assigned",
        count_replicas(),
    )
    if result.returncode != 0:
        return (
            f"node remove has not finished after 60 s; status says: "
            f"{cluster.get_status()['summary']}"
        )


rig.run_test(run, NODE_COUNT, options=["--rebuild-delay", "10s"])
