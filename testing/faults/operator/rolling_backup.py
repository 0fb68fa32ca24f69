"""A copy of a cluster must serve once all its nodes run, also if its directories were copied one
after the other.

Each of three nodes in turn is stopped, copied and started again. Nothing is written meanwhile. The
copy then starts at other addresses. --one-restart copies the running nodes instead, and only the
first node restarts once after its copy. --control copies all directories while the whole cluster is
stopped.
"""

import signal
import sys
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
STREAMS = [f"agent-{index}" for index in range(100)]


def check_copy():
    servers = Servers()
    servers.form_cluster(NODES)
    acknowledged = servers.commit_exchanges(0, "exchange", 200, STREAMS)
    assert len(acknowledged) == 400
    for source, target in [] if IS_CONTROL else zip(NODES, COPY_NODES, strict=False):
        if "--one-restart" in sys.argv and source != 0:
            servers.signal_nodes([source], signal.SIGSTOP)
            time.sleep(0.1)
            assert servers.copy_data(source, target) == 0
            servers.signal_nodes([source], signal.SIGCONT)
        else:
            servers.stop_nodes([source])
            assert servers.copy_data(source, target) == 0
            servers.start_nodes([source])
        assert servers.wait_healthy(source)
        time.sleep(3)
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=False) if IS_CONTROL else []:
        assert servers.copy_data(source, target) == 0

    servers.set_cluster(COPY_NODES)
    servers.start_nodes(COPY_NODES, join=COPY_NODES)
    servers.wait_healthy(COPY_NODES[0], 45)
    assert all(map(servers.is_running, COPY_NODES))
    for node in COPY_NODES:
        log_step(f"status at {servers.get_address(node)}:", servers.get_status(node).get("summary"))
    serving_count = sum(
        servers.read_records(node, STREAMS, timeout=5) == acknowledged for node in COPY_NODES
    )
    return serving_count < 3, f"{serving_count} of the copy's 3 running nodes serve its 400 records"


run_scenario(check_copy)
