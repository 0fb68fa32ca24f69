# A backup that was taken node by node never started

An independent tester (a model) stopped, copied and started each node in turn. At new addresses, no node of the copy served.

**Cause.** The later copies remembered the first node's next start, at its old address. That start has the number that the first node's copy
gives to its change of address, so the two histories conflicted.

**Fix.** What a disk saw of a peer before it moved no longer shows that the peer stayed at its address (`IncarnationService.getKnownDisk`).
Changes of address still conflict, and so does everything that a node has seen in its current incarnation.

The first idea was to ignore conflicts between waiting nodes. That fails if the later copies form a majority before the first one starts,
so a disk stores which members it has not seen since it took its incarnation.

**Test.** `ClusterCopyTest.backupThatWasTakenNodeByNodeStartsInAnyOrder` fails in all 8 seeds without the fix. The script is
`testing/faults/operator/rolling_backup.py`.

**Cost.** One stored list of node ids.
