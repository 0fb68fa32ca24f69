# A participant's follow skipped a record after a third partition's recovery

**Found by** a developer's reading, and reproduced in the simulator by an independent tester (both models). It was a regression from [an earlier fix](../recovery/recovery-ends-unrelated-follow.md), and was never released.

**Symptom.** A transaction of three partitions was delivered, and their leaders died before they had logged its outcome. `node trust-disk` lost the third partition's vote.
The coordinator aborted and forgot the id, while the intact participant had no leader. That participant's stream then held `first, second`, but its follow got `revoked, second` without an error.

**Cause.** A no vote without a result counted as changed by the last recovery only if the transaction had several peers. A participant's only peer is the coordinator, however many partitions there are.

**Fix.** A participant assumes a third partition unless its `PREPARE` has the flag for voting last, which only a transaction of two partitions gets.

**Rejected.** A new flag for "three or more partitions" would be exact, but would change the log's format just before a release, and logged transactions lack it.
Counting every forgotten abort as changed would also end the follows of plain exchanges.

**Tests.** `MixedOutcomeTest.revokedVoteOfAThirdPartitionEndsAParticipantsFollow`, whose control keeps the result at the coordinator.
Earlier versions passed without the fix. A writer that still waits for the result keeps the id from becoming obsolete. A follow whose gateway was restarted too did end with `HISTORY_CHANGED`, presumably through the client's check of its last record.

It has no fault case. In two attempts on real processes, `trust-disk` detected the rolled-back disk and refused it.

**Cost.** A pipelined transaction of two partitions lacks that flag too. If its participant inherits it across any recovery, and the coordinator has forgotten its abort, the participant's follows of its streams end needlessly.
