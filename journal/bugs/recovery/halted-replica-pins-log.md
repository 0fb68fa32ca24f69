# A halted replica's snapshot filled its node's disk

**Finder.** An independent tester (a model), by reading the [fix that halts replicas](inconsistent-replica-stops-node.md). No release had the bug.

**Symptom.** An inconsistent replica returned while a peer was down. Its node freed no log, and the intact partition stopped after 76 and 80 of 200 MiB in two runs.

**Cause.** The leader sent a snapshot. An import pins all later log, and waits for a state machine that a halted replica never loads. Its sender stayed alive, so nothing ended it.

**Fix.** A halt ends the import, and a halted replica ignores snapshots. Importing it was rejected, because a leader alone must not replace the replica.
The leader starts a new transfer about every 10 s until the halt ends.

**Tests.** `InconsistentReplicaTest.haltedReplicaThatIsSentASnapshotFreesTheLaterLog`, and `testing/faults/storage/halted_replica_pins_log.py`.
