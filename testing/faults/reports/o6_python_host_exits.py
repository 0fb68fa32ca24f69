#!/usr/bin/env python3
"""O6: one inbox's ordinary input ends the Python example host, and so stops its healthy agents."""

import os
import subprocess
import sys
import time

from rig import IS_CONTROL, PYTHON_CLIENT_PATH, Cluster, run_test, wait_until

CASES = ["deleted-requester", "trimmed-inbox", "binary-record", "deleted-inbox", "large-reply"]


def test_host_survives():
    cluster = Cluster(1).form_cluster()

    def commit_exchange(sender, inbox, **content):
        body = {"appends": [{"stream": sender, "data": "receipt"}, {"stream": inbox, **content}]}
        assert cluster.send_request(0, "POST", "/v1/commit", body)[0] == 200

    def has_reply(stream):
        return len(cluster.send_request(0, "GET", f"/v1/read?stream={stream}")[1]) == 2

    failures = {}
    for case in CASES:
        inbox, requester = f"{case}/agents/inbox", f"{case}/requester"
        commit_exchange(requester, inbox, data="question")
        if IS_CONTROL:
            pass
        elif case == "deleted-requester":
            assert cluster.run_command("delete", requester).returncode == 0
        elif case == "trimmed-inbox":
            assert cluster.run_command("trim", inbox, "1").returncode == 0
        elif case == "binary-record":
            commit_exchange(requester, inbox, data_base64="/w==")
        elif case == "deleted-inbox":
            assert cluster.run_command("delete", inbox).returncode == 0
        else:
            commit_exchange(
                requester, inbox, data="\u0390" * 800_000
            )  # 1.6 MB, and 4.8 MB in upper case.
        host = cluster.start_child(
            [
                sys.executable,
                "-B",
                "clients/python/examples/agent_host.py",
                cluster.get_addresses(),
                f"{case}/agents/",
            ],
            env=os.environ | {"PYTHONPATH": PYTHON_CLIENT_PATH},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        time.sleep(3)
        commit_exchange(f"{case}/probe", f"{case}/agents/healthy", data="question")
        if not wait_until(lambda case=case: has_reply(f"{case}/probe"), 3):
            host.kill()
            errors = [line.strip(" |\n") for line in host.stderr if "Error" in line]
            failures[case] = errors[-1][:70] if errors else "no reply"
        host.kill()
    return (
        failures,
        f"the healthy agent stopped in {len(failures)} of {len(CASES)} cases: {failures}",
    )


run_test(test_host_survives)
