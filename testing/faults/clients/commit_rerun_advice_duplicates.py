"""`tandem commit` advises to "run the command again from that line on", which stores duplicates.

The input has lines of two senders in turn, without keys. One sender's first line is dropped at a
full quota, and the other sender goes on. After the quota's removal, the input is run again from the
line that was dropped. The case passes if the command no longer gives that advice, or if following
it stores each line once. --control has only the first sender.
"""

import json
import os
import subprocess
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, run_scenario, wait_until

ADVICE = "run the command again from that line on"
SENDERS = ["tenant/a"] if IS_CONTROL else ["tenant/a", "other/b"]
LINE_COUNT = 20


def run_commit(servers, lines, pause_seconds=0):
    """Returns the results. The input pauses after its first line, as that of a pipe can."""
    with subprocess.Popen(
        [TANDEM, "commit", "--timeout", "2s", "--servers", servers.get_address(0)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as command:
        command.stdin.write(lines[0])
        command.stdin.flush()
        time.sleep(pause_seconds)
        output, _ = command.communicate("".join(lines[1:]), 60)
    return [json.loads(line) for line in output.splitlines()]


def run_case():
    servers = Servers()
    servers.form_cluster(range(3))
    filler = {"appends": [{"stream": "tenant/filler", "data": os.urandom(100_000).hex()}]}
    options = ["--prefix", "tenant/"]
    assert servers.run_command([0], "quota", "set", *options, "--max-stored", "1MB").returncode == 0
    assert wait_until(lambda: servers.call_http(0, "POST", "/v1/commit", filler)[0] == 429, 60)
    time.sleep(2)
    lines = [
        json.dumps({"appends": [{"stream": SENDERS[index % len(SENDERS)], "data": str(index)}]})
        + "\n"
        for index in range(LINE_COUNT)
    ]
    errors = [result for result in run_commit(servers, lines, 6) if "error" in result]
    assert errors, "no line failed"
    assert all(error["status"] == "failed" for error in errors), "an outcome is unknown"
    assert servers.run_command([0], "quota", "remove", *options).returncode == 0
    time.sleep(2)
    first_line = min(error["line"] for error in errors)
    if any(ADVICE in error["message"] for error in errors):
        repeated_lines = lines[first_line - 1 :]
    else:
        numbers = sorted(error["line"] for error in errors if error["retryable"])
        repeated_lines = [lines[number - 1] for number in numbers]
    assert not any("error" in result for result in run_commit(servers, repeated_lines))
    values = list(servers.read_records(0, SENDERS).values())
    duplicate_count = len(values) - len(set(values))
    return duplicate_count > 0 or len(values) != LINE_COUNT, (
        f"after a run from line {first_line}, {duplicate_count} of {LINE_COUNT} lines were stored "
        f"twice; the advice was: {errors[-1]['message']}"
    )


run_scenario(run_case)
