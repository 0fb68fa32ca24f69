#!/usr/bin/env python3
"""500 tenants each have a `max_bytes` rule that they never reach. The size histograms exhaust the
heap of one node after another.

--control has the same load under one rule. TEST_MAX_RAM (default 200m) is each node's memory,
TEST_PARTITION_COUNT (default 48) and TEST_RULE_COUNT (default 500) scale the cluster.
"""

from rig import (
    IS_CONTROL,
    Cluster,
    log_step,
    os,
    run_scenario,
    tandemlog,
    time,
    try_commit,
    wait_until,
)

PARTITION_COUNT = int(os.environ.get("TEST_PARTITION_COUNT", 48))
RULE_COUNT = int(os.environ.get("TEST_RULE_COUNT", 500))


async def run():
    cluster = Cluster(3, max_ram=os.environ.get("TEST_MAX_RAM", "200m")).form_cluster(
        "--partitions", str(PARTITION_COUNT)
    )
    record_count = 0
    async with tandemlog.connect(cluster.get_addresses(), commit_timeout=20) as client:
        for tenant in range(1 if IS_CONTROL else RULE_COUNT):
            await client.run_admin_command(
                "retention", {"prefix": "t" if IS_CONTROL else f"t{tenant}/", "max_bytes": 10**10}
            )
        log_step("the rules are set")
        deadline = time.monotonic() + int(os.environ.get("TEST_WAIT_SECONDS", 90))
        while time.monotonic() < deadline and all(map(cluster.is_running, range(3))):
            transaction = tandemlog.Transaction()
            for tenant in range(RULE_COUNT):
                transaction.append(
                    f"t{tenant}/{record_count // RULE_COUNT % (2 * PARTITION_COUNT)}", "x"
                )
            record_count += RULE_COUNT * (await try_commit(client, transaction, 10) == "committed")
    log_step(record_count, "records of one byte; the load has ended")
    wait_until(lambda: sum(map(cluster.is_running, range(3))) < 2, 30)
    exited_nodes = [node for node in range(3) if not cluster.is_running(node)]
    for node in exited_nodes:
        log_step(
            f"node {node} exited with {cluster.processes[node].returncode}:",
            cluster.read_output(node).splitlines()[-1],
        )
    if exited_nodes:
        cluster.start_nodes(*exited_nodes)
        wait_until(lambda: sum(map(cluster.is_running, range(3))) < 2, 40)
        log_step(
            "exited again after a restart without load:",
            [node for node in range(3) if not cluster.is_running(node)],
        )
    return exited_nodes, f"nodes that exited: {exited_nodes}"


run_scenario(run)
