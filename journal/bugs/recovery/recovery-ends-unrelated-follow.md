# A recovery ended follows of a transaction between intact partitions

**Found by** a reviewer's reading, and shown on real processes by an independent tester (both models). An exchange was in doubt between two intact partitions, and one of them changed its leader.
`node trust-disk` meanwhile gave a third partition a new history. The follow of the sender's stream ended with `HISTORY_CHANGED`, although no record had changed.

**Cause.** The recovery number is cluster-wide. Votes that were logged under different numbers counted as mixed, whichever partition had been recovered.

**Fix.** A vote's message has its source's own epoch. Votes are mixed only if a participant's epoch is above the lowest of their numbers. A partition that aborts because of such a vote marks its own as mixed,
so the first no vote still decides. Taking the epochs from the routes was rejected, because a vote can arrive before its source's route.

**What remains.** A partition that has forgotten an id votes no without that mark. With three or more partitions, such a vote still counts as changed by the last recovery.
Waiting for all other votes instead could block a stream for ever behind a lost partition. The guarantees name this case.
`RecoveryNumberTest.knownIssueForgottenAbortEndsTheFollowOfAnIntactPartition` asserts that it still shows. An injected vote raises the recovery number there; the abort and the forgetting are real.

**Tests.** `RecoveryNumberTest.recoveryOfAnotherPartitionEndsNoFollow` and `noVoteWithoutAResultMayStandForARecoveredThirdPartition`, and `answers/recovery_ends_unrelated_follow.py`.
A first script used `partition recover`, which refuses to run while a node that is not lost is down.

**Cost.** 8 bytes of heap per transaction with peers at each leader, and one byte per vote after a cluster's first recovery.

**An open question.** A first version of the known issue's test restarted a participant, and its follow did not end. A participant's only peer is the coordinator, so
`CommitDriver.recordVote` never takes a forgotten abort there for a mixed one. By reading, its follows could then miss a change of offsets that a third partition's recovery has caused. That was [later staged and fixed](../commits/forgotten-abort-skips-record.md).
