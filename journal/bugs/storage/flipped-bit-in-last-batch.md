# One flipped bit made an acknowledged batch look torn

**Found by** an independent tester (a model), in `testing/faults/seeds/vanished_tail.py --reboot`. We had called it
[indistinguishable](../../decisions/indistinguishable-losses.md) from a power loss. A reviewer (a model) saw that the seal was valid and the record one bit away from its checksum.

**Symptom.** One bit of the last batch flipped on one holder, the other holder was rolled back, and both rebooted. The acknowledged record was gone.

**Cause.** Recovery dropped every invalid batch that no mark covered.

**Fix.** The seal's padding holds a CRC-32 of the batch. For the first invalid batch after the last mark, recovery finds the one bit that explains the mismatch.
It keeps the batch only if every frame's CRC32C then matches, and rewrites the block. A whole batch may always be kept, so the fix need not know whether the write was torn.
The old and the new block differ in one bit, so a torn rewrite is harmless.

| Option | Verdict |
|---|---|
| A valid seal means damage | Wrong. Unsynced blocks reach the disk in any order, also in `MemoryFile.crash`. |
| A distance of one bit means damage | Wrong. A lost sector keeps its old bytes: zeros in a new segment, old records in a recycled one. Those can be one bit from the new bytes. The simulator also tears inside a sector. A power loss could then need an operator. |
| Correct the bit from the record's CRC32C alone | A torn record of n bits passes with a probability of n / 2^32, which is 5% at 24 MiB. It also misses a flip in the length. |
| **Locate the bit with one polynomial, and confirm it with the other** | Chosen. A torn batch passes no more often than before. |

**What remains.** Two or more bits, a flip in the trailer, a seal without 4 bytes of padding, and two rollbacks. A lost sector is exactly a torn write.
The script now flips two bits, so it still tests the continuity file, and still fails with `--reboot`. `--one-bit` is the original damage.

**Tests.** `LogDamageTest.flipInAnyByteOfTheUnmarkedRecordsIsCorrectedDurably` and `tornBatchThatOnlyItsBatchChecksumTakesForOneFlipIsDropped`.
Three tests of that class imitated a torn write with one bit, and now invert a byte.

**Cost.** The log's writer computes one more checksum over each batch. We did not measure that. The log does not grow, and earlier formats have zeros in that field.

**Later.** `--reboot --one-bit` lost the record again in one run, because [a marked batch was not corrected](flipped-bit-in-marked-batch.md).
