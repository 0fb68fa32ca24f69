# Followers take a cold stream's state from the leader

## Problem

With 10 million streams, nodes of 2 GB and uniform traffic, three nodes carried 23,700 exchanges/s. Each of the three replicas looked each stream up in its store, which took 2.7 of 6 cores.

## Options

| Option | Verdict |
|---|---|
| A follower applies the row blindly, and its checkpoint merges the result into the stored value | The lookup only moves to the checkpoint, unless the store gets a merge operator, which RocksDB's Java binding cannot define. A read at a follower would also need both parts. |
| The leader encodes the stream's fields into the row | A second encoder, which silently loses any field that is added to only one of the two. |
| The leader repeats the bytes that it has loaded (chosen) | About 35 bytes in the row of a cold stream, and nothing for a warm one. |

The value is that of the leader's applied state, and a trim may be logged between that and the row. A follower that has applied the trim has the stream in memory, unless a checkpoint has stored it and
the cache has evicted it. So the row names the leader's applied clock, and a follower ignores the value if it has started a checkpoint at or after that clock. An entry's index would do as well, but
not across a partition's split.

The first version also told the followers when a stream had no value. That made creating 10 million streams 1.6 times as fast, but two of 400 seeds failed. They delete a stream from
the leader's store, and expect the followers to halt at its next offset; instead, all replicas overwrote its first record. So followers check a new stream themselves.
**The cost that remains:** a value that is wrong in the leader's store, although its checksums are right, now reaches the followers instead of halting them.

A follower still looks up a new stream, and others for a trim, for a value of over 128 bytes, when the leader's cache had the stream, and between its start and its first checkpoint.
