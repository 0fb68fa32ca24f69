#!/usr/bin/env python3
"""vanished_tail.py [rollback|two-flips] [--reboot] [--one-bit] [--marked|--unmarked] [--strict].

A and B acknowledge a record while C is down, and are killed. Two bits of the record flip on A, or
with --one-bit only one, which a recovery corrects.
  rollback   B's data directory is restored from a copy that lacks the record.
  two-flips  The record has the same damage on B.
All three nodes start. The continuity files stay, unless --reboot is given. --control leaves B's
disk intact. With --marked, A knows that B's copy is old, and A's log ends as if the power had
failed just after the empty batch that marks the record as synced. With --unmarked, the damaged logs
end as if it had failed just before that batch. Without either, that is a race.

With --reboot alone, no node has a trace of the record, so it is lost. A follow that resumes after
it must then get HISTORY_CHANGED, before and after the stream has grown again, and one that resumes
before it must continue. In every other mode the record must exist, or the partition must wait.
--strict requires that with --reboot alone too.

A node knows that its files are copies, so a rollback leaves no trace only with --snapshot, which
restores B's directory as a snapshot of the volume does.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import IS_CONTROL, Cluster, log_step, run_scenario

from rigs.common import restore_directory  # isort: skip

A, B, C = 0, 1, 2
BLOCK_BYTES = 4096
SEAL_MARKER = bytes.fromhex("FE5EA1ED")
MIN_SEAL_BYTES = 24


def erase_after_mark(segment, position):
    """Ends the log at the first seal whose mark covers `position` of the first segment."""
    content = segment.read_bytes()
    end = next(
        end
        for end in range(BLOCK_BYTES, len(content), BLOCK_BYTES)
        if position < int.from_bytes(content[end - 20 : end - 12], "big") < end
    )
    erase_from(segment, end)


def erase_after_batch(segment, position):
    """Ends the log at the seal of the batch that has `position` of the first segment."""
    seal_position = segment.read_bytes().index(SEAL_MARKER, position)
    erase_from(segment, -(-(seal_position + MIN_SEAL_BYTES) // BLOCK_BYTES) * BLOCK_BYTES)


def erase_from(segment, end):
    with segment.open("r+b") as file:
        file.seek(end)
        file.write(bytes(segment.stat().st_size - end))


def damage_record(cluster, node):
    mask = 0b1 if "--one-bit" in sys.argv else 0b11
    segment, position = cluster.flip_log_bit(node, "acknowledged-0.", mask)
    if "--unmarked" in sys.argv:
        erase_after_batch(segment, position)
    elif "--marked" in sys.argv and node == A:
        erase_after_mark(segment, position)


def check_detection(cluster, kept_id, lost_id):
    assert lost_id.startswith("5@"), f"the follow ended before the record, at {lost_id}"
    for later_count in (0, 2):
        assert len(cluster.commit_records(C, "later", later_count, ["agent"])) == later_count
        events = str(cluster.read_event_stream(C, "agent", lost_id))
        if "HISTORY_CHANGED" not in events or "later-" in events:
            return True, f"a follow that resumes after the lost record gets {events}"
    events = str(cluster.read_event_stream(C, "agent", kept_id))
    if "HISTORY_CHANGED" in events or "later-0." not in events or "later-1." not in events:
        return True, f"a follow that resumes before the lost record gets {events}"
    return False, "the record is lost, and exactly the position after it gets HISTORY_CHANGED"


def stage_vanished_tail():
    cluster = Cluster().form_cluster(1)
    cluster.commit_records(B, "early", 5, ["agent"])
    cluster.stop_nodes(C)
    time.sleep(2)
    cluster.copy_machine(B, "backup", includes_memory=False)
    if "--marked" in sys.argv:
        assert cluster.commit_records(B, "after-copy", 1, ["other"]), "no commit after the copy"
        time.sleep(2)
    time.sleep(2)
    follow = ThreadPoolExecutor().submit(cluster.read_event_stream, B, "agent", idle_seconds=60)
    time.sleep(1)
    acknowledged = cluster.commit_records(B, "acknowledged", 1, ["agent"])
    if "--marked" in sys.argv:
        time.sleep(0.2)
    # A later entry, which follows within a second, would show that the damaged one existed.
    (cluster.power_off_nodes if "--reboot" in sys.argv else cluster.kill_nodes)(A, B)
    assert acknowledged == {("agent", 5): "acknowledged-0."}, acknowledged
    event_ids = [line[3:].strip() for line in follow.result() if line.startswith("id:")]
    kept_id, lost_id = list(dict.fromkeys(event_ids))[-2:]
    damage_record(cluster, A)
    if "two-flips" in sys.argv and not IS_CONTROL:
        damage_record(cluster, B)
    elif "--snapshot" in sys.argv and not IS_CONTROL:
        restore_directory(*map(cluster.get_data_directory, ("backup", B)), is_snapshot=True)
    elif not IS_CONTROL:
        cluster.copy_machine("backup", B, includes_memory=False)
    cluster.start_nodes(A, B, C)
    cluster.wait_until_ready(A, B, C)
    cluster.wait_until_healthy(C, 15)
    summary = cluster.get_status(C).get("summary")
    for node in (A, B):
        log_step(
            f"warnings of node index {node}:",
            [line[:260] for line in cluster.list_log_lines(node, "damage", "lost synced data")],
        )
    records = cluster.read_records(C, ["agent"], 5)
    if records is None:
        return "damaged entries" not in summary, f"the partition waits; status says: {summary}"
    if records.get(("agent", 5)) == "acknowledged-0.":
        return False, "the acknowledged record is there"
    options = set(sys.argv) & {"--reboot", "--one-bit", "--marked", "--strict"}
    is_copy = "two-flips" not in sys.argv and "--snapshot" not in sys.argv
    if IS_CONTROL or is_copy or options != {"--reboot"}:
        return True, f"the acknowledged record is gone; status says: {summary}"
    return check_detection(cluster, kept_id, lost_id)


run_scenario(stage_vanished_tail)
