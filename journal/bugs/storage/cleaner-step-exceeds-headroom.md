# A step of the cleaner could copy more than the free space above the reserve

`LogCleanerTest.retentionKeepsUpOnADiskThatHoldsLessThanTwoCheckpointIntervals` found it, after unrelated changes had altered its timing: one commit got `DISK_FULL`.

**Cause.** A step should copy a quarter of the headroom, but that limit counted only its segments. Each is then extended to whole batches. A trace had steps of 1,546 KiB at a headroom of 1,088 KiB.

**Fix.** `StepSelector` ends a step once its batches reach half of the headroom, and puts the remaining segments into further steps.

| Variant of the test's load | Seeds with a refused commit |
|---|---|
| Before | 4 of 24 |
| Drop segments beyond half of the headroom | 4 of 24 |
| Drop segments beyond three quarters of it | 0 of 24, but one had no headroom left |
| Further steps from the target on | 0 of 48, but a snapshot in `RebuildDiskUseTest` started again in 1 of 15 seeds, against 0 of 16 before |
| Further steps from half of the headroom on | 0 of 21, with at least 384 KiB left, and no such snapshot in 17 seeds |

**Test.** That test, unchanged.

**Cost.** A run can have more steps, and so more flushes. One range of adjacent segments is still never divided.
