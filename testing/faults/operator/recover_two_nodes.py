"""`partition recover` must restart the partitions of a two-node cluster from the surviving node.

Node 1 is lost for good. --control loses node 2 instead.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

STREAMS = [f"agent-{index}" for index in range(100)]


def check_recovery():
    servers = Servers()
    servers.form_cluster([0, 1], "--replicas", "2")
    acknowledged = servers.commit_exchanges(0, "exchange", 200, STREAMS)
    assert len(acknowledged) == 400
    lost, survivor = (1, 0) if IS_CONTROL else (0, 1)
    servers.kill_nodes([lost])
    servers.delete_data([lost])
    time.sleep(3)
    log_step("status:", servers.get_status(survivor).get("summary"))
    result = servers.run_command(
        [survivor],
        "partition",
        "recover",
        "--lost",
        servers.get_address(lost),
        "--accept-data-loss",
    )
    log_step("partition recover:", result.returncode, result.stderr.strip())
    records = wait_until(lambda: servers.read_records(survivor, STREAMS, timeout=5), 15) or {}
    return (
        records != acknowledged,
        f"recover exited with {result.returncode}; the survivor serves {len(records)} of 400 "
        f"acknowledged records",
    )


run_scenario(check_recovery)
