# `KEY_MISMATCH` listed only 256 offsets for a wide transaction

**Found by** an independent tester (a model), with 300 appends to as many streams.

**Cause.** The result is bounded by the refused transaction's append count. The layout of one append per stream stores no ranks, so it counted as 0 appends.

**Fix.** That layout counts its streams. There is no cost.

**Tests.** `IdempotencyKeyTest.mismatchOfALargeOriginalIsBoundedByTheSizeOfItsRequest`, and `testing/faults/edge/key_mismatch_truncates_offsets.py`.
