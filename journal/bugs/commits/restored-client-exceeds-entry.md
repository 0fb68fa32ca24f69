# Restoring a client wrote an oversized entry

**Found by** an independent tester (a model).

**Symptom.** A client got 70,000 failures, paused, and committed again. One leader after another stopped, because an entry of 39 MB exceeded the log's limit.

**Cause.** `RESTORE_CLIENT` carried the client's whole history, which had no limit.

**Fix.** Archived results have [their own keys](../../decisions/client-results-in-the-store.md), and the row has none. A history of format 4 is restored with its newest 4 MiB
of results, and its older ids become obsolete.

**Tests.** `ClientTableTest` checks the size of the row for both formats, and that no id becomes new. It uses methods that the fix added, so it cannot run on the earlier code.
`testing/faults/commit/oversized_restore_row.py` passes, also when the build of format 4 has archived the client.

**Cost.** A retry of one of those older ids gets `EXPIRED`.
