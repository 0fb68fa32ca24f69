"""A backup that was copied while the cluster ran must not serve half of a transaction.

Each of five nodes in turn is paused and copied, which has the effect of a volume snapshot.
Exchanges commit between the copies. The copy then starts at other addresses. --control copies all
directories while the whole cluster is stopped. A refusal is right too, if `status` is `unavailable`
and its summary names the command with --accept-data-loss.
"""

import signal
import time
from collections import Counter

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2, 3, 4]
COPY_NODES = [10, 11, 12, 13, 14]
STREAMS = [f"agent-{index}" for index in range(100)]


def check_copy():
    servers = Servers()
    servers.form_cluster(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=False):
        assert len(servers.commit_exchanges(source, f"round{source}", 200, STREAMS)) == 400
        if not IS_CONTROL:
            servers.signal_nodes([source], signal.SIGSTOP)
            time.sleep(0.1)
            assert servers.copy_data(source, target) == 0
            servers.signal_nodes([source], signal.SIGCONT)
            assert servers.wait_healthy(source)
    servers.stop_nodes(NODES)
    if IS_CONTROL:
        for source, target in zip(NODES, COPY_NODES, strict=False):
            assert servers.copy_data(source, target) == 0
    servers.set_cluster(COPY_NODES)
    servers.start_nodes(COPY_NODES, join=COPY_NODES[:3])
    servers.wait_healthy(COPY_NODES[0], 40)
    log_step("state of the copy:", servers.get_status(COPY_NODES[0]).get("state"))
    records = wait_until(lambda: servers.read_records(COPY_NODES[0], STREAMS), 20)
    status = servers.get_status(COPY_NODES[0])
    if (
        not records
        and not IS_CONTROL
        and status.get("state") == "unavailable"
        and "--accept-data-loss" in status.get("summary", "")
    ):
        return False, "the copy refuses to serve: " + status["summary"]
    assert records, "the copy serves no read"
    record_counts = Counter(data.split("/")[0] for data in records.values())
    half_count = sum(count != 2 for count in record_counts.values())
    return (
        half_count > 0,
        f"{half_count} of {len(record_counts)} exchanges in one snapshot of the copy have "
        f"only one of their two records",
    )


run_scenario(check_copy)
