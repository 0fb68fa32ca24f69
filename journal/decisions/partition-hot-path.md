# The partitions' hot path

These profiles are from a build with one protocol thread per node. With several loops, each loop forms its own batches, and handles
the `PREPARE`s of one iteration together.

## Problem

After [commit in one round](one-round.md), the protocol thread saturated at about 95,000 exchanges/s, and half of its time outside
the sockets was in the partitions. A leader visited each transaction five times, milliseconds apart: at its `PREPARE`, at that row's commit, at the vote,
at the `PUBLISH` row's commit, and to forget it. By a count from the source that was about 80 cold cache lines. The goal was to halve the time. It fell by 20 to 27%.

## Method

The figures are shares of CPU profiles of `workloads/peak.json`, with three nodes and their data in memory on one machine that had other load.
They are not benchmarks. The unit is 1% of the protocol thread's time outside the partitions and the sockets, whose code was the same in both versions.

| Part | 60,000/s, before (2 runs) | After (1 run) | Overloaded, before (1 run) | After (1 run) |
|---|---|---|---|---|
| Apply entries, on all replicas | 29.4, 29.4 | 19.4 | 34.4 | 21.0 |
| Forget attempts | 5.5, 4.8 | 1.0 | 14.6 | 3.8 |
| Queue messages | 4.7, 4.7 | 0.6 | 4.7 | 0.7 |
| Prefetch on the leader | 15.4, 14.9 | 11.1 | 18.8 | 14.5 |
| Advance committed `PREPARE`s | 3.7, 3.6 | 2.4 | 4.0 | 3.3 |
| Execute `PREPARE`s | 17.8, 16.8 | 15.1 | 22.6 | 25.0 |
| Record votes | 3.5, 3.0 | 3.2 | 5.4 | 6.5 |
| Publish, and send votes and results | 9.3, 8.7 | 7.4 | 12.0 | 11.4 |
| Send live records | 11.6, 10.5 | 10.5 | 13.0 | 13.1 |
| Decode, seal, capture checkpoints | 5.9, 5.8 | 5.7 | 6.5 | 8.1 |
| **All** | **107, 102** | **76** | **136** | **107** |
| Share of the thread without sockets | 52%, 51% | 43% | 58% | 52% |

The overloaded runs offered 90,000/s, and the machine's load average was 80 on 32 cores at their end, so their differences below 3 mean little.

## Changes

The first five were made together. Each gain is that of the part that the change affects.

| Change | Gain at 60,000/s |
|---|---|
| A replica keeps one payload position per live transaction, and retains the entries. It decodes them only for a checkpoint, a takeover or a kept transaction. A leader counts a stream's unapplied records in the stream, so applying a `PUBLISH` row reads no overlay and no write. | 10 together, of which about 1.5 is the fix to the followers' prefetch below |
| `RecentAttempts` has 64 bytes of primitives per attempt in a ring, written while the attempt is in the cache. The sweep and the watermark read only those. Its hash chains end at the mark, so forgetting updates no hash table. It replaced a hash map and two queues. | 4, and 11 in an overload |
| A `PREPARE` is handled in the buffer in which it arrived, at the end of its run of messages. A run has about 13. | 4 |
| The attempts whose `PREPARE`s have committed advance once per cycle, in one batch for all partitions. | 1 |
| An attempt's write and stream are prefetched only for the event that will publish it. | 2, with the batches above |
| The streams of a batch of `PREPARE`s are prefetched in loops that do nothing else. | 2 |

A later change releases an attempt's `PREPARE` and writes once they are published. At 60,000/s, the new survivors of each node's last two young collections
fell from 27 to 42 MB (mean 35) to 26 to 31 MB (mean 28), in one pair of runs. The partitions' totals in that pair were 76 without it and 84 with it. Parts that it
does not touch rose as much, so that is probably the noise of this method. In an overload the collector's CPU was equal in both, at different latencies.

Costs: capturing a checkpoint takes up to twice as long (0.4 to 0.9 in an overload). A stream has 8 more bytes. Held and kept attempts are in a
`HashMap`, whose lookups cost 2 in an overload. A fetch of records whose rows are not applied scans an array of the partition's unapplied publications.

## What failed

- **"G1's write barrier serializes a prefetch loop."** It executes a memory fence for a store into an old object, and the prefetchers stored into old arrays.
  In a microbenchmark, two misses per element took 461 ns in a dependent chain, 27 ns in two passes without a store, 37 ns with a store into a young array,
  and 43 ns with one into an old array. So the barrier costs a few nanoseconds, and the misses still overlap. The gain of using new readers and batches instead of reused ones was not measured alone.
- **A record without the start time.** The sweep then read every attempt that was over 200 ms old. In an overload most are, and it was no cheaper than before (10.1 against 9.8).
- **A follower prefetched entries that were not committed yet**, and counted them as prefetched in its next burst, 60 ms later. It now starts again with each burst.
- **Prefetching the clients of a leader's own entry** only moved the misses. An entry has two or three `PREPARE`s.
- **Prefetching held successors when they resume, and keeping new timeouts out of the heap until the next tick.** No gain was visible, and both were removed.
  The cost follows the latency, which differed by a factor of 3.5 between the two overloaded runs, so a small gain cannot be excluded.
- **Huge pages for Netty's buffers** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) left the share of copies and checksums at 17 to 18% of the thread.

## Open

The profile is now flat. The largest single items, in the same unit:

| Item | Cost |
|---|---|
| Copying a delivered record out of the log's ring, where it is cold | 5 |
| Copying a payload into its entry, before the log copies it again | 3 |
| Encoding and decoding votes field by field | 3 |
| The card mark for `Stream.overlay` | 1 |
| Holding a successor: a pooled copy, a timeout and a cold resumption | 7 in an overload |

With `-XX:PerMethodTrapLimit=0`, the profiles show native calls for capturing lambdas, and reflection for `Arrays.copyOf` of object arrays. One run with the default limits
lowered the partitions from 81 to 75. [failover.md](failover.md) has the reason for the option.
