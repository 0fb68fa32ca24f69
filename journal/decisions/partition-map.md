# A partition map replaces the partition count

## Problem

A stream's partition was `hash * count >> 32`, and about 50 files sized arrays by that count or looped from 0 to it. A
[split](partition-splits.md) retires one id and creates two, so ranges become unequal, ids become sparse, and both change while a node runs.
No leader checked that a stream was its own: a gateway with another map would have created a second stream under the same name.

## The lookup

A gateway looks up each stream of a transaction, and each leader looks up its peers. The options were compared by reasoning, and not timed.

| Option | Verdict |
|---|---|
| Binary search over the range ends | 12 unpredictable branches at 4,000 partitions. |
| A fixed number of slots, each with one owner | Constant time, but the boundaries of released clusters, such as multiples of 2^32 / 48, are not slot boundaries. Streams would move. |
| A table by the hash's upper bits, then a search within one bucket | Chosen. With 4 to 8 buckets per partition, at least three of four lookups among equal ranges need no comparison. Any map costs at most a binary search, and nothing is allocated. |

`PartitionMapTest` checks that equal ranges reproduce the old formula at both ends of every range, for up to 16,384 partitions.

## Storage

Each partition's placement stores its range. Metadata of formats up to 5 has none, and gets equal ranges when it is read. A separate list of
ranges would have travelled in every delta. With the placements, a delta carries only the ranges of the partitions that it changes.

## The leader's check

A leader hashes a written stream's name again only if the stream has never had a record. Any other stream has passed the check before, so an ordinary
exchange pays one comparison. Reads, subscriptions, trims and deletes are always checked. The refusal is retryable, because after a split it can come from a stale route.

## What still depends on the range of ids

- The cleaner, the log repair and the store's salvage visit every id below the highest one, and not only the map's. A lagging replica of a retired id
  still has records, which a cleaner that followed the map would free. They should list the store's groups instead.
- The continuity file has one slot per id, retired ones included.

## A mistake

`PeerWatermarks` first grew its arrays only when a message arrived. A new leader that inherits a transaction reads them before any message, and 4 of the first 30 simulator seeds failed.
