"""After a restore of the data directories, a running host never answers the inputs of the copy.

The copy has 20 waiting inputs. The host answers them, and the documented restore then removes the
replies and resets the positions. The host must answer them again, or end with an error.

--language python|java|typescript selects the host.
--closed also closes each inbox after the copy, so that its follow has ended before the restore.
--control restarts the host after the restore.
"""

import sys

from host_rig import IS_CONTROL, Host, Servers, get_option, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
INBOXES = [f"inbox/{index}" for index in range(20)]
OBSERVATION_SECONDS = 45


def count_replies(servers):
    return len(servers.read_records(0, ["replies"]) or {})


def start_cluster(servers):
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0, 90), "the cluster is not healthy"


def commit_all(servers, transactions):
    results = servers.commit_transactions(0, transactions)
    assert all(result["status"] == "committed" for result in results), results


def run_case():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    gate_file = servers.root / "gate"
    host_arguments = [get_option("--language", "python"), servers.get_addresses(NODES), gate_file]
    host = Host(servers, *host_arguments)
    inputs = [
        {"sender": "replies", "appends": [{"stream": name, "data": name}]} for name in INBOXES
    ]
    commit_all(servers, inputs)

    log_step("copying the data directories while the handlers run")
    servers.stop_nodes(NODES)
    for node in NODES:
        assert servers.copy_data(node, 10 + node) == 0
    start_cluster(servers)
    gate_file.touch()
    assert wait_until(lambda: count_replies(servers) == len(INBOXES), 60), "replies are missing"
    if "--closed" in sys.argv:
        commit_all(servers, [{"close": [name]} for name in INBOXES])

    log_step("restoring the data directories")
    servers.stop_nodes(NODES)
    for node in NODES:
        assert servers.copy_data(10 + node, node) == 0
    servers.set_cluster(NODES, servers.cluster_id)
    start_cluster(servers)
    if "--closed" in sys.argv:
        commit_all(servers, inputs)
    expected_count = len(INBOXES) * (2 if "--closed" in sys.argv else 1)
    if IS_CONTROL:
        host.close()
        host = Host(servers, *host_arguments)

    def is_settled():
        return count_replies(servers) == expected_count or not host.is_running()

    has_settled = wait_until(is_settled, OBSERVATION_SECONDS)
    servers.show_command(NODES, "lag", "--prefix", "inbox/", "--cursor", "hosts", "--limit", "2")
    log_step("the host's log:", repr(host.read_log()[-500:]))
    state = "runs" if host.is_running() else "has ended"
    verdict = (
        f"{count_replies(servers)} of {expected_count} inputs have a reply, and the host {state}"
    )
    return not has_settled, verdict


run_scenario(run_case)
