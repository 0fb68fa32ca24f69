# A followed stream lost its cursors when a size estimate overflowed

**Found by** an independent tester (a model), who read the [fix for checkpoints of many cursors](../memory/cursor-checkpoint-heap.md).

**Symptom.** On a node of 200 MB with default settings, a stale check of a followed stream's 1,024 cursors failed 7,911 times, and then committed. The stream then had no cursors.

**Cause.** When the cache drops a followed stream's cursors, it keeps their size. Since a transaction loads only the cursors that it names, that size was the previous one plus the loaded cursors,
so it grew with each load. At 2 GiB it became negative. A positive size is also the mark that the store has further cursors, so the empty map counted as complete. No release has this bug.

**Fix.** A load takes the size from the stored state. A replica can also set cursors without a load, so the size is kept between 1 and that of the largest possible cursors.

**Wrong guesses.** The first attempts used checks that succeed, and showed nothing. Those change the stream, which then stays cached until a checkpoint, and the node wrote about two a second.

**Cost.** None.

**Tests.** `repeatedOmissionsKeepTheStoredCursors` and `repeatedLoadsDoNotRaiseTheEstimateOfACheckpoint` in `StreamCacheTest` fail without the fix. On real processes: `testing/faults/overload/followed_stream_loses_cursors.py`.
