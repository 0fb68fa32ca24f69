# The cleaner removed trimmed records that a running read still needed

An independent tester (a model) found it. Of 2,100 reads that went on 2 s after a trim, 102 failed with `OFFSET_TRIMMED`, on a node that was short of nothing.

## Cause

A leader serves trimmed records for 30 s, but each checkpoint with a trim started the cleaner, which deleted their index chunks however recent the trim was.

## Fix

The leaders of a node mirror their histories of trims in one map, `RecentTrims`. The cleaner counts and moves the records in it like untrimmed ones, and runs again
later. It ignores the map while space is short, and a delete is not in it.

The first version kept the records of every trim, and three tests of prompt cleaning failed. A trim is now in the map only if its partition has served a read in the 30 s before it.
Delaying each run by 30 s would not do, because the run also sees later checkpoints. Reading the first offsets from a view of the store that is 30 s old would
delay cleaning on followers too, and would hold that view all the time.

## Tests

`LogCleanerTest.readGetsRecentlyTrimmedRecordsWhichAreFreedLater`, also with a trim of the whole stream, and `answers/short_read_fails_after_trim.py`.

## Cost

A leader that serves reads frees trimmed records up to 30 s later, and repeats its scan of the index meanwhile. Each trim takes 64 bytes more of the budget for histories.
