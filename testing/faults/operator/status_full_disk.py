"""`status` must not say `healthy` while every commit is refused with DISK_FULL.

Node 2 has a log quota, which the writes fill. --control gives it no quota.
"""

from collections import Counter

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]
STREAMS = [f"agent-{index}" for index in range(100)]


def check_status():
    servers = Servers()
    servers.start_nodes(
        [2], options=[] if IS_CONTROL else ["--max-log-size", "400MiB", "--disk-reserve", "256MiB"]
    )
    servers.form_cluster(NODES)
    for batch in range(30):
        if (
            len(
                servers.commit_exchanges(0, f"fill{batch}", 20, STREAMS, seconds=3, padding=200_000)
            )
            < 40
        ):
            break
    results = servers.commit_transactions(
        0, [{"appends": [{"stream": name, "data": "x"}]} for name in STREAMS], seconds=5
    )
    outcomes = Counter(result.get("error", result["status"]) for result in results)
    log_step("one small commit to each of 100 streams:", dict(outcomes))
    servers.show_command(NODES, "status")
    statuses = [servers.get_status(node) for node in NODES]
    states = [
        (status["healthy"], status["state"], status["problems"], status["warnings"])
        for status in statuses
    ]
    assert IS_CONTROL or outcomes["DISK_FULL"], "no commit was refused with DISK_FULL"
    has_bug = outcomes["DISK_FULL"] > 0 and any(
        status["state"] != "unavailable" for status in statuses
    )
    return (
        has_bug,
        f"{outcomes['DISK_FULL']} of 100 commits got DISK_FULL; (healthy, state, problems, "
        f"warnings) = {states}",
    )


run_scenario(check_status)
