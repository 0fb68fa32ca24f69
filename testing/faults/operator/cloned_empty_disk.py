"""Nodes with copies of one data directory that was made before `init` must not each serve as the
whole cluster.

A server runs once on a template machine, and joins no cluster. Three machines are cloned from it,
and get one join list. --control starts them with empty directories.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
TEMPLATE = 9


def check_clones():
    servers = Servers()
    if not IS_CONTROL:
        servers.start_nodes([TEMPLATE], join=[])
        assert wait_until(lambda: "belongs to no cluster" in servers.read_log(TEMPLATE), 30)
        servers.stop_nodes([TEMPLATE])
        for node in NODES:
            assert servers.copy_data(TEMPLATE, node) == 0
    servers.start_nodes(NODES)
    assert wait_until(
        lambda: all("belongs to no cluster" in servers.read_log(node) for node in NODES), 30
    )
    time.sleep(4)
    if (
        servers.show_command(
            NODES, "cluster", "init", "--partitions=48", "--timeout", "20"
        ).returncode
        != 0
    ):
        return False, "init refused"
    time.sleep(10)
    for node in NODES:
        status = servers.get_status(node)
        log_step(
            servers.get_address(node),
            {key: status.get(key) for key in ("cluster_id", "node_id", "state")},
        )

    acknowledged = []
    for node in NODES:
        result = servers.commit_transactions(
            node, [{"appends": [{"stream": "inbox", "data": f"through-{node}"}]}], seconds=5
        )[0]
        if result.get("status") == "committed":
            acknowledged.append((result["offsets"][0], f"through-{node}"))
    records = servers.read_records(0, ["inbox"])
    log_step("acknowledged:", acknowledged, "read:", records)
    missing_count = sum(records.get(("inbox", offset)) != data for offset, data in acknowledged)
    return (
        missing_count > 0,
        f"{missing_count} of {len(acknowledged)} acknowledged records are missing from a read",
    )


run_scenario(check_clones)
