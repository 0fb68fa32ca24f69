# A key from after a recovery got `HISTORY_CHANGED` after an unrelated one

**Found by** the simulator (seed 5,106,740 at 9288ed30). `trust-disk` gave one partition a new history, a keyed exchange then committed on it, and a second `trust-disk` affected only another partition.
A repeat of that key had an unknown outcome, although none of its records could have been lost.

**Cause.** A coordinator stored only the time of the [last recovery](pending-commit-over-recovery.md). For any earlier key, it asked whether a participant had ever been recovered.

**Fix.** It stores the time of every recovery, and asks only about those after the key. A recovery number in each stored key was rejected, because keys are many and recoveries few.

**Test.** `MixedOutcomeTest.keyFromAfterARecoveryKeepsItsOffsetsThroughTheRecoveryOfOtherPartitions`.

**Cost.** About 9 bytes per recovery in each partition's checkpoint.
