"""After starts on unmounted volumes, the advice of `status` must bring back every record.

Two of three nodes start without their volumes, a few seconds apart, while one partition is too
large to be rebuilt in that time. The operator then mounts the disks that `status` names.
--both first mounts both volumes, against that advice. --reboot makes each restart a reboot.
--control starts both without their volumes at the same time.
"""

import re
import sys
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
UNMOUNTED_NODES = [1, 2]
REBOOTS = "--reboot" in sys.argv
STREAMS = [f"agent-{index}" for index in range(40)]


def list_replaced_ids(servers):
    members = servers.get_status(0).get("nodes", [])
    return [member["id"] for member in members if member["state"] == "replaced"]


def swap_disks(servers, nodes):
    """Restarts each node on the directory that is hidden: its volume or its mount point."""
    servers.stop_nodes(nodes)
    servers.clear_continuity(nodes if REBOOTS else [])
    for node in nodes:
        visible = servers.get_data_directory(node).rename(servers.root / "visible")
        (servers.root / f"volume-{node}").rename(servers.get_data_directory(node))
        visible.rename(servers.root / f"volume-{node}")
    servers.start_nodes(nodes)


def find_advised_nodes(servers):
    status = servers.get_status(0)
    log_step(status["summary"])
    advice = re.search(r"the data of nodes? (.*) still exists", status["summary"])
    ids = advice[1].split(", ") if advice else []
    addresses = [member["address"] for member in status["nodes"] if str(member["id"]) in ids]
    return [node for node in NODES if servers.get_address(node) in addresses]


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
        servers.clear_continuity(nodes if REBOOTS else [])
        for node in nodes:
            servers.get_data_directory(node).rename(servers.root / f"volume-{node}")
        servers.start_nodes(nodes)
        time.sleep(10)
        if nodes == UNMOUNTED_NODES[:1]:
            # One of the volumes lacks these records.
            records = servers.commit_exchanges(0, "unmounted", 100, STREAMS)
            assert records, "expected commits with one volume unmounted"
            acknowledged |= records
    log_step("replaced ids:", list_replaced_ids(servers), servers.get_status(0)["summary"])
    assert IS_CONTROL or len(list_replaced_ids(servers)) == 2, "expected two replaced ids"

    if "--both" in sys.argv:
        swap_disks(servers, UNMOUNTED_NODES)
        servers.wait_healthy(0, 20)
    # Disks without proof also need the vote of a mount point, which takes one more step.
    for _ in range(3 if REBOOTS else 2):
        swap_disks(servers, UNMOUNTED_NODES if IS_CONTROL else find_advised_nodes(servers))
        if is_available := wait_until(
            lambda: servers.get_status(0).get("state") in ("healthy", "degraded"), 30
        ):
            break
    # The large partition's rebuild takes 80 s. The control needs none.
    if not is_available or not servers.wait_healthy(0, 30 if IS_CONTROL else 240):
        servers.show_command([0], "status", "--partitions")
        return True, f"after the remount: {servers.get_status(0).get('summary')}"
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"healthy, and {lost_count} of {len(acknowledged)} records lost"


run_scenario(check_remount)
