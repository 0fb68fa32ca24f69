"""`status` must advise no step that cannot help a partition without a surviving replica.

Retention releases the beginning of all three logs, and all three stores are then deleted.
--control deletes only two. --lost-nodes instead recovers seven nodes without three neighbors.
"""

import shutil
import sys
import time

from checked_load import STORAGE_OPTIONS, CheckedLoad, set_retention
from rig import IS_CONTROL, Servers, run_scenario, wait_until


def delete_stores(servers):
    nodes = [0, 1, 2]
    servers.form_cluster(nodes, "--partitions", "4")
    set_retention(servers, nodes)
    load = CheckedLoad(servers, nodes)
    load.start_writers()
    directories = [servers.get_data_directory(node) / "tandem" for node in nodes]
    first_segments = [min(directory.glob("log/*.segment")) for directory in directories]
    assert wait_until(lambda: not any(path.exists() for path in first_segments), 120)
    load.stop_writers()
    servers.stop_nodes(nodes)
    for directory in directories[: 2 if IS_CONTROL else 3]:
        shutil.rmtree(directory / "store")
    servers.start_nodes(nodes)
    assert all(wait_until(lambda node=node: servers.get_status(node), 60) for node in nodes)
    time.sleep(10)
    command = ["node", "trust-disk", "--all", "--accept-data-loss", "--timeout", "20"]
    return servers.show_command(nodes, *command)


def lose_nodes(servers):
    servers.form_cluster(range(7), "--partitions", "7")
    servers.kill_nodes([3, 4, 5])
    arguments = ["--lost", servers.get_addresses([3, 4, 5]), "--accept-data-loss"]
    result = servers.show_command([0], "partition", "recover", *arguments)
    assert "no surviving replica" in result.stdout, "every partition has a survivor"
    return result


def check_advice():
    servers = Servers(STORAGE_OPTIONS)
    result = lose_nodes(servers) if "--lost-nodes" in sys.argv else delete_stores(servers)
    is_healthy = servers.wait_healthy(0, 20)
    summary = servers.get_status(0)["summary"]
    return "TIMEOUT" in result.stderr or not (is_healthy or "no surviving" in summary), summary


run_scenario(check_advice)
