# A read stopped a small node while it freed its ring

**Finder.** An independent tester (a model), by reading the [fix that frees the ring's pages](../memory/small-node-exceeds-memory.md). No release had the bug.

**Symptom.** A leader of 200 MB with a slow disk exited with "30 bytes at position ... are neither in memory nor synced", within 18 transactions of 6 MB in each of three runs.
Three earlier attempts had passed: a leader serves unsynced records only if both followers sync before it does.

**Cause.** The log freed the pages of a synced batch before it raised its synced position. In between, the start of a batch of 4 to 8 MiB was in neither place for a reader.

**Fix.** The position rises first. An append that is refused in between is tried again after a millisecond, as after any other refusal, so a second position for readers was not needed.

**Tests.** `RingMemoryTest.recordOfTheLatestBatchIsReadableWhileItsMemoryIsDiscarded`, and `testing/faults/storage/read_during_ring_discard.py`.
