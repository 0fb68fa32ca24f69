"""A node must keep its id after large damage to its store (docs/internals/repair.md, Repair of the
store).

Nodes 2 and 3 are stopped. Node 2 starts at a new address, and then node 3 starts. This is repeated
up to 8 times, until node 3 has no `store.backup`. The files of node 3's store are then overwritten
with zeros. Each sync of node 3 takes SYNC_DELAY_MS (30 by default) longer. --one-replica gives each
partition one replica, so that only its own log can restore it. --control restarts node 2 at its old
address, 3 times. Needs a C compiler.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from operator_rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

# isort: split
from cluster_identity import set_cluster

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(100)]


def get_node_ids(servers):
    return sorted(node["id"] for node in servers.get_status(0).get("nodes", []))


def check_store_repair():
    servers = Servers()
    library_path = servers.root / "slow_sync.so"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            library_path,
            Path(__file__).with_name("slow_sync.c"),
            "-ldl",
        ],
        check=True,
    )
    environment = {
        "LD_PRELOAD": str(library_path),
        "SYNC_DELAY_MS": os.environ.get("SYNC_DELAY_MS", "30"),
    }
    servers.start_nodes([2], environment=environment)
    servers.form_cluster(
        NODES, "--partitions", "6", "--replicas", "1" if "--one-replica" in sys.argv else "3"
    )
    records = servers.commit_exchanges(0, "before", 100, STREAMS)
    assert len(records) == 200
    directory = servers.get_data_directory(2) / "tandem"
    for index in range(3 if IS_CONTROL else 8):
        if not (directory / "store.backup").exists():
            break
        servers.stop_nodes([1, 2])
        if not IS_CONTROL:
            servers.ports[1] = BASE_PORT + 10 + index
            # Without the command, the moved node would wait for the stopped one.
            set_cluster([servers.get_data_directory(1)], servers.cluster_id)
        servers.start_nodes([1])
        assert wait_until(lambda: servers.call_http(1, "GET", "/ready")[0] == 200, 30)
        time.sleep(2)
        servers.start_nodes([2], environment=environment)
        assert servers.wait_healthy(1)
        time.sleep(3)
        log_step(
            f"restart {index + 1}: store.backup exists: {(directory / 'store.backup').exists()}"
        )
    servers.stop_nodes([2])
    log_step(f"after the stop, store.backup exists: {(directory / 'store.backup').exists()}")
    for path in (directory / "store").iterdir():
        path.write_bytes(bytes(path.stat().st_size))
    servers.start_nodes([2])
    servers.wait_healthy(2, 30)
    log_step(servers.get_status(0).get("summary"))
    for line in servers.read_log(2).splitlines():
        if "store.backup" in line or " ERROR " in line or "uarantin" in line:
            print(line[:330])
    is_readable = servers.read_records(0, STREAMS) == records
    node_ids = get_node_ids(servers)
    return (
        node_ids != [1, 2, 3] or not is_readable,
        f"after the damage, the members are {node_ids}; all records can be read: {is_readable}",
    )


run_scenario(check_store_repair)
