"""A new node must not become a member of another cluster when one of the two runs an older release.

Node 1 of 4 is removed, and stays in the join list. Its machine then runs an unrelated cluster of
this release. A new node of this release starts just before its own cluster is upgraded from
OLD_RELEASE, a built checkout of 8fe76806. With --other-is-older the unrelated cluster runs
OLD_RELEASE instead. --control runs this release everywhere.

With --first-release, OLD_RELEASE is a checkout of 0.1.0, and the script is expected to fail.
"""

import os
import sys

import rig
from old_release import select_old_release
from rig import BASE_PORT, IS_CONTROL, Servers, log_step, run_scenario, wait_until

REMOVED_NODE, MEMBERS, NEW_NODE, OTHER_NODE = 0, [1, 2, 3], 4, 9
IS_OTHER_OLDER = "--other-is-older" in sys.argv
STREAMS = ["inbox", "outbox"]


def check_join():
    current_launcher = rig.TANDEM
    old_launcher = current_launcher if IS_CONTROL else os.environ["OLD_RELEASE"] + "/bin/tandem"
    servers = Servers()
    if "--first-release" in sys.argv and not IS_CONTROL:
        select_old_release(servers)
        old_launcher = rig.TANDEM

    def is_ready():
        return servers.call_http(NEW_NODE, "GET", "/ready")[0] == 200

    rig.TANDEM = current_launcher if IS_OTHER_OLDER else old_launcher
    servers.form_cluster(range(4), "--partitions", "4")
    result = servers.run_command(MEMBERS, "node", "remove", servers.get_address(REMOVED_NODE))
    assert result.returncode == 0, "node remove failed"
    servers.stop_nodes([REMOVED_NODE])
    servers.ports[OTHER_NODE] = BASE_PORT + REMOVED_NODE
    rig.TANDEM = old_launcher if IS_OTHER_OLDER else current_launcher
    servers.form_cluster([OTHER_NODE], "--partitions", "4")
    assert servers.wait_healthy(MEMBERS[0]), "the cluster is not healthy after the removal"

    rig.TANDEM = current_launcher
    servers.start_nodes([NEW_NODE])
    assert wait_until(lambda: servers.get_status(NEW_NODE), 60), "the new node did not start"
    wait_until(is_ready, 10)
    log_step(servers.get_status(NEW_NODE).get("summary"))
    servers.stop_nodes(MEMBERS)
    servers.start_nodes(MEMBERS)
    assert servers.wait_healthy(MEMBERS[0]), "the cluster is not healthy after the restart"
    assert wait_until(is_ready, 60), "the new node did not join"
    acknowledged = servers.commit_exchanges(NEW_NODE, "exchange", 10, STREAMS)
    assert acknowledged, "the new node acknowledged no record"
    missing_count = len(acknowledged.items() - servers.read_records(MEMBERS[0], STREAMS).items())
    other_member_count = len(servers.get_status(OTHER_NODE)["nodes"])
    return missing_count or other_member_count != 1, (
        f"the cluster lacks {missing_count} of the {len(acknowledged)} records that the new node "
        f"acknowledged, and the other cluster's member count is {other_member_count}, expected 1"
    )


run_scenario(check_join)
