#!/usr/bin/env python3
"""All nodes lose power, the followers 0.2 s before the leader. Two bits flip in an
entry that only the leader has.

--one-reboot kills all nodes, and reboots only one follower. --control leaves out the bit flip.
"""

import sys

from rig import IS_CONTROL, NODES, Cluster, count_lost_records, log_step, run_scenario


def stage_power_loss():
    cluster = Cluster().form_cluster(1)
    leader, *followers = cluster.list_leader_and_followers("agent")
    acknowledged = cluster.commit_records(leader, "acknowledged", 100, ["agent"])
    event_id = [
        line for line in cluster.read_event_stream(leader, "agent") if line.startswith("id:")
    ][-1][3:].strip()
    cluster.write_on_leader_only(leader, followers, "agent", ["first-pending", "second-pending"])
    cluster.kill_nodes(*NODES)
    cluster.power_off_nodes(*(followers[:1] if "--one-reboot" in sys.argv else NODES))
    if not IS_CONTROL:
        cluster.flip_log_bit(leader, "first-pending")
    cluster.start_nodes(*NODES)
    cluster.wait_until_ready(*NODES)
    records = cluster.read_records(followers[0], ["agent"], 30)
    if records is not None:
        lost_count = count_lost_records(acknowledged, records)
        return (
            lost_count,
            f"the partition serves without an operator; {lost_count} of 100 acknowledged "
            f"records are lost",
        )
    log_step(cluster.get_status(followers[0])["summary"])
    cluster.show_command(followers[0], "node", "trust-disk", "--all", "--accept-data-loss")
    records = cluster.read_records(followers[0], ["agent"])
    log_step(
        f"a follow that resumes after {event_id} gets",
        cluster.read_event_stream(followers[0], "agent", event_id),
    )
    return True, "no leader for 30 s with all nodes up and two intact disks; after trust-disk " + (
        "there is still none"
        if records is None
        else f"{count_lost_records(acknowledged, records)} of 100 acknowledged records are lost"
    )


run_scenario(stage_power_loss)
