# Unresolved transactions kept all later results in the heap

**Found by** an independent tester (a model).

**Symptom.** A client had 6,000 transactions in flight to a partition without a majority, and went on with the others. Surviving nodes of 400 MB ran out of heap in about a minute.

**Cause.** `FINISHED` has at most 4,096 exceptions, so neither its bound nor the watermark moved. Every later commit left a result, and results had no limit.

**Fix.** Results above 128 KiB per partition [move to the store](../../decisions/client-results-in-the-store.md), where retries still find them. Clients are unchanged.

**Tests.** `ClientArchiveTest.activeClientWithFixedWatermarkGetsItsResultsFromTheStore` fails without the fix, and `ClientTableTest` checks the limit.
`testing/faults/commit/unbounded_results.py` passes with 1.4 million commits.

**Cost.** These results take disk space for the retry window.
