"""`cluster start` must fail if --replicas or --partitions differs from the existing cluster's.
--control repeats the same counts.

HTTP uses the ports from TEST_PORT + 1000.
"""

import json
import os

from rig import BASE_PORT, IS_CONTROL, Servers, run_scenario

NODES = [0, 1, 2]


def check_start():
    servers = Servers()
    os.environ["TANDEM_JAVA_OPTS"] = servers.java_options
    directory = str(servers.root / "cluster")

    def start_cluster(replica_count, partition_count):
        return servers.show_command(
            NODES,
            "cluster",
            "start",
            "--nodes",
            "3",
            "--dir",
            directory,
            "--base-port",
            str(BASE_PORT),
            "--replicas",
            str(replica_count),
            "--partitions",
            str(partition_count),
            "--",
            "--continuity-dir",
            str(servers.memory_root),
        ).returncode

    try:
        assert start_cluster(1, 4) == 0
        servers.run_command(NODES, "cluster", "stop", "--dir", directory)
        requested = (1, 4) if IS_CONTROL else (3, 8)
        exit_code = start_cluster(*requested)
        if exit_code != 0:
            return False, f"the second start exited with {exit_code}"
        status = json.loads(servers.run_command(NODES, "status", "--json").stdout)
        actual = (status["replication_factor"], status["partition_count"])
        return (
            actual != requested,
            f"the second start exited with 0 for (replicas, partitions) = {requested}; the "
            f"cluster has {actual}",
        )
    finally:
        servers.run_command(NODES, "cluster", "stop", "--dir", directory)


run_scenario(check_start)
