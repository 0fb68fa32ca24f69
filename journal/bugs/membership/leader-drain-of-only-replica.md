# A drain of leaders waited forever for a partition's only replica

**Found by** reading, and reproduced by an independent tester (a model) on three nodes with `--replicas 1`. `node drain 2 --leaders-only` showed "2 leaders to move"
until it was killed after 40 s. The node stayed `draining`, and `status` said that no action was needed. No record was affected.

**Cause.** The command checked only that another node accepts leaders. It then waited for the node to lead nothing, although no other node had a replica to lead with.

**Fix.** The capacity check, which the controller repeats, refuses the command if the node is a group's only intended voter. The error advises a full drain, which moves the replica.

Counting such a drain as done was rejected. It would report a drained node whose stop takes partitions down.

**Cost.** One pass over the placements for each such request. With one replica, the command can no longer move just the controller's leadership off a node that has a partition.

**Tests.** `MembershipChangeTest.leaderDrainOfAnOnlyReplicaIsRefused`, and `testing/faults/operator/drain_leaders_of_sole_replica.py`.
