# Group commit and segment allocation

`SyncPacer` is superseded by [cycle.md](cycle.md).

## Problem

Three nodes share one disk, and an exchange may cost 17 µs of CPU on all of them together. The log has
to keep the device busy without spending that budget on syncs.

All figures come from `LogBenchmark`: three logs on one ext4 virtio disk of a 32-core VM, 2 s after
1 s of warm-up, three alternating runs, shown as ranges. **The machine was shared** (load 2 to 11), and
runs this short may be absorbed by the host's cache, so they compare options and are not sustained
rates. "Cores" is the CPU of the three logs' own threads. Latency is from append to synced.

## How often to sync

700 MB/s in all, about 105,000 exchanges a second, with a fixed interval:

| Interval | Syncs/s per log | Cores | p50 ms | p99 ms |
|---|---|---|---|---|
| none | 1,650-1,820 | 0.69-0.74 | 0.8-0.9 | 1.8-2.5 |
| 0.5 ms | 1,590-1,740 | 0.68-0.85 | 0.9 | 2.1-2.2 |
| 1 ms | 1,000-1,030 | 0.58-0.63 | 1.1 | 2.5-38 |
| 2 ms | 500 | 0.43-0.46 | 1.5-1.8 | 2.6-3.2 |
| 4 ms | 250 | 0.22-0.33 | 2.6-3.5 | 5.0-6.1 |

The first guess was 1 ms. That costs 5.8 µs per exchange, a third of the budget: a write and an
fdatasync take 150 to 400 µs of CPU in this VM, almost whatever their size. 4 ms halves the cost and
adds about 2 ms per replication round. The 38 ms came from the first run in a new JVM, when the thread
that allocates segments also had to make the ring resident; that job now has its own thread.

A fixed 4 ms would limit a client that commits one transaction at a time to 125 a second. So
`SyncPacer` charges each sync `interval * sqrt(batchBytes / 64 KiB)`, between a quarter and the whole
interval, and lets an idle log save up one interval. Measured at load 30 to 56, which inflates latency:

| Payload per log | Syncs/s per log | Cores | p50 ms | Disk bytes per payload byte |
|---|---|---|---|---|
| 0.44 MB/s | 200-220 (one per record) | 0.18-0.20 | 1.1-1.5 | 1.8-1.9 |
| 4.4 MB/s | 630-800 | 0.27-0.41 | 1.7-2.2 | 1.4-1.5 |
| 22 MB/s | 250 | 0.17-0.20 | 2.7-4.0 | 1.03 |
| 230 MB/s, recycled segments | 240-250 | 0.19-0.20 | 2.9-4.4 | 1.00 |

At 22 MB/s an unpaced log used 0.93 to 1.12 cores and wrote 1.25 bytes per byte. The interval has not
been tuned against end-to-end latency.

## Overlapping a write with the previous sync

Two threads took turns to write, and each synced its own batch (commit `c40caa4`).

| Load | One writer | Two writers |
|---|---|---|
| Saturated, new segments | 4.1-5.2 GB/s | 4.0-4.2 GB/s |
| Saturated, recycled segments | 3.8-4.4 GB/s | 3.8-5.1 GB/s |
| 2.5 GB/s | p99 5-10 ms, 0.43-0.50 cores | p99 10-20 ms, 0.64-0.77 cores |
| 700 MB/s | 0.58-0.63 cores | 0.68-0.88 cores |

It was expected to help and did not. With direct I/O the time goes into the write, and the other two
logs fill the gaps. The second thread is removed. `SegmentedLog` still allows the overlap; try it
again on a device with a slow cache flush and one log.

## Allocating segments

700 MB/s, 1 ms interval:

| Segments | Cores | p50 ms | p99 ms |
|---|---|---|---|
| `fallocate`, direct | 0.58-0.63 | 1.1 | 2.5-3.0 (and the 38 above) |
| Sparse file, direct | 0.59-0.67 | 1.0-1.2 | 2.0-3.7 |
| Zero-filled, direct | 0.33-0.53 | 0.9-1.0 | 36-37 |
| Recycled, direct | 0.34-0.48 | 0.8-1.0 | 1.5-2.2 |
| `fallocate`, buffered | 0.9-2.8 | 1.3-580 | 2.6-1,160 |
| Recycled, buffered | 0.71-0.87 | 1.1 | 2.0-3.0 |

