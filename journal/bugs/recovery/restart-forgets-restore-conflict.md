# A restart forgot that disks are from different times

**Found by** an independent tester (a model), from an earlier tester's lead. Five restored nodes refused to serve, as they should. Three of them were then restarted
without the other two, and a partition that had refused served 50 half exchanges.

**Cause.** Only the leader's memory held the conflict. Its successor compared again, got no answer, and [served after 10 s](reboot-waits-for-unavailable-partitions.md).

**Fix.** The leader logs the conflict with its timeline, and the timelines of later reboots inherit it. Such a partition serves only after `partition recover`, or once the
leaders of all other partitions have answered without a conflict. A permanent mark was rejected, because an operator may still find the right disks for the other partition.

**Cost.** One entry per conflict. The stored flag of a timeline has a third value.

**Tests.** `RestoreTest.conflictOutlastsItsLeaderWhileTheOtherPartitionIsDown`, and `testing/faults/operator/restore_conflict_erased.py --after-refusal`.
