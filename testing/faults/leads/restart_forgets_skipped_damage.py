"""A partition that waits because of damage beside an old disk must not go on silently after a
restart.

A and B acknowledge a record while C is down, and lose power. Two bits of the record flip on A, and
B returns with an earlier disk. The partition rightly waits. The operator then only restarts A.
With --control, A keeps running.
"""

import sys
import time

sys.path[:0] = ["testing/faults/seeds", "testing/faults"]
from rig import IS_CONTROL, Cluster, log_step, run_scenario  # noqa: E402

A, B, C = 0, 1, 2
BLOCK_BYTES = 4096


def erase_after_mark(segment, position):
    """Ends the log at the first seal that marks `position` as synced, as a power loss would."""
    content = segment.read_bytes()
    end = next(
        end
        for end in range(BLOCK_BYTES, len(content), BLOCK_BYTES)
        if position < int.from_bytes(content[end - 20 : end - 12], "big") < end
    )
    with segment.open("r+b") as file:
        file.seek(end)
        file.write(bytes(len(content) - end))


def scenario():
    cluster = Cluster().form_cluster(1)
    cluster.commit_records(B, "early", 5, ["agent"])
    cluster.stop_nodes(C)
    time.sleep(2)
    cluster.copy_machine(B, "backup", includes_memory=False)
    assert cluster.commit_records(B, "after-copy", 1, ["other"]), "no commit after the copy"
    time.sleep(5)
    acknowledged = cluster.commit_records(B, "acknowledged", 1, ["agent"])
    time.sleep(0.2)
    cluster.power_off_nodes(A, B)
    assert acknowledged == {("agent", 5): "acknowledged-0."}, acknowledged
    erase_after_mark(*cluster.flip_log_bit(A, "acknowledged-0.", 0b11))
    cluster.copy_machine("backup", B, includes_memory=False)
    cluster.start_nodes(A, B, C)
    cluster.wait_until_ready(A, B, C)
    cluster.wait_until_healthy(C, 15)
    log_step("status:", cluster.get_status(C).get("summary"))
    assert cluster.read_records(C, ["agent"], 5) is None, "the partition does not wait"
    time.sleep(40)
    if not IS_CONTROL:
        cluster.stop_nodes(A)
        cluster.start_nodes(A)
        cluster.wait_until_ready(A)
    cluster.wait_until_healthy(C, 25)
    summary = cluster.get_status(C).get("summary")
    records = cluster.read_records(C, ["agent"], 5)
    if records is None:
        return False, f"the partition still waits; status says: {summary}"
    is_lost = records.get(("agent", 5)) != "acknowledged-0."
    return (
        is_lost,
        f"the partition serves {len(records)} of 6 acknowledged records; status says: {summary}",
    )


run_scenario(scenario)
