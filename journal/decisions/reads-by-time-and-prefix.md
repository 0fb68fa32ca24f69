# Reads by time and by prefix

## Problem

To see what happened in a job since 14:00, a user had to list its streams, read each from its start and filter by timestamp. Finding the
consumers that are behind, or removing a test's streams, took a script too.

## Decisions

- **The leader resolves a time to an offset**, with the search that snapshots already use. A binary search by the client would take a round
  trip for each step. A time before the first kept record gives the first offset, and a future time gives the tail.
- **A relative time uses the caller's clock.** It is resolved once, so a retry or a later page means the same instant.
- **A read by prefix is a listing followed by ordinary reads, a page at a time.** Each stream ends at its listed next offset, so all pages end at
  one timestamp, and the client holds one page. A trim between two pages removes records from the result. A request of its own would be
  faster, but needs its own flow control, and was not built.
- **`lag` and `delete --prefix` are loops in the client** over listings, so they add nothing to the server. The delete is not atomic.

## Time through each interface

[Later figures](../measurements/interfaces.md) cover every interface. These are from an earlier script, one run on one node with 9 partitions and 14 cores. Each stream has two records, and a read returns one.
The times are seconds for 10 streams and for 200,000. The command's include the start of its JVM.

| Operation | Python | Command | HTTP |
|---|---|---|---|
| Read by prefix from `last:1` | 0.09, 33.0 | 0.59, 5.9 | 0.40, 9.1 |
| Read by prefix from a time | 0.03, 22.1 | 0.59, 7.2 | 0.03, 9.9 |
| Lag | 0.01, 3.7 | 0.49, 1.9 | 0.03, 1.3 |
| Close, 100 in a transaction | 0.01, 1.7 | 0.52, 1.6 | 0.04, 1.3 |
| Delete by prefix | | 0.53, 4.8 | |

The one cost that grew with more than its job was [the listing after expiry](idle-expiry.md#ten-million-streams), which is fixed.
Python's read of very short streams remains 3 to 6 times slower than the command's. With 50,000 streams it took 73 µs of CPU for each, 15% of
that in the garbage collector and at most 6% in any one function. The cost is a follow for each stream, so only a request that returns
the records of many streams would remove it.
