"""Closed senders must not make the example Agent compute its whole backlog again for each of them.

The inbox has 400 inputs of different senders, and every second sender has closed its stream. The
responder may be called three times per input. --control closes none.
"""

import subprocess
from pathlib import Path

from host_rig import IS_CONTROL, Servers, get_host_command, run_scenario, wait_until

INPUT_COUNT = 400


def run_case():
    servers = Servers()
    servers.form_cluster([0], "--partitions", "4")
    transactions = [
        {
            "sender": f"jobs/{index}",
            "appends": [{"stream": "inbox/1", "data": "question"}],
            **({} if IS_CONTROL or index % 2 else {"close": [f"jobs/{index}"]}),
        }
        for index in range(INPUT_COUNT)
    ]
    results = servers.commit_transactions(0, transactions)
    assert all(result["status"] == "committed" for result in results), results[0]

    def get_position():
        state = servers.call_http(0, "GET", "/v1/stat?stream=inbox/1")[1][0]
        return int(state["cursors"].get("position", 0))

    source = Path(__file__).resolve().parent / "CountingAgent.java"
    command = [*get_host_command("agent")[:-1], source, servers.get_address(0)]
    output_path = servers.root / "calls"
    with output_path.open("w") as output:
        agent = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: get_position() == INPUT_COUNT, 90)
        finally:
            agent.kill()
            agent.wait()
    call_count = output_path.read_text().count("call")
    assert call_count, "the agent has not started"
    return call_count > 3 * INPUT_COUNT, (
        f"{call_count} calls of the responder; the position is {get_position()} of {INPUT_COUNT}"
    )


run_scenario(run_case)
