# A node that joined one zone did not get its share

An independent tester (a model) added a fourth node to one of three zones, which then had 36 and 12 replicas.

**Cause.** Replicas moved only from nodes above the cluster's mean, and both nodes of that zone belong below it.

**Fix.** When no move is active, a second pass ignores the mean. The first pass stays, because it keeps a replica from moving twice.

**Test.** `PlacementTest.nodeThatJoinsOneZoneGetsHalfOfItsReplicas`. The script is `testing/faults/operator/zone_balance.py`.
