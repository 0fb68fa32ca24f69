# Deleted records outlasted the deadline beside a pending split

The testers of splits and of storage found it (SP4 and ST3). A node died in the last step of a split. After twice the deadline the other two still had deleted records, and reported no pending erasure.

**Cause.** The eraser compares each segment's bytes with the index's. A sealed parent still lists what its children have deleted. The children of an unsealed parent count every record twice, so a segment that is half deleted passed too.

**Fix.** An attempt waits until the store has no tables of both a partition and its descendant, and does not finish its round if it has met any. Meanwhile the node deletes the children of unsealed parents, and asks the controller to retire sealed ones, with the flag that a leaderless parent already sets. If that has not worked after three quarters of the deadline, the attempt frees what it can, and the erasure becomes overdue.

At first a split gave way at once. Deleting its copy counted as a deletion, which started the next round, so with the simulator's deadline of 4 s the split of seed 22 never finished. An attempt now first waits for a sixteenth of the deadline, and at least 2 s.
That alone left one failure in 300 seeds, again with copies that were cancelled for ever. So the deletion of a copy now starts no round.

The reports suggested dropping the sealed parent's chunks on the node. That parent can still send a snapshot to the lagging voter, which would then lack records.

**Tests.** `SplitSpaceTest`, `splits/sealed_parent_delays_erasure.py` and `storage/split_parent_keeps_deleted.py`.

**Cost.** The voter that was down needs snapshots of the children. A split's copy starts again after each attempt, so under constant deletes it must take less than half of `erase-deadline`.

The tester of the disk fixes (FM2) met the endless cancellations on real nodes, with a deadline of 10 s, on a build before the deletion of a copy stopped starting a round. Its script is `limits/split_beside_erasure.py`.

**Open.** Seeds 8101649 and 8102865 (ab751893), 2 of 3,000, ended with a split that had waited for 90 s. With the deadline of 4 s, a round of erasure took up to 29 s, and the next began at once. Each round cancelled its node's copy after 2 s, so the replicas never had their copies together. `waits_for` blamed free disk space. No fix was tried, and we did not check whether these seeds' rate is new.
