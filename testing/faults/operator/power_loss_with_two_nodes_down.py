"""Partitions whose replicas all run must serve after a power loss, although two nodes stay down.

--control restarts the same nodes without a reboot.
"""

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2, 3, 4, 5]
RUNNING_NODES = NODES[:4]


def count_commits(servers: Servers) -> int:
    transactions = [{"appends": [{"stream": f"s{index}", "data": "x"}]} for index in range(100)]
    results = servers.commit_transactions(0, transactions, seconds=5)
    return sum(result.get("status") == "committed" for result in results)


def check_partitions() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES)
    assert wait_until(lambda: count_commits(servers) == 100, 30)
    servers.kill_nodes(NODES)
    if not IS_CONTROL:
        servers.clear_continuity(NODES)
    servers.start_nodes(RUNNING_NODES)
    commit_count = wait_until(lambda: count_commits(servers), 45)
    log_step(servers.get_status(0)["summary"])
    return commit_count == 0, f"{commit_count} of 100 streams accept a record with 4 of 6 nodes"


run_scenario(check_partitions)
