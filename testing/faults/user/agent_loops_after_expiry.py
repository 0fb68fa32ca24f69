"""The example Agent must go on answering after its inbox has expired.

A rule with --max-idle expires the idle inbox, which then gets another input. The agent is also
restarted. --control sets no rule.
"""

from host_rig import IS_CONTROL, Host, Servers, log_step, run_scenario, wait_until

NODES = [0]


def run_case():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "4")

    def list_replies():
        return list((servers.read_records(0, ["replies"]) or {}).values())

    def get_state():
        return servers.call_http(0, "GET", "/v1/stat?stream=inbox/1")[1][0]

    def send_input(data):
        (result,) = servers.commit_transactions(
            0, [{"sender": "replies", "appends": [{"stream": "inbox/1", "data": data}]}]
        )
        assert result["status"] == "committed", result

    def start_agent():
        return Host(servers, "agent", servers.get_addresses(NODES), servers.root)

    host = start_agent()
    send_input("first")
    assert wait_until(lambda: list_replies() == ["first"], 30), "no reply"
    if not IS_CONTROL:
        assert (
            servers.show_command(
                NODES, "retention", "set", "--prefix", "inbox/", "--max-idle", "10s"
            ).returncode
            == 0
        )
        assert wait_until(lambda: get_state()["first_offset"] == 1, 90), "the inbox has not expired"
    send_input("second")
    wait_until(lambda: "second" in list_replies(), 15)
    log_step(get_state(), "running:", host.is_running(), "log:", repr(host.read_log()[-200:]))
    host.close()
    host = start_agent()
    wait_until(lambda: "second" in list_replies(), 10)
    return list_replies() != [
        "first",
        "second",
    ], f"the replies are {list_replies()}; the inbox's cursors are {get_state()['cursors']}"


run_scenario(run_case)
