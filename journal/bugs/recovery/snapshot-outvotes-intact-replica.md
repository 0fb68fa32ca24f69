# A copy of an inconsistent leader outvoted the intact replica

**Finder.** An independent tester (a model), by reading the [fix that halts replicas](inconsistent-replica-stops-node.md). No release had the bug.

**Symptom.** An intact follower halted at an inconsistent leader's entry, while the third node was down. When that node returned, the follower was discarded.
An acknowledged record was then on no replica, and `status` was healthy.

**Cause.** The third replica got the leader's snapshot, and reported its index as applied. That counted as a majority, although only the leader had applied the disputed entry.

**Fix.** A replica stores the index of its last snapshot, in 8 bytes. A halted replica's query names the entry that failed, and only a peer whose snapshot is older answers.
A failure to load disputes no entry. The first attempt compared the Raft log's base, which does not work, because a snapshot keeps the earlier terms.

**Cost and limits.** A replica that is really the wrong one waits for `trust-disk` if too many of its peers were rebuilt since. The leader and its copy go on with their state,
as in the known issue; the follower's data and the alarm in `status` now remain. A snapshot that an earlier release installed has no stored index.

**Tests.** `InconsistentReplicaTest.copyOfAnInconsistentLeaderIsNoEvidenceAgainstAHaltedFollower`, and `testing/faults/storage/snapshot_outvotes_intact_replica.py`.
