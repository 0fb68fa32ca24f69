"""One rolled-back disk of three must lose no record, also if it predates the other two nodes.

A cluster starts with one node, is backed up, and grows to three. That node then starts on the
backup, before its peers. --peers-running leaves the peers running, and writes from the node's start
on. --control takes the backup after the growth.

--reboot deletes the node's continuity file at the rollback, and changes its join list only if the
cluster refuses to grow without that. --old-join-list also restores the join list of the backup, and
corrects it if the node refuses it. --snapshot keeps the creation time of each file, as a snapshot
of the volume does. --overwrite copies the backup over the existing files.
"""

import sys
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

from rigs.common import restore_directory  # isort: skip

NODES = [0, 1, 2]
BACKUP_NODE = 10
STOPPED_PEERS = [] if "--peers-running" in sys.argv else [1, 2]
USES_REBOOT = "--reboot" in sys.argv
STREAMS = [f"agent-{index}" for index in range(20)]


def grow_cluster(servers, join_list):
    """Returns the first node's join list afterwards."""

    def has_grown():
        status = servers.get_status(0)
        counts = {len(partition["replicas"]) for partition in status.get("partitions", [])}
        return status.get("healthy") and counts == {3}

    def is_refused():
        return "names no other node" in servers.get_status(1).get("summary", "")

    servers.start_nodes([1, 2])
    wait_until(lambda: has_grown() or is_refused(), 60)
    if is_refused():
        log_step(servers.get_status(1)["summary"])
        join_list = NODES
        servers.stop_nodes([0])
        servers.start_nodes([0], join=join_list)
    assert wait_until(has_grown, 60), "the cluster did not grow to three replicas"
    return join_list


def check_rollback():
    servers = Servers()
    join_list = [0]
    servers.start_nodes([0], join=join_list)
    servers.initialize([0], "--replicas", "3")
    if IS_CONTROL:
        join_list = grow_cluster(servers, join_list)
    earlier = servers.commit_exchanges(0, "before-backup", 20, STREAMS)
    servers.stop_nodes([0])
    servers.copy_data(0, BACKUP_NODE)
    join_list = join_list if USES_REBOOT else NODES
    servers.start_nodes([0], join=join_list)
    assert wait_until(lambda: servers.read_records(0, STREAMS), 60)
    if not IS_CONTROL:
        join_list = grow_cluster(servers, join_list)
    earlier |= servers.commit_exchanges(0, "after-backup", 100, STREAMS)

    servers.stop_nodes([0, *STOPPED_PEERS])
    restore_directory(*map(servers.get_data_directory, (BACKUP_NODE, 0)), "--snapshot" in sys.argv)
    if USES_REBOOT:
        servers.clear_continuity([0])
    servers.start_nodes([0], join=[0] if "--old-join-list" in sys.argv else join_list)
    if "--old-join-list" in sys.argv and wait_until(lambda: not servers.is_running(0), 20):
        assert "would serve alone" in servers.read_log(0), "the node has exited for another reason"
        servers.start_nodes([0], join=join_list)
    later, deadline = {}, time.monotonic() + (20 if USES_REBOOT else 8)
    while len(later) < 200 and time.monotonic() < deadline:
        later |= servers.commit_exchanges(0, f"after-rollback-{len(later)}", 20, STREAMS, 2)
        time.sleep(0.01)
    log_step(f"the rolled-back node acknowledged {len(later)} records")
    log_step("it knows that its disk is old:", "has lost synced data" in servers.read_log(0))
    servers.start_nodes(STOPPED_PEERS)
    time.sleep(10)
    lost_counts = []
    for node in NODES:
        records = servers.read_records(node, STREAMS)
        summary = servers.get_status(node).get("summary")
        log_step(f"node {node}: exit code {servers.processes[node].poll()}, {summary}")
        if records is not None:
            counts = [len(part.items() - records.items()) for part in (earlier, later)]
            lost_counts = max(lost_counts, counts)
    if exited_nodes := [node for node in NODES if not servers.is_running(node)]:
        servers.start_nodes(exited_nodes)
        time.sleep(8)
        log_step("running after a restart:", list(filter(servers.is_running, NODES)))
    if not lost_counts:
        return True, f"no node can read the streams, and nodes {exited_nodes} exited"
    return (
        any(lost_counts) or exited_nodes,
        f"lost {lost_counts[0]} of {len(earlier)} records from before the rollback and "
        f"{lost_counts[1]} of {len(later)} from after it; "
        f"{len(earlier.keys() & later.keys())} offsets were acknowledged twice; "
        f"nodes {exited_nodes} exited",
    )


run_scenario(check_rollback)
