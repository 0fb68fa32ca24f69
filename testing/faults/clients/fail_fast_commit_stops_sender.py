"""`tandem commit --fail-fast` stops senders for good, although that option lets them go on.

A quota refuses lines of 20 senders for some seconds, and is then removed. Each sender's next line
must commit. The command shares one processor with a busy process, so that a refusal sometimes
arrives before its input thread runs again. With --restart there is no busy process, and the node
restarts once during the refusals, for much less than the timeout of 60 s. --control sets no quota.
"""

import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter

import client_rig as rig

SENDERS = [f"team/agent-{index}" for index in range(20)]
HAS_RESTART = "--restart" in sys.argv


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "6")
    prefix = [] if HAS_RESTART else ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    if prefix:
        rig.start_process([*prefix, sys.executable, "-c", "while True: pass"])
    command = rig.JsonProcess(
        [*prefix, rig.TANDEM, "commit", "--fail-fast", "--servers", servers.get_address(0)],
        stdin=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    line_count = 0
    is_load_ended = threading.Event()

    def send_round():
        nonlocal line_count
        for sender in SENDERS:
            line = json.dumps({"appends": [{"stream": sender, "data": "value"}]})
            print(line, file=command.process.stdin, flush=True)
            line_count += 1

    def send_rounds():
        while not is_load_ended.wait(0.01):
            send_round()

    def run_quota_command(*arguments):
        if not rig.IS_CONTROL:
            result = servers.run_command([0], "quota", *arguments, "--prefix", "team/")
            assert result.returncode == 0, result.stderr

    load = threading.Thread(target=send_rounds, daemon=True)
    load.start()
    assert rig.wait_until(lambda: command.events, 30), "the command printed no result"
    run_quota_command("set", "--record-rate", "20")
    time.sleep(4 if HAS_RESTART else 20)
    if HAS_RESTART:
        servers.kill_nodes([0])
        servers.start_nodes([0], join=[0])
        assert servers.wait_healthy(0), "the node is not healthy"
    run_quota_command("remove")
    is_load_ended.set()
    load.join()
    assert rig.wait_until(lambda: len(command.events) == line_count, 70), "results are missing"
    time.sleep(3)
    error_counts = dict(Counter(command.list_values("error")))
    assert rig.IS_CONTROL or "QUOTA_EXCEEDED" in error_counts, "no line was refused"
    send_round()
    command.process.stdin.close()
    command.wait_for_exit(70)
    failures = [event for event in command.events[-len(SENDERS) :] if "error" in event]
    return bool(failures), (
        f"after the errors {error_counts}, {len(failures)} of {len(SENDERS)} senders cannot"
        f" commit on "
        f"the healthy cluster{': ' + failures[0]['message'] if failures else ''}"
    )


rig.run_scenario(run_case)
