# A cold stream's state from the leader: tried and reverted

Superseded by [evicted-streams.md](evicted-streams.md).

## Problem

With 10 million streams, nodes of 2 GB and uniform traffic, three nodes carried 23,700 exchanges/s. Each of the three replicas looked each stream up in its store, which took 2.7 of 6 cores.

## Options

| Option | Verdict |
|---|---|
| A follower applies the row blindly, and its checkpoint merges the result into the stored value | The lookup only moves to the checkpoint, unless the store gets a merge operator, which RocksDB's Java binding cannot define. A read at a follower would also need both parts. |
| The leader encodes the stream's fields into the row | A second encoder, which silently loses any field that is added to only one of the two. |
| The leader repeats the bytes that it has loaded (built in d39f8b79) | About 35 bytes in the row of a cold stream, and nothing for a warm one. |

The value is that of the leader's applied state, and a trim may be logged between that and the row. A follower that has applied the trim has the stream in memory, unless a checkpoint has stored it and
the cache has evicted it. So the row names the leader's applied clock, and a follower ignores the value if it has started a checkpoint at or after that clock. An entry's index would do as well, but
not across a partition's split.

## Measured

Three nodes of 2 GB on 10 cores, 10 million streams and 6,000 exchanges in flight. Each figure is one window of 10 to 30 s.

| | 0.2.0 | With the leader's value |
|---|---|---|
| Exchanges per second | 34,100; 31,400 | 58,300; 44,300; 53,600; 49,600 |
| Lookups, cores | 5.1 to 5.2 | 2.2 to 3.4 |
| p99 at 20,000/s, ms | 168 | 158; 69 |

That is 1.6 times, and the goal was twice. The remaining lookups cost about 30 µs each. A profile shows mostly cache misses in the filters and indexes of RocksDB's sorted runs, and 8% in decompression.
Compaction and flushes took another 19% of the CPU, and checkpoints 9%.

## Why it was reverted

A follower's own lookup is also the only check that the replicas' stores agree: a row with another offset halts the replica. The simulator deletes a stream from one node's store to test that.

| Version | Failure |
|---|---|
| The row also says that a stream has no value | If the leader's store had lost the stream, all replicas overwrote its first record. Two of 400 seeds failed. |
| Followers look up new streams themselves | If a follower's store had lost the stream, it took the leader's value, and went on without the earlier records. Once it led, reads of them were retried for ever. One seed of some thousands failed. |

Checking the value in the next checkpoint would keep the guard, but puts the same lookups on the one store thread. That was not built. Cheaper lookups would help every replica and cost no check, so they come first:
fewer sorted runs, or a separate column family for the streams' values.

## Cheaper lookups, measured later

A probe wrote 4 million streams and their chunks with the store's settings, at 40% of the memory of a node of 2 GB, and then looked up random streams. The machine was loaded, so the figures are CPU time. Each row is one store.

| µs per lookup | `get` | `multiGet` of 16 | The same without filling the cache |
|---|---|---|---|
| The present settings | 22 | 20 | 17 |
| All files open | 21 | 18 | 16 |
| Also blocks of 4 KiB, and filter partitions of 32 KiB | 21 | 17 | 14 |
| All files open, blocks of 4 KiB, no compression | 23 | 16 | 16 |
| All files open, blocks of 2 KiB, partitions of 32 KiB, a compaction at 4 runs | 19 | 15 | 13 |

Lookups are half of the CPU, so the best row would give about 1.25 times the rate, and twice is out of reach of the settings. None was adopted: a read that fills no cache does not keep the filters either, and a `multiGet` cannot stop at a limit of bytes.
Twice needs the leader's value as well. That first needs a replica that notices a gap in its index when it reads, and asks for a snapshot.
