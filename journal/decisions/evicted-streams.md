# Evicted streams stay in direct memory

## Problem

With 10 million streams, nodes of 2 GB and uniform traffic, each replica looked nearly every written stream up in its store. At about 22 µs each, that was 5.1 of 8.5 busy cores.
The heap's cache holds 700,000 streams on such a node, because each is an object of 160 bytes. The state of an idle stream has only 14 bytes besides its name.

## Options

| Option | Verdict |
|---|---|
| The leader sends its stored value with the row | [Built and reverted](cold-streams.md). It gave 1.6 times, and one replica's loss could spread to the others. |
| The same, checked against a fingerprint of each replica's own value | It would keep the check for 4 bytes per stream. The leader's lookups and a new field of the row remain. Not built. |
| A cache of values around the store | Its entries must follow checkpoints, imports and splits on another thread, and each hit still costs a change of thread. |
| Encoded streams on the heap, within the memory pool | The pool has about 150 MB left for caches, and a full pool shortens the checkpoints' interval. |
| Entries identified by a hash of the name | They would be smaller for long names, but a collision would give a stream another's offsets. |
| Encoded streams in direct memory, written at their eviction (chosen) | No change of a format or a message, and each replica still derives every offset from its own state. |

## Decisions

- **A stream is an object or an entry, and never both.** Creating the object removes the entry, so nothing has to invalidate one. Each replica's entries have its own id, and those of a closed replica age out.
- **A node whose streams all fit in the heap pays nothing.** The cache is used from the first eviction of a written stream, or after a start with stored streams, and grows in shards of at most 1 MiB.
- **Four fields have no tags.** The others use the store's own encoding, which is empty for most streams. With tags, 13% fewer streams would fit.
- The limit is three eighths of the heap's size, and 0 below a heap of 512 MiB. A node of 2 GB then holds about 9 million streams with names of 13 bytes.
- **Each loop has its own cache, with an equal share of the limit.** The first version was one cache with a lock for each shard, so a loop could wait a millisecond for another's growth of a shard, or longer if that thread lost its processor (KN60, KN77). A partition never changes its loop, so the sharing gained only the capacity that a loop with fewer streams leaves. With 9 equal partitions on 2 loops, the fuller loop now reaches its limit at 10% fewer streams. `ArchitectureTest.stateMachinesNeverBlock` has no exception any more. The rate was not measured again.

## Limits

An entry has at most 255 bytes, so a stream with many cursors or much metadata is still looked up. A trim adds about 20 bytes. The cache is empty after a start, and a new name still costs a lookup on each replica.

## Measured

Three nodes of 2 GB had 10 million streams and 6,000 exchanges in flight, for 30 s. The first three columns ran at the same time, on 9 cores each. The last had 10 cores of another machine, on which 0.2.0 had carried 31,400 and 34,100/s.
No run had a violation.

| One run each | 0.2.0 | With the cache | Also fewer objects and earlier checkpoints | The new defaults |
|---|---|---|---|---|
| Exchanges per second | 27,000 | 53,900 | 54,300 | 65,300 |
| The collector's two busiest kinds of thread, cores | 0.67 | 1.32 | 0.66 | 1.39 |
| p99 at 20,000/s, ms | 472 | 395 | 85 | |
| Resident memory, MiB | 1,230 | 1,740 | 1,490 | 1,780 |

In an earlier run, 7% of the leaders' writes still needed a lookup. Creating the streams is hardly faster: 111 to 141 s against 134.

The collector is now the largest cost after the loops, because a changed stream stays an object until its checkpoint. With 3 million streams, a quarter of the objects gave 77,300/s against 69,400, in one run each, of which the slower had a profiler attached.
That is the new default of `cached-streams`. Its price is that fewer streams with many cursors stay in memory. Halving `recent-records` too gave 71,400/s, so that default stays.
