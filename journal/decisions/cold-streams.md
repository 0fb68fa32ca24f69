# Streams that are not in memory

## Problem

Applying an entry assigns offsets, so every replica needs each touched stream's next offset. Memory must
depend on active streams, and a loop must never read the disk.

## Options

1. **The leader looks the stream up and logs its state.** One lookup instead of three. But a follower may
   use the logged value only if it has not itself evicted a later change, so eviction has to be tied to the
   leader's applied index, and a checkpoint has to carry the streams that are not yet safe to evict. Each of
   those rules is a way for replicas to assign different offsets. Not built.
2. **The set of resident streams is replicated state**, with load and evict operations. Entries could then
   name streams by small numbers. But a restart would have to load the whole set, which ties restart time to
   the number of active streams. Not built.
3. **Each replica has its own cache, and applying waits for a miss.** Chosen. The replicated state is the
   store plus the cache, whatever is cached, so there is nothing to get wrong between replicas. Expected
   offsets and cursors are checked while applying, identically everywhere. Followers acknowledge after
   their fsync, not after applying, so their misses are off the commit path.

The risk of option 3 is one worker round trip per entry while every entry has a new stream. So a miss loads
the cold streams of the queued entries in one batch, [up to a limit](memory-in-bytes.md). Decoding every entry twice to prefetch was the first
idea; it would tax the common case, where nothing is cold, so the queue is scanned only after a miss.

Idempotency keys are the exception. Nearly every key is cold, so only the leader looks, before it logs.
See `idempotency-keys.md`.

## The recent index

A growing array per stream would allocate three or four times per stream per checkpoint, and all of those
arrays would survive young collections. The entries are instead appended to shared primitive blocks, each
with a link to its stream's preceding entry and a skip link every 256 offsets. Publishing allocates nothing,
and a checkpoint hands the blocks to a worker as they are.
