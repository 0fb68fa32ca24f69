"""The controller must have 3 members in a cluster of 4 nodes (docs/internals/cluster.md, Metadata
and the
controller).

One of 5 nodes is removed. --control forms the cluster with 4 nodes.
"""

import time

from operator_rig import IS_CONTROL, Servers, run_scenario


def check_controller():
    servers = Servers()
    servers.form_cluster(range(4 if IS_CONTROL else 5), "--partitions", "6")
    if not IS_CONTROL:
        assert servers.show_command([0], "node", "remove", servers.get_address(4)).returncode == 0
        servers.stop_nodes([4])
    time.sleep(15)
    assert servers.wait_healthy(0)
    controller = servers.get_status(0)["controller"]
    return len(
        controller["members"]
    ) != 3, f"the controller of 4 nodes has {len(controller['members'])} members"


run_scenario(check_controller)
