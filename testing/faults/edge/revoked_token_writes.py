"""A node that missed a revocation must refuse the token's writes (docs/operations/security.md,
Threat model).

One node is paused (or killed, with --restart), `token revoke` succeeds, and only then commits are
sent with the token. --control revokes the token while all nodes run.
"""

import signal
import sys
import threading
import time

from rig import IS_CONTROL, Cluster, run_scenario

ROUND_COUNT = 4
CALLER_COUNT = 8
USES_RESTART = "--restart" in sys.argv


def run_round(cluster, index):
    node, other_node = index % cluster.size, (index + 1) % cluster.size
    prefix = f"team-{index}/"
    token = cluster.create_token(f"team-{index}", "--allow", f"append,read,sender,manage:{prefix}")

    def commit_record(stream):
        return cluster.send_request(
            node,
            "POST",
            "/v1/commit",
            {"appends": [{"stream": stream, "data": "x"}]},
            token=token,
            timeout_seconds=20,
        )[0]

    def commit_until_refused(stream):
        deadline = time.monotonic() + 25
        while (status := commit_record(stream)) != 401 and time.monotonic() < deadline:
            statuses.append(status)
            time.sleep(0.002)

    assert commit_record(prefix + "before") == 200
    if not IS_CONTROL:
        cluster.send_signal(node, signal.SIGKILL if USES_RESTART else signal.SIGSTOP)
        time.sleep(2)
    result = cluster.run_cli("token", "revoke", f"team-{index}", nodes=[other_node])
    assert result.returncode == 0, result.stderr
    statuses = []
    streams = [f"{prefix}after-{caller}" for caller in range(CALLER_COUNT)]
    callers = [threading.Thread(target=commit_until_refused, args=[stream]) for stream in streams]
    for caller in callers:
        caller.start()
    time.sleep(1)
    if not IS_CONTROL:
        cluster.start_nodes(node) if USES_RESTART else cluster.send_signal(node, signal.SIGCONT)
    for caller in callers:
        caller.join()
    assert cluster.wait_until_healthy()
    status, records = cluster.request_json(other_node, "POST", "/v1/read", {"streams": streams})
    assert status == 200
    print(
        f"round {index}: {len(records)} records stored with the revoked token, "
        f"{statuses.count(200)} acknowledged"
    )
    return len(records)


def run():
    cluster = Cluster(is_secure=True).form_cluster()
    counts = [run_round(cluster, index) for index in range(1, 1 + ROUND_COUNT)]
    return any(
        counts
    ), f"records that were sent and stored after `token revoke` had returned, by round: {counts}"


run_scenario(run)
