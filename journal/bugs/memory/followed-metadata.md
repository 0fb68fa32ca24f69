# Follows of streams with metadata made a majority exit

The testers of storage (ST1) and limits (LI2) found it. 80,000 follows of streams with 4,000 bytes of metadata stopped two of three nodes of 400 MB, and so did 450,000 follows of streams with four cursors.

## Cause

A subscriber or a pin kept a `Stream` with its metadata and up to 512 bytes of cursors after it had left the cache. The subscription was charged only for the object and its name.

## Fix

Metadata can be omitted like cursors, and `StreamCache` charges all that remains; see [the decision](../../decisions/omitted-stream-state.md). A pinned stream stays in the cache, and so stays charged. The history for snapshots no longer keeps metadata that a transaction has not replaced.

## Tests

`PartitionMemoryTest.followsAndAppendsLoadNoMetadataAndCheckpointsKeepIt`, `limits/followed_metadata_exit.py` and `storage/followed_metadata_heap.py`. Whenever the simulator waits for quiescence, it compares each replica's charges with its streams.

## Cost

A checkpoint reads the stored value of a changed stream whose metadata is omitted. A `stat`, and a transaction that replaces the metadata, may need one more read of the store. Streams without metadata or cursors get no further read.
