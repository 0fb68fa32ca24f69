#!/usr/bin/env python3
"""The selected side of a fork must keep a token that it has created.

The log forks between B on one side, and C with the reverted machine A on the other. B's side
creates a token. It is missing on the other side, where an operator creates it again. The operator
then selects B's side with trust-disk. --control gives the second token another name.
"""

import json
import os
import secrets
import sys
import time

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

A, B, C = 0, 1, 2
STREAMS = [f"agent-{index}" for index in range(20)]
# The rig then preserves the continuity file's inode number, as a hypervisor does.
sys.argv.append("--same-inode")


class SecuredCluster(Cluster):
    def __init__(self):
        super().__init__(["--checkpoint-interval", "1s"])
        self.secret = secrets.token_hex(32)
        secret_file = self.root / "secret"
        secret_file.touch(0o600)
        secret_file.write_text(self.secret)
        os.environ["TANDEM_SECRET_FILE"] = str(secret_file)
        self.options += ["--secret-file", str(secret_file)]

    def call_http(self, node, path, body=None, headers=None, timeout=10):
        headers = {"Authorization": f"Bearer {self.secret}"} | (headers or {})
        return super().call_http(node, path, body, headers, timeout)

    def require_command(self, node, *arguments):
        result = self.run_command(node, *arguments)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return result.stdout.strip()

    def append_with_token(self, node, token):
        """Returns the HTTP status."""
        body = json.dumps({"appends": [{"stream": "probe", "data": "record"}]})
        return self.call_http(node, "/v1/commit", body, {"Authorization": f"Bearer {token}"})[0]


def stage_choice():
    cluster = SecuredCluster().form_cluster(4)
    grant = ["--allow", "append,sender:"]
    cluster.commit_records(B, "early", 100, STREAMS)
    cluster.stop_nodes(C)
    time.sleep(2)
    cluster.copy_machine(A, "snapshot")
    token = cluster.require_command(B, "token", "create", "agents", *grant)
    assert cluster.append_with_token(B, token) == 200, "the token is refused"
    assert len(cluster.commit_records(B, "intact", 100, STREAMS)) == 100, "the commits failed"
    time.sleep(3)
    cluster.kill_nodes(A, B)
    cluster.copy_machine("snapshot", A)
    cluster.start_nodes(A, C)
    cluster.wait_until_ready(A, C)
    assert len(cluster.commit_records(C, "lagging", 100, STREAMS)) == 100, "the commits failed"
    for name in ("first", "second", "third" if IS_CONTROL else "agents"):
        cluster.require_command(C, "token", "create", name, *grant)
    time.sleep(2)
    cluster.start_nodes(B)
    assert wait_until(lambda: "forked" in cluster.get_status(C).get("summary", ""), 30), "no fork"
    time.sleep(3)
    cluster.require_command(C, "node", "trust-disk", cluster.get_addresses(B), "--accept-data-loss")
    cluster.require_command(B, "token", "confirm", "--all")
    assert cluster.wait_until_healthy(B), "the cluster is not healthy after the choice"
    time.sleep(5)
    cluster.show_command(B, "token", "list")
    codes = [cluster.append_with_token(node, token) for node in (A, B, C)]
    return codes != [200] * 3, f"commits with the selected side's token get the statuses {codes}"


run_scenario(stage_choice)
