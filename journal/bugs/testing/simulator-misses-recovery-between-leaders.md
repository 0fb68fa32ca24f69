# The simulator missed a recovery between two leaders

The simulator showed it in seed 9123461 at 7df5614a. Its check was wrong, and the product behaved as documented.

## Symptom

A keyed commit over partitions 5 and 1 failed with `HISTORY_CHANGED` and an unknown outcome, which the simulator called unexpected.

| Time in s | Event |
|---|---|
| 2.486 | One client submits the transaction. Follows receive its records at offsets 33 and 39, but the client gets no result yet. |
| 2.488 | All machines lose power. |
| 2.555 | A second client submits the same key and content. |
| 3.648 | One disk is wiped. Partitions 1 and 3 wait. |
| 6.261 | The operator runs `trust-disk --all --accept-data-loss`. |
| 6.455 | Partition 1 has an active leader in epoch 1. |
| 6.457 | That leader transfers its leadership. |
| 6.458 | The second client gets `HISTORY_CHANGED`. Partition 1 has a candidate and a follower, and both logs end in epoch 1. |
| 6.460 | The next leader is active. |
| 6.470 | The first client gets offsets 33 and 39. |

No record was lost or duplicated: follows received both records at the same offsets after the recovery.
`docs/operations/runbooks.md` prescribes this error for a known key whose transaction includes another partition that has been recovered since, and `docs/internals/testing.md` allows it.

## Cause

The check compares each partition's epoch at the first submission with its epoch at the error. It read epochs only from an active leader, and only at those two kinds of moment.
None fell into the 2 ms of the first leader, and the error arrived in the 3 ms without one. So the check still had epoch 0 for partition 1.

## Correction

While a partition whose history an operator has changed has no active leader, `SimulatedCluster.isRecoveredSince` also accepts a log that ends in a later epoch. Only a leader of that epoch can have written such an entry.
This also allows the error between that leader's election and its first commit. The other conditions are unchanged: an unknown outcome, several partitions, and a submission before the new epoch was seen to serve.
The check only reads state, so no seed's events change. The seed now passes, including the check of its whole history.

## Rejected options

- Allowing the error after any recovery of the partition would accept it from commits that began later.
- A replica's current term would count a candidate that never won.
- The nodes' routes are what the product decides by, so the check would repeat a mistake in them.

## Test

`RecoveryDetectionTest` asks while a recovered partition has no leader, and fails without the correction. It also asserts that no recovery is reported before `trust-disk`, or since the new epoch.
