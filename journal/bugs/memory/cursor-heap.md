# One transaction loaded a million cursors

## Finding

It was a known issue (K-B1), which an independent tester (a model) staged: 1,024 streams had 1,024 cursors with names of 255 bytes each, and one
transaction set one cursor in each stream. Two nodes of 768 MB or 1 GB exited. The script passed in the one run just before this fix, so it
depends on timing; the leaders then held a third of those cursors each.

## Cause

A write with any condition loaded all cursors of its stream, on the leader and on each follower, and kept them until a checkpoint.

## Fix

A `CursorMap` can be partial: it has the cursors that transactions have named, and the store has the rest. A leader loads the named cursors and the
total count, which the limit of 1,024 needs. A follower sets a cursor without loading any. A checkpoint merges the partial map into the stored
state, as it already did for appends. Reads still load whole maps.

Charging the loaded cursors was rejected. The transaction is legal, and its cursors exceed the whole heap even in their wire format, so it could never commit.

## Test

`PartitionMemoryTest.wideTransactionLoadsOnlyTheCursorsThatItNames` fails without the fix. `cursorsThatReadsLoadIntoCachedStreamsAreEvicted` now expects
one load instead of three, because followers need none. The simulator's tiny caches make every loaded map partial.
On real processes: `testing/faults/overload/cursor_heap_exit.py`.

## Cost

For a stream whose stored state exceeds 128 bytes, a leader reads the store once for each cursor name that it has not seen since the stream was loaded,
and a checkpoint reads that state before it writes it.
