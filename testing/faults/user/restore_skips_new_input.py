"""After a restore of the data directories, a group skips an input that was acknowledged after it.

A handler runs for an input that the restore removes. Its reply then commits, and moves the position
past the end of the inbox. The next input must still be answered.

--language python|java|typescript selects the host, and --language agent the example agent.
The reply to the removed input must not commit either.
--control lets the handler finish before the restore.
"""

import time

from host_rig import IS_CONTROL, Host, Servers, get_option, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
OBSERVATION_SECONDS = 20


def list_replies(servers):
    return list((servers.read_records(0, ["replies"]) or {}).values())


def start_cluster(servers):
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0, 90), "the cluster is not healthy"


def send_input(servers, data):
    transaction = {"sender": "replies", "appends": [{"stream": "inbox/1", "data": data}]}
    (result,) = servers.commit_transactions(0, [transaction])
    assert result["status"] == "committed", result


def run_case():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    gate_file = servers.root / "gate"
    gate_file.touch()
    host_arguments = [get_option("--language", "python"), servers.get_addresses(NODES), gate_file]
    host = Host(servers, *host_arguments)
    send_input(servers, "copied")
    assert wait_until(lambda: list_replies(servers) == ["copied"], 30), "no reply"
    servers.stop_nodes(NODES)
    for node in NODES:
        assert servers.copy_data(node, 10 + node) == 0
    start_cluster(servers)
    if not IS_CONTROL:
        gate_file.unlink()
    send_input(servers, "removed")
    time.sleep(5)

    log_step("restoring the data directories")
    servers.stop_nodes(NODES)
    gate_file.touch()
    for node in NODES:
        assert servers.copy_data(10 + node, node) == 0
    servers.set_cluster(NODES, servers.cluster_id)
    start_cluster(servers)
    time.sleep(10)
    servers.show_command(NODES, "stat", "inbox/1")
    log_step("the host's log:", repr(host.read_log()[-400:]))
    # A new host shows that the wrong position is stored, and not only in the old host's memory.
    host.close()
    Host(servers, *host_arguments)
    send_input(servers, "new-1")
    send_input(servers, "new-2")
    assert wait_until(lambda: "new-2" in list_replies(servers), OBSERVATION_SECONDS), (
        "no last reply"
    )
    replies = list_replies(servers)
    inputs = list(servers.read_records(0, ["inbox/1"]).values())
    return replies != inputs, f"the inputs are {inputs}, and the replies are {replies}"


run_scenario(run_case)
