# The advice for a partition without a survivor led nowhere

**Found by** an independent tester (a model), who deleted the stores of all three nodes after retention had freed log space. `status` advised `trust-disk`, which timed out.
After a recovery without all three hosts of a partition, `status` advised empty disks, also once those had joined.

**Cause.** Only `recover` knew that a group may have no log to continue from. `trust-disk` told the empty replicas to give up their lost entries, again and again.
The advice for a group without a leader fell back to that for a missing replica.

**Fix.** `status` reports "no surviving replica" if each host is retired or has no entry, and `trust-disk` skips a group of empty replicas. If all remaining hosts of
another group answer and can elect nobody, `status` advises `recover`. There is no cost.

**Not done.** Such a partition still cannot be restarted empty, and nothing [merges the intact parts](../../decisions/store-damage.md#not-solved) of damaged stores.

**Tests.** `StoreDamageTest.operatorIsToldThatNoReplicaHasSurvived`, `RecoveryTest.statusNamesThePartitionsWithoutASurvivor`, and `testing/faults/operator/no_surviving_replica.py`.
