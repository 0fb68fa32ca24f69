"""Volumes that are mounted again while their ids are `replaced` must take back their replicas.

Two of three nodes start without their volumes, a few seconds apart, while one partition is too
large to be rebuilt in that time. The operator then follows docs/operations.md: stop them, mount the
volumes and start them. --control starts both without their volumes at the same time.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]
UNMOUNTED_NODES = [1, 2]
STREAMS = [f"agent-{index}" for index in range(40)]


def list_replaced_ids(servers):
    members = servers.get_status(0).get("nodes", [])
    return [member["id"] for member in members if member["state"] == "replaced"]


def check_remount():
    # The low rate stands for a partition of several GB at the default rate.
    servers = Servers(["--catch-up-rate", "1MiB"])
    servers.form_cluster(NODES, "--partitions", "6")
    acknowledged = servers.commit_exchanges(0, "mounted", 100, STREAMS)
    for _ in range(20):
        assert servers.commit_exchanges(0, "large", 40, ["large"], padding=50_000)
    assert servers.wait_healthy(0)

    for nodes in [UNMOUNTED_NODES] if IS_CONTROL else [[node] for node in UNMOUNTED_NODES]:
        servers.stop_nodes(nodes)
        for node in nodes:
            servers.get_data_directory(node).rename(servers.root / f"volume-{node}")
        servers.start_nodes(nodes)
        time.sleep(10)
    log_step("replaced ids:", list_replaced_ids(servers), servers.get_status(0)["summary"])
    assert IS_CONTROL or len(list_replaced_ids(servers)) == 2, "expected two replaced ids"

    servers.stop_nodes(UNMOUNTED_NODES)
    for node in UNMOUNTED_NODES:
        servers.get_data_directory(node).rename(servers.root / f"mount-point-{node}")
        (servers.root / f"volume-{node}").rename(servers.get_data_directory(node))
    servers.start_nodes(UNMOUNTED_NODES)
    if not servers.wait_healthy(0, 30):
        servers.show_command([0], "status", "--partitions")
        return True, f"30 s after the remount: {servers.get_status(0).get('summary')}"
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"healthy, and {lost_count} of {len(acknowledged)} records lost"


run_scenario(check_remount)
