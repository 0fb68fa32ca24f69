"""A recovered partition must refuse commits until it has 2 of its 3 replicas.

A cluster with the default replica count has two nodes, and loses node 1 for good. --control has
three nodes, and loses two. With --five-replicas, `init` gets `--replicas 5` and four nodes, of
which three are lost.
"""

import sys
import time

from rig import IS_CONTROL, Servers, log_step, run_scenario

REPLICA_COUNT = 5 if "--five-replicas" in sys.argv else 3
NODES = list(range(REPLICA_COUNT if IS_CONTROL else REPLICA_COUNT - 1))
STREAMS = [f"agent-{index}" for index in range(40)]


def check_recovery():
    servers = Servers()
    servers.start_nodes(NODES, join=NODES[:3])
    servers.initialize(NODES, "--partitions", "4", "--replicas", str(REPLICA_COUNT))
    assert len(servers.commit_exchanges(0, "before", 40, STREAMS)) == 80
    *lost_nodes, survivor = NODES
    servers.kill_nodes(lost_nodes)
    time.sleep(3)
    arguments = ["--lost", servers.get_addresses(lost_nodes), "--accept-data-loss"]
    assert servers.run_command([survivor], "partition", "recover", *arguments).returncode == 0
    time.sleep(5)
    acknowledged = servers.commit_exchanges(survivor, "after", 40, STREAMS, seconds=5)
    status = servers.get_status(survivor)
    log_step("status:", status["summary"], "warnings:", status["warnings"])
    return (
        bool(acknowledged),
        f"the only node acknowledged {len(acknowledged)} of 80 records, and is {status['state']}",
    )


run_scenario(check_recovery)
