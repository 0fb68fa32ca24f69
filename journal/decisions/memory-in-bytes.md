# A partition's memory, in bytes

## Problem

The stream cache and the checkpoint trigger counted streams, and a stream takes from 130 bytes to 360 KB.

- With `MaxRAM=1g`, 1,024 cursors of 255-byte names on each stream stopped all three nodes after about 1,010 streams.
  With 100 cursors of 36 bytes it took 30,105 streams.
- A node that wrote 600,000 streams with 8 GB, and was killed, ran out of heap when it started with 256 MiB. The replay
  requested checkpoints, but did not wait for them. Shares were computed from the partitions loaded so far, so the first
  got the whole budget, and nothing evicted from a partition that had finished its replay.

## Decision

- Streams, cursors and recent keys carry an estimate of their heap. The size of the cursors is a field of their map, so a
  stream stays at 80 bytes. `cached-streams` and `recent-records` keep their names and defaults, as units of 160 and 32 bytes.
- A partition requests a checkpoint at twice its share. It stops applying only if its loop is also above a total limit.
  A limit per partition alone would stall one hot partition while most of the budget is free.
- Eviction follows each entry, each checkpoint, each load for a read, and each change of the shares.
- A load job ends after 64 KiB. Loads for queued entries are limited, and dropped if their batch is large. Requests above the limit of
  pending loads get `OVERLOADED`, which the gateway retries.
- Only operations that use cursors load them. A checkpoint copies omitted cursors from the stored row.
  A row per cursor would avoid that copy, but changes the data format and snapshots.

## What each step gained

Real processes on a shared machine. The appends and follows use 1,457 streams of 1,024 cursors, on one node with `MaxRAM=1g`.

| Step | Result |
|---|---|
| Bytes, and a total limit of 3/8 of the heap | Both cursor loads finish (1,457 and 43,103 streams). The start with 256 MiB succeeds, with 52 of 61 MB live after full collections. One concurrent append to each stream still exhausts the heap, because an entry needs all its streams at once. |
| The limit excludes 24 MiB for the idle node | About 44 MB are live during the replay. 3 of 3 starts succeed, in 10 to 18 s. |
| Cursors are loaded only when used | The appends succeed, and so does one transaction over 1,024 of the streams. Following all of them then exhausts the heap. |
| Eviction after loads for reads | The follows, and another such transaction, succeed. |

The wrong guess was that only writes grow the cache. A read adds cursors to a stream that an append has cached without them.

## Still unbounded

A stream with a pending check or change of a cursor holds all its cursors. Admission charges the transaction's bytes, not
those, so concurrent small cursor changes on very many streams with large cursors can exceed the budget. A checkpoint also holds
the rows of at least one entry's streams. Both were found by reading, and both need a row per cursor.

## The limit also bounds throughput

At 307ec7e2, seeds 531, 1391, 7919 and 14253 timed out while a replica was catching up. Seed 531 first suggested a bug in the handling
of cloned disks, but the faults only created the lag. All four had drawn a `maxUnstoredBytes` of 512 and syncs of 6.4 or 12.8 ms.
Nearly every entry then waited for a checkpoint, so a replica applied 40 to 100 entries a second. Under load the leader ran at the same
limit, and the lag stayed. Seed 14253 had no load, but needed over 90 s to apply 4,100 entries. Each run passed when a temporary
patch raised the limit to 16 KiB in the middle of the wait.

The simulator's setting was wrong: no implementation can keep a limit of one entry and apply many entries per checkpoint. A real
node has at least 3 MiB with a heap of 32 MiB, and no setting lowers that. The simulator's minimum now grows with the sync delay, up to
16 KiB, and 512 bytes remain for syncs of up to 0.4 ms. No check or timeout changed.

| On 307ec7e2 | Before | After |
|---|---|---|
| The four seeds | Fail | Pass |
| Seeds of 1..500 in which applying pauses | 232 | 204 |
| Catch-up timeouts with the slowest two disks and the lowest record count forced | 1 of 600 | 0 of 1,200 |

A leader does not slow down for a lagging minority. A follower therefore catches up only if it can apply faster than the current load.
