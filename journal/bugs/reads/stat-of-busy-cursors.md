# A stat of busy streams with many cursors exhausted the heap

**Found by** an independent tester (a model), who checked the [fix for stats of many cursors](../memory/cursor-checkpoint-heap.md).

**Symptom.** A client kept appending to 300 streams with 1,024 cursors each. One `stat` of them stopped two of three nodes of 200 MB, in both runs. Without the appends, no node exited.

**Cause.** A read added all cursors to the cached stream, and relied on eviction to release them. A stream with pending writes or unstored changes cannot be evicted.

**Fix.** If the cache is above its capacity, the stream gets its previous cursor maps back as soon as the read has run. A read that waited for a transaction loads the cursors again.
Omitting all cursors instead was rejected, because the store lacks those that were set since the last checkpoint.

**Cost.** While the cache is full, each `stat` of a stream whose cursors are not cached reads the store, and twice if it waits for a transaction. This was not timed.

**Tests.** `CursorReadMemoryTest` fails without the fix. On real processes: `testing/faults/overload/stat_of_busy_cursors_exit.py`.
