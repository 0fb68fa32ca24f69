# A member joined a copy that ran at its only join address

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes had node 1 as their join list. A backup was tested on node 1's machine and two others. A node of the original restarted,
joined the copy, and acknowledged records there.

**Cause.** A member follows an unmoved member whose join list has only grown. That rule looked at the one node that answered, and the copy's node 1 fits it.

**Fix.** An answer now has the addresses of all its sender's peers. The rule needs a majority in which no node has moved.

**Cost.** If a majority restarts with longer join lists while one of them also moves, a late member with the old list waits, and `status` names the step.

**Tests.** `ClusterCopyTest.nodeOfTheOriginalIgnoresACopyAtItsOnlyJoinAddress`, and `testing/faults/operator/copy_at_only_join_address.py`.
