# Checkpoints and stats of many cursors exhausted the heap

## Finding

An independent tester (a model) found it on nodes of 200 MB, with some hundred streams of one partition that had 1,024 cursors each.
One transaction on all of them stopped all three nodes, which exited again after a restart. Setting the cursors quickly stopped two nodes, and so did one `stat` of those streams.

## Causes and fixes

| Cause | Fix |
|---|---|
| A checkpoint writes all cursors of each changed stream. Applying waits for a checkpoint only between entries, and one entry could change 1,024 such streams. | A leader seals an entry once its publications, trims and deletes change stream states of four times the target size. |
| The store's batch has two more copies of the cursors, which the budget did not count. A heap dump had 40 streams in one checkpoint. | `CursorMap` counts the copies. |
| Each queued read pinned its stream. After the first read of a stream had loaded the cursors, a repetition far back in the queue kept them. A dump had 67 such streams. | The reads of a stream share one load. |
| A gateway collected up to 32 MiB of states on a heap of 50 MB, and then copied them on that heap. | The limit follows the heap, with the same final `LIMIT_EXCEEDED`, and the copy is in direct memory. |

A key for each cursor would make a checkpoint independent of the unchanged ones. It was not tried, because it changes the store's format and every reader of it.

## Test

Five tests of `PartitionMemoryTest` fail without the fix: `wideAppendIsSpreadOverCheckpoints`, `retentionTrimsAreSpreadOverCheckpoints`, `limitCountsTheCopiesOfCursorsInACheckpointsBatch`,
`readsOfOneStreamShareTheLoadOfItsCursors` and `statFailsIfItsCursorsExceedTheGatewaysHeap`. On real processes: `testing/faults/overload/cursor_checkpoint_exit.py`.

## Cost

Streams with cursors cause checkpoints sooner. A leader reads a stream's stored state once more for each trim by retention. Neither was timed. A node of 200 MB refuses a `stat`
or read whose streams have over 12 MB of cursors. An entry that an earlier release logged is still applied whole, so its replay can need a larger heap once.

## A limit that was too low

A review found that the new limit, twice one loop's budget, fell from 32 MiB to about 25 MiB on a node of 2 GB with seven loops. It is 32 MiB again from 96 MiB of heap per loop,
which the default number of loops always leaves (`ResultLimitTest`). Only nodes with a smaller heap keep a lower limit: about 12 MiB at 200 MB, and 18 MiB at 300 MB.

## It returned through a read-ahead

The `expire` case later stopped two or three nodes again, in 2 of 2 runs. Two heap dumps had 29 MB in `FirstOffsetReader`, which read 256 stream values ahead for the cleaner, whatever their size.
It now stops at 64 KiB (`FirstOffsetReaderTest`). The simulator's tests measure checkpoints and not the heap, and the real cases had not been run since that reader was added.
