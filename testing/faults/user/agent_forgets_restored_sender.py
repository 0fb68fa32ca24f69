"""The example Agent must answer a sender again whose deleted stream a restore has brought back.

The stream "replies" is deleted by mistake after the copy, and the agent gets one input from it. The
directories are then restored. --control leaves out that input. --mode closed instead closes the
sender, without a restore, and checks that the agent answers others.
"""

import time

from host_rig import IS_CONTROL, Host, Servers, get_option, log_step, run_scenario, wait_until

NODES = [0]


def list_data(servers, stream):
    return list((servers.read_records(0, [stream]) or {}).values())


def start_cluster(servers):
    servers.start_nodes(NODES, join=NODES)
    assert servers.wait_healthy(0, 90), "the cluster is not healthy"


def send_input(servers, data, sender="replies", **fields):
    (result,) = servers.commit_transactions(
        0, [{"sender": sender, "appends": [{"stream": "inbox/1", "data": data}], **fields}]
    )
    assert result["status"] == "committed", result


def run_case():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "4")
    gate_file = servers.root / "gate"
    gate_file.touch()
    host = Host(servers, "agent", servers.get_addresses(NODES), gate_file)
    send_input(servers, "copied")
    assert wait_until(lambda: list_data(servers, "replies") == ["copied"], 30), "no reply"
    if get_option("--mode", "") == "closed":
        gate_file.unlink()
        send_input(servers, "last question", **({} if IS_CONTROL else {"close": ["replies"]}))
        send_input(servers, "other question", "other")
        gate_file.touch()
        exit_count = 0
        while exit_count < 3 and wait_until(lambda host=host: not host.is_running(), 8):
            exit_count += 1
            log_step(host.read_log()[:300])
            host = Host(servers, "agent", servers.get_addresses(NODES), gate_file)
        return not list_data(
            servers, "other"
        ), f"{exit_count} exits; the other sender's replies are {list_data(servers, 'other')}"
    servers.stop_nodes(NODES)
    assert servers.copy_data(0, 10) == 0
    start_cluster(servers)
    gate_file.unlink()
    if not IS_CONTROL:
        send_input(servers, "removed")
    assert servers.show_command(NODES, "delete", "replies").returncode == 0
    gate_file.touch()
    time.sleep(4)
    log_step("restoring the data directories")
    servers.stop_nodes(NODES)
    assert servers.copy_data(10, 0) == 0
    servers.set_cluster(NODES, servers.cluster_id)
    start_cluster(servers)
    time.sleep(5)
    for data in "new-1", "new-2":
        send_input(servers, data)
    wait_until(lambda: "new-2" in list_data(servers, "replies"), 15)
    servers.show_command(NODES, "stat", "inbox/1", "--json")
    log_step("the agent's log:", repr(host.read_log()[-600:]))
    assert host.is_running(), "the agent has exited"
    inputs, replies = list_data(servers, "inbox/1"), list_data(servers, "replies")
    return replies != inputs, f"the inputs are {inputs}, and the replies are {replies}"


run_scenario(run_case)
