# Failures and duplicates filled the heap of every replica

**Found by** an independent tester (a model).

**Symptom.** One busy client sent to a deleted stream, or repeated keyed transactions. All three nodes of 200 MB ran out of heap within 40 s.

**Cause.** Only a `PREPARE` row raised a client's watermark. A transaction that fails at once logs only a fence, which added a result and released none.
A client whose watermark moves sends no `FINISHED`.

**Fix.** A fence carries the watermark. A fence for a peer's query has none, so a partition's results also have [a limit](../../decisions/client-results-in-the-store.md).

**Tests.** `ClientArchiveTest.failedTransactionReleasesTheResultsBelowItsWatermark` fails without the fix. `testing/faults/commit/failed_results_heap.py` passes in both
of its cases, each with over a million results. Three nodes of format 4 that had crashed in this way became healthy with the fix and the same memory.

**Cost.** A `RESULT` row has one more varint, in data format 5.
