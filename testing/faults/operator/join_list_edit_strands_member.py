"""An edit of the join lists, and a later power loss, must not keep a member out of its cluster.

No node changes its address. Every join list gains the address of a machine that has not joined yet.
Node 5 restarts with that list. After a power loss, it starts later than the others. --control
leaves the lists unchanged.
"""

import time

from rig import IS_CONTROL, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2, 3, 4]
STREAMS = [f"stream-{index}" for index in range(20)]


def check_late_member() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES)
    assert len(servers.commit_exchanges(0, "before", 20, STREAMS)) == 40
    join = [0, 1, 2] if IS_CONTROL else [0, 1, 2, 5]
    servers.stop_nodes([4])
    servers.start_nodes([4], join=join)
    assert servers.wait_healthy(4)
    time.sleep(4)  # The node stores its join list in its next search round.

    servers.kill_nodes(NODES)
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES[:4], join=join)
    assert wait_until(lambda: servers.commit_exchanges(0, "early", 20, STREAMS, seconds=2), 60)
    servers.start_nodes([4], join=join)
    is_healthy = bool(servers.wait_healthy(0, 40))
    log_step("node 1:", servers.get_status(0).get("summary"))
    log_step("node 5:", servers.read_log(4).splitlines()[-1])
    commit_count = len(servers.commit_exchanges(0, "after", 20, STREAMS, seconds=5)) // 2
    return (
        not is_healthy or commit_count < 20,
        f"all 5 nodes run; healthy {is_healthy}, {commit_count} of 20 exchanges commit",
    )


run_scenario(check_late_member)
