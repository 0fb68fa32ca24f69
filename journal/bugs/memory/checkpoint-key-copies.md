# A checkpoint's copies of idempotency keys exhausted the heap

The tester of splits (SP3) found it. A node of 512 MB exited while it caught up on 1,200,000 keys of 248 bytes in one partition.

## Cause

A checkpoint copies each key into a page, and the store copies all pages into one array. Only the key itself was charged.

## Fix

A key is charged with both copies when it is added, as cursors and metadata are. A lower threshold for a loop's only replica was rejected, because it would also make the checkpoints of loads without keys more frequent.

## Tests

`PartitionMemoryTest.limitCountsTheCopiesOfKeysInACheckpointsBatch` and `splits/rebuild_with_keys_exit.py`.

## Cost

By calculation, a load that consists of long keys has up to three times as many checkpoints. The copies of index entries, which are far smaller, remain uncharged.
