# A node that returned after `trust-disk` acknowledged entries without storing them

**Found by** an independent tester (a model).

**Symptom.** The operator trusted a rolled-back A while B was down. After B's return the cluster was healthy, but 20 of 20 *new* records were lost with a kill of A.

**Cause.** A follower accepted every index up to its commit index without a comparison, and `trust-disk` started no new history.

**Fix.** The follower [compares its last committed entry](../../decisions/log-forks.md), and acknowledges nothing if it differs. `trust-disk` always starts a new history epoch,
which permits the rebuild. The follower first writes the entries that were given up to `tandem.forked/`.

**Tests.** `LogForkTest.replicaThatReturnsAfterTrustDiskIsRebuilt`, the mutations `forked-replica-is-rebuilt` and `trust-disk-starts-history`, and
`testing/faults/recovery/diverged_replica_acknowledges.py`.

**Cost.** `trust-disk` ends the follows of the waiting partitions with `HISTORY_CHANGED` even if the disk was current, because no node can know that.
The simulated operator now allows that error for those partitions, and still requires every acknowledged record. Seeds 1008, 1719 and 3737 showed that
a partition can begin to wait while the command runs.
