# A new node joined an unrelated cluster

**Found by** an independent tester (a model). An old entry of the join list led to another cluster, and the node's own controller had no leader for some seconds. The node joined
the other cluster, and acknowledged 20 records there.

**Cause.** Our fix for an unusable lowest join address made a node register at all its addresses in turn, and take the first id.

**Fix.** A registration names the one cluster that may admit the node: that of the lowest join address which has answered as a member.

**Cost.** A node needs one more round to join, about 200 ms. If only the other cluster answers, the node still joins it.

**Tests.** `BootstrapTest.nodeWaitsForTheClusterAtItsLowestJoinAddress`, and `testing/faults/operator/join_reaches_other_cluster.py`.
