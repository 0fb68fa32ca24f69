"""One line of an HTTP batch gets the final PERMISSION_DENIED, and its sender's later lines never
commit, although they are called retryable.

A sender posts 10 lines, of which the third writes to a stream that its token may not write. It
repeats the request while a line has a retryable error. --control makes the third line fail with
another final error, CONDITION_FAILED.
"""

import json
import subprocess

from secured_servers import IS_CONTROL, TANDEM, SecuredServers, log_step, run_scenario

LINE_COUNT = 10
FAILING_INDEX = 2
MAX_REQUEST_COUNT = 5


def create_body(sender):
    lines = []
    for index in range(LINE_COUNT):
        result = {"stream": f"inbox/{index}", "data": "result"}
        if index == FAILING_INDEX:
            result |= {"expected_offset": 99} if IS_CONTROL else {"stream": "other/inbox"}
        appends = [{"stream": sender, "data": "receipt"}, result]
        lines.append(json.dumps({"appends": appends, "idempotency_key": f"k{index}"}))
    return "\n".join(lines)


def run_case():
    servers = SecuredServers()
    servers.form_cluster(range(3))
    grants = ["--allow", "append,sender:agent/", "--allow", "append:inbox/"]
    token = servers.create_token("agent", *grants)
    command = subprocess.run(
        [TANDEM, "commit"],
        input=create_body("agent/command"),
        capture_output=True,
        text=True,
        timeout=60,
        env=servers.get_token_environment(token),
    )
    command_count = command.stdout.count('"committed"')
    assert command_count == LINE_COUNT - 1, command.stdout
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/x-ndjson"}
    for index in range(MAX_REQUEST_COUNT):
        status, results = servers.call_http(
            index % 3, "POST", "/v1/commit", create_body("agent/http"), headers
        )
        assert status == 200, results
        log_step([result.get("error", "committed") for result in results])
        if not any(result.get("retryable") for result in results):
            break
    [state] = servers.call_http(0, "GET", "/v1/stat?stream=agent/http")[1]
    return state["next_offset"] != LINE_COUNT - 1, (
        f"`tandem commit` stored {command_count} of {LINE_COUNT} lines, and {index + 1} HTTP "
        f"requests stored {state['next_offset']}; the last result was {results[-1]}"
    )


run_scenario(run_case)
