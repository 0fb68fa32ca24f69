# One transaction that removed cursors made one leader after another exit

The tester of limits (LI3) found it. A transaction of 300 KB removed one cursor from each of 1,024 streams with 1,024 long cursors, and two nodes of 1 GB exited.

## Cause

A partial `CursorMap` could not remove a cursor, so the write loaded all cursors of each stream, up to 600 KB each.

## Fix

A partial map keeps a tombstone, in the set that already had the names that the store lacks. Loads and checkpoints subtract that set from the stored cursors. A stream with over 1,024 tombstones is loaded whole, which drops them.

## Tests

`PartitionMemoryTest.wideRemovalOfCursorsLoadsNoOtherCursors` and `tombstonesOfABusyStreamAreBounded`, `StreamCacheTest.partialMapEqualsTheWholeMapAfterRandomSetsAndRemovals` and `loadReplacesExcessTombstonesByTheWholeMap`, and `limits/cursor_removal_exit.py`.

## Cost

None. Followers now remove a cursor without a load.
