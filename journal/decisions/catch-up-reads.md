# Catch-up and rebuilds read through the page cache

## Problem

While 60,000 exchanges/s went on, 40,000 follows caught up at 109,000 records/s, and a wiped node was rebuilt at 90 MB/s. The rebuild read 800 MB/s from the disk for that.
Both made one direct read per record or entry.

The plan was to sort and merge those reads with the [batched reader](batched-reader.md), or to submit them asynchronously. A probe of the disk ruled both out:

| Direct reads, three threads or more | Per second | MB/s | CPU per read, µs |
|---|---|---|---|
| 4 KiB, blocking | 123,000 | 503 | 8.3 |
| 4 KiB, Linux AIO | 129,000 | 528 | 6.3 |
| 512 bytes, Linux AIO | 120,000 | 62 | 6.3 |
| 64 KiB, Linux AIO | 23,600 | 1,548 | 6.9 |

The device allows 125,000 reads per second however they are submitted, and a replay without writes was already there. So only fewer reads help.
Sorting cannot give them either. A connection has 3 MiB of fetches in flight, which is about 10,000 records out of 1 GB of log, so they are hundreds of kilobytes apart.
Neighbors are read by other follows, or by other partitions' rebuilds, seconds later.

## Options

| Option | Verdict |
|---|---|
| A larger cache of the node's own | It had 32 MiB. A useful size is that of the backlog, for which no memory budget has room. |
| Fetch all follows in slices of time, so that a small cache is enough | Eight times as many fetches, and no gain unless the follows start together. Not built. |
| The page cache (chosen) | It uses memory that is otherwise free, and the kernel takes it back. The node's own cache is gone. |

Reads below 64 KiB of a complete segment are buffered. A segment that is still written is read directly, because the kernel's read-ahead would race with the direct writes. A recycled file's
pages are dropped before its first write. Every record is verified as before, and one that fails is read again past the cache. The scrub never uses the cache.

A chunk of 64 KiB is loaded whole on its third read. A table of counters that covers 4 GiB decides that, so scattered reads of a far larger log stay at 4 KiB.
**A backlog that exceeds the free memory is still limited by the disk's rate of small reads.**

## Pacing

Fetches had 1 to 3 jobs per loop, by the loop's utilization. Rebuilds had 12 jobs, a ramp, and a rate of 128 MiB/s. Both now take their limit from the `ReadPacer`, which follows the commit latency.
Each kind of reader has its own share with at least one job. One common queue could deadlock, since the cleaner holds the budget of large reads while it waits for a job, and a fetch does the reverse.
A single job can fill a slow link, so a transfer also gets only 32 MiB/s per allowed job. `catch-up-rate` is now only the operator's ceiling, with a default of 1 GiB.

## The order of a snapshot

An export went by stream name, so the last stream's oldest record was needed until the end. With little free space the cleaner released it, and the transfer started again for as long as the load lasted.

| Option | Verdict |
|---|---|
| Slow the partition's writes to the transfer's rate | The garbage comes from all partitions of the node, and one slow peer would slow the cluster. Not built. |
| Send all records oldest first | Built first. Permanent records are the oldest, so the short-lived ones came last, and a test of that mix had to start again. |
| Send the ranges that have a retention limit first, the shortest retention first, each in eight groups by age (chosen) | The export stays ahead of the trims on any link that is faster than the writes. It costs nine scans of those ranges' index, and saves a lookup per chunk. |

The entries that are written during a transfer must still be there at its end. If it takes longer than they are retained, the sender needs free space for the difference.

## Measured

Three nodes on 10 cores and one shared disk, with 60,000 exchanges/s and results of 128 bytes. The machine had enough free memory for all three logs.

| One run each | 0.2.0 | Now |
|---|---|---|
| 40,000 follows catch up under writes, records/s | 109,000 | 415,000 |
| The same without writes | 131,000 | 629,000 |
| Others' p99 meanwhile, ms | 27 | 85 |
| Rebuild from the node's start until healthy, MB/s | 86 | 194 |
| Disk reads during the rebuild, MB/s | 799 | 123 |

With results of 2 KB at 30,000/s the gains are smaller, since fewer records share a block. The later build also has other changes of the event loops.

| One run each | 0.2.0 | Now |
|---|---|---|
| 40,000 follows catch up under writes, records/s, with their opening | 70,000 | 115,000 |
| Others' p99 meanwhile, ms | 362 | 261 |
| Rebuild, MB/s | 180 | 284 |
| Others' p99 from 2 s after the node's start, ms | 26 | 39 |

The goals of three times for catch-up, twice for a rebuild and 100 ms for the others are met only with small records. The cause of the 261 ms was not examined.
The cache and the pacing were measured only together.

## A longer backlog of 2 KB

The runs above replayed 40,000 of 300,000 streams, which took under 2 s, so the opening of the follows and the client's cold JVM dominated them. Here all 40,000 streams were replayed, after about 15 s at 30,000 exchanges/s, beside 15,000/s.
The reads had not changed. A catch-up ended after at most 14 s, which 0.2.0 always reached. Other jobs shared the disk, and the first pair had 48 partitions where the others had the new default.

| Alternating runs | 0.2.0 | Now |
|---|---|---|
| Catch-up, records/s | 55,000; 40,000; 32,000 | 208,000; 115,000; 150,000 |
| Others' p99 meanwhile, ms | 61; 37; 39 | 73; 88; 65 |
| Rebuild from the node's start, MB/s | 91; 68; 60 | 252; 226; 228 |
| Others' worst p99 of a second, from 2 s after the wipe, ms | 85; 225; not noted | 67; 93; 73 |

## The same run on a disk that was quiet at times

The reads were unchanged. The node was killed 3 s before its new start, so the rebuild's figure leaves the failover out, whose p99 was 132 to 168 ms. The replaying client had a niceness of 5. Steal time varied widely, and a third run of 0.2.0 was cut off.

| Alternating runs | 0.2.0 | Now |
|---|---|---|
| Catch-up, records/s | 101,000; 50,000 | 233,000; 212,000; 148,000 |
| Others' p99 meanwhile, ms | 42; 125 | 51; 118; 145 |
| Rebuild from the node's start, MB/s | 135; 80 | 297; 280; 243 |
| Others' p99 meanwhile, ms | 96; 41 | 38; 37; 46 |

So a catch-up is 2.1 to 3.0 times as fast, which **misses the goal of three times, and its p99 missed 100 ms twice.** It runs at about 80,000 records/s for 2.5 s, while the page cache fills, and then at 400,000.
Loading each chunk of the newest 4 GiB on its first read gave 195,000 records/s beside the 148,000, but a p99 of 213 ms, in one run whose p99 was 76 ms beforehand. That was not adopted.
