# After a power loss, one partition without a majority stopped all others

An independent tester (a model) restarted four of six nodes after a power loss. None of 100 streams accepted a record, against 34 at 8fe76806.

**Cause.** The fix for [half transactions after a restore](half-transactions-after-restore.md) made each new [timeline](../../decisions/timelines.md) wait for an answer from every partition.

**Wrong guess.** I first held that no safe fix exists, because the silent voters may have proof, and would then never compare their partition themselves.
That is true only if the verification ends when the leader starts to serve.

**Fix.** After 10 s the leader serves, but the timeline stays unverified in the log, and the queries go on. Once they have an outcome, the leader resigns, and its
successor compares again before it serves. Resigning in both outcomes avoids a timeline entry among a serving leader's entries, and a comparison of a live dependency with an older report.

If two partitions conflict and one is unreachable for those 10 s, both serve until the next round of queries after its return. The first version
could then [miss the conflict for good](votes-erase-restore-conflict.md).

**Tests.** `RestoreTest.partitionWithAllItsReplicasServesAfterARebootBesidePartitionsWithoutAMajority` and `conflictWithAPartitionThatReturnsWithoutARebootIsFound`.
The script is `testing/faults/operator/power_loss_with_two_nodes_down.py`.

**Cost.** Until the missing partition returns, each new leader waits 10 s. Its return costs the others one election.
