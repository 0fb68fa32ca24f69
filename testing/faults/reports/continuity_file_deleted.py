#!/usr/bin/env python3
"""After its continuity file is deleted, a node still reports `continuity: ok`, but its restart
counts as a reboot.

systemd-logind deletes a login user's files in /dev/shm at logout. This script deletes those of its
own nodes. One node is then down while another restarts. The control keeps the files.
"""

import time

from rig import IS_CONTROL, Cluster, run_test, wait_until


def test_restart_keeps_proofs():
    cluster = Cluster(3).form_cluster()
    body = {"appends": [{"stream": "agent-1", "data": "x"}]}
    assert cluster.send_request(0, "POST", "/v1/commit", body)[0] == 200
    if not IS_CONTROL:
        for path in cluster.continuity_directory.iterdir():
            path.unlink()
    time.sleep(15)
    continuities = [node["continuity"] for node in cluster.get_status()["nodes"]]
    cluster.stop_nodes(2)
    cluster.stop_nodes(1)
    cluster.start_nodes(1)
    assert wait_until(lambda: cluster.send_request(1, "GET", "/ready")[0] == 200, 60)
    code = cluster.send_request(0, "POST", "/v1/commit?timeout_ms=20000", body, timeout_s=25)[0]
    return (
        continuities == ["ok"] * 3 and code != 200,
        f"continuity was {continuities}; after the restart a commit got {code}; "
        f"{cluster.get_status()['summary'][:110]}",
    )


run_test(test_restart_keeps_proofs)
