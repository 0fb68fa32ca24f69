"""`partition recover` without --accept-data-loss must change nothing.

All nodes are stopped, and node 3 starts alone at a new address, where it waits for its peers.
`recover --lost 1,2` runs without the flag. Nodes 1 and 2 then return, and the records are compared.
--control runs `status` instead.
"""

import time

from operator_rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(100)]


def check_dry_run():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    records = servers.commit_exchanges(0, "before", 100, STREAMS)
    servers.stop_nodes(NODES)
    servers.ports[2] = BASE_PORT + 12
    servers.start_nodes([2])
    assert wait_until(lambda: servers.get_status(2).get("state") == "unavailable", 30), (
        "node 3 does not wait"
    )
    backup_path = servers.get_data_directory(2) / "tandem/store.backup"
    stored_values = backup_path.read_bytes()
    servers.show_command(
        [2], *(["status"] if IS_CONTROL else ["partition", "recover", "--lost", "1,2"])
    )
    time.sleep(2)
    has_changed = backup_path.read_bytes() != stored_values
    servers.start_nodes([0, 1])
    is_intact = bool(servers.wait_healthy(0)) and servers.read_records(2, STREAMS) == records
    log_step("healthy with all records after the return of nodes 1 and 2:", is_intact)
    return (
        has_changed or not is_intact,
        f"the command changed the stored values: {has_changed}; the cluster is intact: {is_intact}",
    )


run_scenario(check_dry_run)
