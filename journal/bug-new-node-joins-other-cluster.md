# A new node joined an unrelated cluster

**Found by** an independent tester (a model). An old entry of the join list led to another cluster, and the node's own controller had no leader for some seconds. The node joined
the other cluster, and acknowledged 20 records there.

**Cause.** Our fix for an unusable lowest join address made a node register at all its addresses in turn, and take the first id.

**Fix.** A registration names the one cluster that may admit the node: that at most of its join addresses, and then at the lowest. The first version took only the lowest,
and the fix's tester (a model) put the other cluster there (`join_prefers_other_cluster.py`, `BootstrapTest.nodeJoinsTheClusterAtMostOfItsJoinAddresses`).
The next tester (a model) replaced the disk of a node that is in the join list. Each cluster then has one of the two other addresses, and the node acknowledged 20 records in the wrong one
(`--replace-disk`). One silent address gives the same tie. It now goes to the cluster that has members at the silent addresses and at the node's own
(`BootstrapTest.silentJoinAddressCountsForTheClusterWithAMemberThere`).

**Cost.** A node needs one more round to join, about 200 ms, and waits once for the timeout of a silent join address. If the other cluster has most of the answers, the node still joins it.

**Tests.** `BootstrapTest.nodeWaitsForTheClusterAtItsLowestJoinAddress`, and `testing/faults/operator/join_reaches_other_cluster.py`.
