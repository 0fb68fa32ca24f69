"""Nodes that were declared lost must stop serving if their join list leads to the survivors.

Two of three nodes are lost, the third is recovered, and two new nodes join. The survivor's disk is
then replaced, or with --move its address changes. The lost nodes return with the current join list.
--control leaves the survivor as it is.

--members-stopped keeps the survivor's disk, and stops all members while the lost nodes run.
--move-before-recovery keeps that disk too, and changes the survivor's address before `recover`.
--old-join-list starts the lost nodes with the join list that they had before the loss.

With the last option and one of the two before it, the lost nodes can reach no member, and so may
serve. They must stop within 5 s of the time from which a member can reach them, stay stopped after
a restart, and keep what they have acknowledged on their disks. The cluster must be unchanged.
--strict does not accept the detection, and fails if they acknowledge any record.
"""

import sys
import time
from pathlib import Path

from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

DETECTION_SECONDS = 5
LOST_NODES = [1, 2]
CURRENT_NODES = [0, 3, 4]
STREAMS = [f"agent-{index}" for index in range(20)]
STOPPED_MEMBERS = CURRENT_NODES if "--members-stopped" in sys.argv and not IS_CONTROL else []
MOVES_BEFORE_RECOVERY = "--move-before-recovery" in sys.argv and not IS_CONTROL


def commit_on_lost_nodes(servers, tag, seconds):
    acknowledged, deadline = {}, time.monotonic() + seconds
    while time.monotonic() < deadline:
        acknowledged |= servers.commit_exchanges(1, f"{tag}-{len(acknowledged)}", 1, STREAMS, 2)
        time.sleep(0.05)
    return acknowledged


def check_detection(servers, expected_records, start_lost_nodes):
    assert wait_until(lambda: all(map(servers.get_status, LOST_NODES)), 40), "no lost node runs"
    acknowledged = commit_on_lost_nodes(servers, "returned", DETECTION_SECONDS)
    if STOPPED_MEMBERS:
        servers.start_nodes(STOPPED_MEMBERS, join=CURRENT_NODES)
        assert wait_until(lambda: servers.get_status(0), 40), "the survivor has no status"
        acknowledged |= commit_on_lost_nodes(servers, "reachable", DETECTION_SECONDS)
    late_count = len(commit_on_lost_nodes(servers, "late", 4))
    assert servers.wait_healthy(0), "the cluster is not healthy"
    is_unchanged = servers.read_records(0, STREAMS) == expected_records

    servers.kill_nodes(CURRENT_NODES + LOST_NODES)
    start_lost_nodes()
    are_removed = wait_until(
        lambda: all("was removed" in str(servers.get_status(node)) for node in LOST_NODES), 40
    )
    late_count += len(commit_on_lost_nodes(servers, "restarted", 4))
    segments = Path(servers.get_data_directory(1)).glob("tandem/log/*.segment")
    log_bytes = b"".join(segment.read_bytes() for segment in sorted(segments))
    erased_count = sum(data.encode() not in log_bytes for data in acknowledged.values())
    return (
        late_count or erased_count or not are_removed or not is_unchanged,
        f"the lost nodes acknowledged {len(acknowledged)} records before the detection, of which "
        f"{erased_count} are erased, and {late_count} after it; they report their removal: "
        f"{are_removed}; the cluster is unchanged: {is_unchanged}",
    )


def check_return():
    servers = Servers()
    servers.form_cluster([0, *LOST_NODES], "--partitions", "6")
    assert servers.commit_exchanges(0, "before-loss", 20, STREAMS)
    old_join_list = servers.get_addresses([0, *LOST_NODES])
    servers.kill_nodes(LOST_NODES)
    if MOVES_BEFORE_RECOVERY:
        servers.stop_nodes([0])
        servers.ports[0] = BASE_PORT + 20
        servers.set_cluster([0], servers.cluster_id)
        servers.start_nodes([0], join=CURRENT_NODES)
        assert wait_until(lambda: servers.get_status(0), 40), "the moved survivor has no status"
    arguments = ["--lost", servers.get_addresses(LOST_NODES), "--accept-data-loss"]
    assert wait_until(
        lambda: servers.show_command([0], "partition", "recover", *arguments).returncode == 0,
        30 if MOVES_BEFORE_RECOVERY else 0,
    )
    servers.start_nodes([3, 4], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the recovered cluster is not healthy"

    servers.stop_nodes([0])
    if "--move" in sys.argv and not IS_CONTROL:
        servers.ports[0] = BASE_PORT + 20
    elif not (IS_CONTROL or STOPPED_MEMBERS or MOVES_BEFORE_RECOVERY):
        servers.delete_data([0])
    servers.start_nodes([0], join=CURRENT_NODES)
    assert servers.wait_healthy(0), "the cluster is not healthy after the survivor's restart"

    def start_lost_nodes():
        if "--old-join-list" in sys.argv:
            servers.start_nodes(LOST_NODES, join=(), options=["--join", old_join_list])
        else:
            servers.start_nodes(LOST_NODES, join=CURRENT_NODES)

    expected_records = servers.read_records(0, STREAMS)
    servers.stop_nodes(STOPPED_MEMBERS)
    start_lost_nodes()
    is_isolated = "--old-join-list" in sys.argv and (STOPPED_MEMBERS or MOVES_BEFORE_RECOVERY)
    if is_isolated and "--strict" not in sys.argv:
        return check_detection(servers, expected_records, start_lost_nodes)
    acknowledged = commit_on_lost_nodes(servers, "returned", 15)
    for node in (0, 1):
        log_step(f"node {node}:", servers.get_status(node).get("summary"))
    log_step("/ready of a lost node:", servers.call_http(1, "GET", "/ready")[0])
    if STOPPED_MEMBERS:
        servers.start_nodes(STOPPED_MEMBERS, join=CURRENT_NODES)
        assert servers.wait_healthy(0), "the cluster is not healthy after the members' restart"
    lost_count = len(acknowledged.items() - servers.read_records(0, STREAMS).items())
    return lost_count, f"the lost nodes acknowledged {lost_count} records that the cluster lacks"


run_scenario(check_return)
