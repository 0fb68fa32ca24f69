# The upgrade ended follows in a cluster that 0.1.0 had recovered

**Found by** an independent tester (a model). A cluster of 0.1.0 had once run `partition recover`, was killed under load, and was upgraded. 78 to 88 of 200 follows ended with `HISTORY_CHANGED`, although no record was lost.

**Cause.** Converted transactions have the recovery number 0, while new fences have the old epoch. The votes looked mixed, so the leader assumed that an earlier one might have delivered another outcome.

**Fix.** Release 0.1.0 delivered only logged outcomes. The first leader that serves after the conversion therefore raises no stream's epoch. Giving the converted transactions the right number was rejected:
all replicas must convert alike, and a partition that was never recovered does not have that number in its log.

**Tests.** `KilledReleaseTest.convertedTransactionsEndNoFollowUnderAHigherRecoveryNumber`, and `testing/faults/operator/upgrade_ends_follows.py`.

**Cost.** None. If that first leader fails before the transaction is resolved, its successor still ends the follows of the transaction's streams.
