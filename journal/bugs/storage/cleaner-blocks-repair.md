# The cleaner blocked the repair of a large damaged range

**Found by** the audit, once, after it had zeroed the last 55 MB of a node's log.

**Symptom.** The node's repairs timed out, and then it asked for no record in over a minute. The cluster stayed `degraded`, while commits went on and the disk was `ok`.

**Cause.** The cleaner leaves each damaged record in place, and asks the log to release each gap between two of them. The log releases only whole batches, so it searched for the
batch boundary after the gap's start and the one before its end. Neither search stopped at the gap's other end, and zeroed blocks have no boundary. Each gap thus cost a read of the whole damage:
in the fault case, that would be about 5,900 times 48 MiB. All releases are one job on the worker that also stores repairs and checkpoints. Every single read was fast, so the disk did not count as stalled.

The first guesses were a round of `LogRepair` that waited beside the scrub, and peers that did not answer. A shorter audit with the same faults passed.
A script that puts small untrimmed records between trimmed ones showed the bug in its first run, and a thread dump had the worker in `findFirstBatchBoundary`.

**Fix.** `SegmentedLog.releaseRange` searches only inside its range, and with a buffer no larger than that. It releases the same batches as before, so the fix has no cost.

**Rejected.** Another worker for the releases would free the repairs, but keep the reads and a blocked cleaner. Skipping gaps shorter than a segment would keep
segments whose other parts are released already.

**Test.** `LogGapTest.releasesInsideDamageReadOnlyTheirOwnRanges`, and `recovery/cleaner_blocks_repair.py`. In the latter, the old code repaired no record in 90 s, and the new code repaired all 5,947 in 5 s.

**Not changed.** The cleaner still reads each damaged record of its selected segments on that worker, which its copy limit bounds. `extendToBatches` has to search beyond its range, and may do so
once for each damaged segment, but on a maintenance worker.
