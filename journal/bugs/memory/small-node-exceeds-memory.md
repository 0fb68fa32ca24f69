# A node of 200 MB took 220 MiB

An independent tester (a model) found it with 200 stalled event streams of 4 MiB records. Every budget held, but their sum did not fit.

## The first attempt

It looked only at the path of the records. After [the budgets were repaired](../http/stalled-http-callers-abort-reads.md), the peak was 238 and 231 MiB. A JSON buffer of
the exact size gave 219, and a fixed `mmap` threshold 215. We concluded that records must be encoded in slices, and fetched outside the heap. That was not needed.

## Cause

The process's memory map showed what no budget covers. The log's ring has 32 MiB only so that the largest entry fits, but all of it stayed resident as a cache.
Netty's chunks of 4 MiB were mostly empty, and each compiler thread of a large machine had its own buffers.

## Fix

With a heap below 96 MiB, the ring returns synced pages to the operating system, apart from the last 4 to 6 MiB. Appenders cannot reach a page until it has been returned,
and readers check their position again after the copy, so no lock was added. The launcher sets the rest for small nodes.

| Change, cumulative | Peak in MiB, one run each |
|---|---|
| None, on 4 cores, with native memory tracking | 216 |
| The ring, and an `mmap` threshold of 128 KiB | 194; 204 on 32 cores with native memory tracking |
| One compiler thread, on 32 cores (the launcher uses two, which the second compiler needs) | 192 |
| No pre-touch (not kept) | 189 |
| Netty chunks of 1 MiB | 176 |
| The final settings, with pre-touch and without the threshold | 187, 188 and 189 |

The first version slowed transactions of 16 MB: `overload/large_transactions_exit.py` committed 5 of 18 in 30 s, against all in 16 s before. So the `mmap` threshold was removed, and
a batch above 8 MiB now stays in the ring until the next lap, where its followers find it. That run then took 10 s.

## Test and cost

`RingMemoryTest` and `edge/stalled_readers_exceed_memory.py`. On such a node, a reader or follower that is more than 4 MiB behind now reads from the disk, and every page of
the ring faults once per lap. The speed was not measured.

## Every request at its limit

That [case](../../decisions/direct-memory.md) is still open for a node of 200 MB. Its latest run had no exit, and a peak of 219 MiB. The memory map then had 49 MiB of heap, 31 of `malloc`, 24 of the ring, and five mappings of 7 to 16 MiB with 60 MiB in all. Smaller mappings and the JVM's code and classes had the rest. So no size in the launcher can fix it: a lower limit for direct memory would turn the excess into an exit. A fix needs large transactions that pass each stage in parts, and was not attempted.
