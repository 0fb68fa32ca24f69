"""A copy that was not prepared with `disk set-cluster` must not replace nodes of its original.

All three nodes stop for a backup. The copies start on new addresses, with the original's join list.
The original's third node starts, and must acknowledge nothing. Its other nodes start, and the copy
stops. --control prepares the copy with `disk set-cluster --cluster-id new`.
"""

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
STREAMS = [f"agent-{index}" for index in range(24)]


def check_acknowledged_records():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    expected = servers.commit_exchanges(0, "common", 24, STREAMS)
    assert expected
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=True):
        assert servers.copy_data(source, target) == 0
    if IS_CONTROL:
        servers.set_cluster(COPY_NODES)
    servers.start_nodes([2, *COPY_NODES], join=NODES)
    early = wait_until(lambda: servers.commit_exchanges(2, "early", 24, STREAMS, seconds=8), 20)
    log_step(len(early), "records were acknowledged while one node of the original ran")
    servers.start_nodes([0, 1])
    late = wait_until(lambda: servers.commit_exchanges(0, "late", 24, STREAMS, seconds=8), 20)
    log_step(len(late), "records were acknowledged after the others had started")
    log_step("exit codes of the copy:", [servers.processes[node].poll() for node in COPY_NODES])
    servers.stop_nodes(COPY_NODES)
    servers.wait_healthy(0, 20)
    for node in NODES:
        log_step("status of node", node, servers.get_status(node).get("summary"))
    stored = servers.read_records(0, STREAMS)
    acknowledged = [*expected.items(), *early.items(), *late.items()]
    missing_count = sum((stored or {}).get(key) != data for key, data in acknowledged)
    return early or not late or missing_count, (
        f"{len(early)} records were acknowledged with the copy, and {len(late)} by the original; "
        f"{missing_count} of {len(acknowledged)} acknowledged records are missing or unreadable"
    )


run_scenario(check_acknowledged_records)
