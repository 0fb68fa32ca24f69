# Idempotency keys at 100 million

## Problem

Nearly every key is new, and the leader must know that before it logs. With one RocksDB value per key, a lookup took 8 µs at
21 million keys and up to 37 µs at 100 million, plus a worker round trip and a copy of the payload. Each of three replicas paid
about 4 µs per put before the compactions of a large store (`store-tuning.md`). The goal, 70% of the rate without keys, leaves
about 20 µs per exchange.

## Options

| Option | Outcome |
|---|---|
| Batched lookups | Measured earlier: `multiGet` was no faster. |
| One filter in front of the existing table | Not built. It fixes lookups, but the writes alone would use most of the allowance. |
| A merge tree of fingerprints | Not built. The fewest bytes, but it needs its own compaction and crash recovery. |
| One immutable run and filter per checkpoint | Not built. A day has 2,880 or more checkpoints, and a lookup tests them all. |
| Generations of hash buckets; a checkpoint adds one page per bucket | Chosen. |

RocksDB's compaction brings a bucket's pages together, so nothing else merges. A checkpoint of 30,000 keys writes 300 to 2,000 values.
Each generation has room for half of the keys before it, so 2 million keys per partition are seven or eight filters. Expiry is a range
deletion; the earlier sweep read every key four times a day.

Filters are not stored, because the newest changes at every checkpoint. The hashes are, at 8 bytes per key, and a start rebuilt the filters
of 100 million keys in 1.5 s. Until then a lookup scans one bucket of each generation. Filters that exceed their budget are halved by ORing
neighbouring blocks, which needs no read.

A key can settle and move to the store during a lookup. Generations of recent keys used to link forward for that, which kept their memory
from being recycled. Now the lookup is repeated if a checkpoint has stored keys meanwhile. That ends, because the waiting transaction blocks
later keyed ones.

## Measured

`bin/bench-stored-keys` preloads the keys through the checkpoint's code; a run first checks that one of them is refused as a mismatch. The host's
speed varied by about 20% within these 40 minutes, so only the last two rows, which ran back to back, compare well. One run each, 30 s
scored (20 s in the last two), no violation.

| Commit | Workload | Stored keys | Rate | p99 of the windows (ms) | Exchanges per CPU-s |
|---|---|---|---|---|---|
| 79a3ba3 | `peak-keyed` | 10 million | 120,000/s | 71-279 | 14,500 |
| 95c7e15 | `peak-keyed` | 100 million | 100,000/s | 50, 52, 45, 42, 42, 76 | 14,600 |
| 9eb4882 | `peak-keyed` | 100 million | 100,000/s | Collapsed after 10 s; see `checkpoints.md` | 8,200 |
| 9eb4882 | `peak` | 100 million | 100,000/s | 75-233 | 12,900 |
| 7904f1d | `peak-keyed` | 100 million | 100,000/s | 58-105 | 12,300 |
| 7904f1d | `peak` | 100 million | 110,000/s | 95, 44, 49, 52 | 15,400 |
| 7904f1d | `peak-keyed` | 100 million | 80,000/s | 55, 60, 48, 41 | 11,100 |

So 73% of the rate with keys costs the same CPU, and has about the same tail. Neither of those two runs kept every window under 50 ms,
so the ratio of sustained rates is not established.

At 100,000/s and 95c7e15, keys were 7% of the loops' samples; testing the filters took 1.4 µs per key. False positives were the
surprise: with 16 bits per key the lookup workers used 0.1 core per node, mostly to open an iterator over all sorted runs. With
20 bits they use 0.05. Two micro-optimizations, writing entries without a scratch buffer and finding claims by hash, took settling
a key from 3.8% to 1.7% of the loops' samples.

## What is left

- RocksDB still rewrites the pages about 3.5 times, by a model of its universal compaction. A trigger of 12 instead of 8 changed nothing in that
  model. With keys an exchange writes 7,700 bytes to disk instead of 7,000 to 7,200. No scored window contained a compaction of the whole store.
- A client that repeats many old keys pays a bucket scan for each, where it used to pay one point lookup.
- 24 hours at 120,000/s would be 10 billion keys. The filters of an 8 GiB heap keep full precision up to about 300 million, and are dropped near 2.5 billion.
