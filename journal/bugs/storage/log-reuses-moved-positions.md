# The log reused the positions of moved records

**Found by** an independent tester (a model).

**Symptom.** A node was killed after its cleaner had moved records, and its last write was damaged. New entries then overwrote the copies while the node was `verified`, and some were served in their place.

**Cause.** Recovery tells damage from a torn write by the positions that it knows to be synced, and took those from the groups' checkpoints alone. The copies of the cleaner and of repairs belong to no group's log.

**Fix.** `RecordMover` stores the log's synced position before it points the index at copies, and recovery keeps the log up to there. The lost batch is then damage, which the scrub repairs. A store without
that value, after an upgrade or a repair, derives it from its index once. The staged tables of a snapshot also refer to unsynced positions, but they are used only after a later record of the group is synced and checkpointed.

**Cost.** One small write to the store per page of moves, and one scan of the index at the first start after an upgrade or a repair of the store.

**Tests.** `RecordIntegrityTest.damagedTailDoesNotReuseThePositionsOfMovedRecords`, which fails without the fix, and `testing/faults/recovery/damaged_tail_after_cleaning.py`.
