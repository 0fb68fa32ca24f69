# A key from before a split returned the offsets of lost records

**Found by** the tester of leads, a model (LD6).

**Symptom.** After a split and a recovery of the receiver's child, all 182 repeats succeeded with offsets of lost records.

**Cause.** A key stores its transaction's other partitions, which omit the half of its own that has split off since.

**Fix.** For equal content, `KeyChecker` uses the repeat's present peers. For other content, it also counts every partition with a common ancestor. Storing the own id, as the tester proposed, would not have covered the stored keys.

**Tests.** `SplitRecoveryTest.keyFromBeforeASplitNoticesTheRecoveryOfTheSibling` and `leads/key_returns_lost_offsets_after_split.py`. `ancestorFinishesTheTransactionsThatItsLogHasLeftOpen` expected a duplicate from a key that spans two recovered children, and now expects the runbook's `HISTORY_CHANGED`.

**Cost.** Such a key gets `HISTORY_CHANGED` even if both children were recovered with its records.