Chosen: direct I/O, recycled segments when there are any, otherwise `fallocate`, one segment ahead on
a separate thread. `fallocate` is no faster than a sparse file here, but it finds a full disk before
the writer does. Zero-filling doubles the bytes and stalls commits behind it. Buffered writes to new
files fell behind the offered rate in two runs of three. This file system has no journal; one that has
should make unwritten extents cost more.

## Appending without locks

An appender reserves its range with one CAS. The writer then has to know when the reserved bytes are
filled. A flag in each header would need the ring zeroed first, which would destroy it as a cache.
Publishing in order would make every loop wait for a descheduled one. Instead each appender adds its
size to a counter of its batch, and only the writer waits.

## Reading without a page cache

Reads use direct I/O too, so that they cannot race with direct writes in the page cache. The cost was
overlooked at first: a catch-up over one stream of 40-byte records made one disk read per record, and
reached 10,000 to 14,000 records a second. Reading 64 KiB for every record would make a scattered
2 KB read 16 times larger, on the disk that commits need. `ChunkCache` therefore loads a 64 KiB chunk
only on its second read.

One thread, three runs each, not alternated, on a machine at a load above 100:

| Reads per second | Without the cache | With it |
|---|---|---|
| 40 bytes, 100 bytes apart | 3,300-3,700 | 440,000-1,480,000 |
| 2 KB at random over 300 MB | 2,500-3,600 | 6,400-8,500 |

The second row shows the noise rather than a gain. Scattered records still cost one disk read each,
so their rate depends on the number of reading threads.

## Under the real load

`/proc/diskstats`, sampled every second during `peak` at 120,000/s: 790 MB/s, three requests per sync (the data, the inode, a flush),
0.3 to 0.8 ms per write and 0.15 to 0.45 ms per flush, unchanged through 28 GB. The writer took 0.07 to 0.13 core per node. On the loops, the
one copy into the ring and the one checksum pass over it are 1.3% and 0.4% of the samples.

**The fall to 80,000/s after 12 to 25 GB** did not recur in any sampled run. Plain direct writes show it on another machine of this kind: after about
14 GB of new blocks the host allows 450 MB/s for half a minute, while overwriting stays fast. Kafka slows down in the same way. No cause was found in the log.

A C program, three processes at once, two runs, time from write to synced in µs:

| Write | Blocks | p50 | p99 | CPU |
|---|---|---|---|---|
| 4 KiB every 3 ms, direct | `fallocate` | 281, 279 | 598, 425 | 121, 162 |
| | Written before | 409, 316 | 662, 526 | 132, 160 |
| The same with `RWF_DSYNC` | `fallocate` | 270, 254 | 420, 447 | 116, 155 |
| The same, buffered | `fallocate` | 434, 524 | 1,094, 885 | 172, 232 |
| 544 KiB every 2 ms, direct | `fallocate` | 1,320, 513 | 1,610, 863 | 160, 144 |
| | Written before | 415, 454 | 1,060, 978 | 104, 120 |
| The same with `RWF_DSYNC` | `fallocate` | 1,013, 1,156 | 1,652, 1,723 | 192, 179 |
| The same, buffered | `fallocate` | 764, 1,130 | 1,925, 1,705 | 329, 363 |
| 272 KiB every 1 ms, direct | `fallocate` | 725, 554 | 1,447, 1,029 | 201, 132 |
| 1,088 KiB every 4 ms, direct | `fallocate` | 1,417, 2,065 | 2,622, 2,895 | 199, 202 |

Seven of the 14 large-write runs had one sync of 27 to 62 ms. The plan had been to write zeros ahead of an idle log, to save the inode's
write; the second row shows no gain, so it was not built. `RWF_DSYNC` saves nothing either. An idle sync takes 0.28 ms.

A sync's CPU hardly depends on its size, so above 128 KiB the pacer's charge falls again, to half at 512 KiB. That gives about 2 ms at
120,000/s on three nodes, for 4 ms less median delivery at about 1% of CPU, and keeps 4 ms on the nodes of a large cluster, which log 20 MB/s.

An idle exchange writes about 14 blocks on three nodes, so up to five syncs on each, which was all of the pacer's credit. One short pair of `idle` runs
had a median of 7.2 ms with pacing and 4.1 ms without; the compiler was still busy in both, so the difference is not reliable. The credit is now 13 small
syncs, which leaves the rate under load unchanged.
