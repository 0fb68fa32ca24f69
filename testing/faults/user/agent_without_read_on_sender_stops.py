"""A deleted sender must not stop an example Agent whose token may not read the senders.

The token has read and sender on the inbox, and append on the senders. One sender is deleted before
its input is answered, and another sender then needs a reply. The agent restarts after each exit.
--control leaves out the deletion. --read also grants read on the senders. --mode closed closes the
sender instead.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, "testing/faults/clients")
from host_rig import IS_CONTROL, get_host_command, get_option, log_step, run_scenario, wait_until
from secured_servers import SecuredServers


def run_case():
    servers = SecuredServers()
    servers.form_cluster([0], "--partitions", "4")
    sender_rights = "append,read" if "--read" in sys.argv else "append"
    token = servers.create_token(
        "agent", "--allow", "read,sender:inbox/", "--allow", f"{sender_rights}:users/"
    )
    is_closed = get_option("--mode", "") == "closed"
    for sender in "users/first", "users/other":
        transaction = {"sender": sender, "appends": [{"stream": "inbox/1", "data": "question"}]}
        if is_closed and sender == "users/first" and not IS_CONTROL:
            transaction["close"] = [sender]
        (result,) = servers.commit_transactions(0, [transaction])
        assert result["status"] == "committed", result
    if not (IS_CONTROL or is_closed):
        assert servers.show_command([0], "append", "users/first", "history").returncode == 0
        assert servers.show_command([0], "delete", "users/first").returncode == 0

    def has_reply():
        return bool(servers.read_records(0, ["users/other"]))

    source = Path(__file__).resolve().parent / "TokenAgent.java"
    command = [*get_host_command("agent")[:-1], source, servers.get_address(0), token]
    exit_count = 0
    while exit_count < 3 and not has_reply():
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as agent:
            wait_until(lambda agent=agent: agent.poll() is not None or has_reply(), 40)
            has_exited = agent.poll() is not None
            agent.kill()
            log_step(agent.stderr.read()[:400])
        assert has_exited or has_reply(), "the agent has neither exited nor replied"
        exit_count += has_exited
    return not has_reply(), f"{exit_count} exits; the other sender has a reply: {has_reply()}"


run_scenario(run_case)
