# The log's format and recovery

## Problem

After a restart the log must tell two kinds of damage apart. A torn tail was never acknowledged and
must be dropped. Damage to synced data must never be dropped, because the replica would then vote as
if it had never held those entries. Callers also need byte `k` of a record at `position + k`, for
records of up to 24 MiB in segments of 8 MiB.

## Decisions

**No segment header.** Segments are plain slices of one address space, and a manifest holds what a
header would. A header would interrupt the addresses of a record that spans segments.

**Whole batches or nothing.** Keeping the intact records of a torn batch would leave the log's end in
the middle of a block, and resuming would rewrite that block or need a skip record. None of those
records was acknowledged. The price: a batch larger than the 32 MiB recovery window is read twice.

**Marks at the end of a block.** Past damage, record boundaries are unknown, but a trailer can only be
in the last 20 bytes of a block. Its checksum has a random salt, so a payload cannot imitate it.
Recovery reads to the end of the allocated segments to find marks, normally under two segments.

**Stale frames behind a torn tail.** Batch 1 is torn and batch 2 intact. Both are dropped. If the new
batch 1 has the old one's size, the old batch 2 follows it with a valid checksum. Options:

| Option | Why not |
|---|---|
| Zero the tail at recovery | Up to a ring (256 MiB) of writes on every start. |
| Truncate the file | Segments lose their fixed size, which is how a truncated file is detected. |
| Resume in the next segment | A crash loop wastes a segment per start. |
| Generation in the seed only | Needs a table of generations by position, which grows with restarts. |
| **Generation in each frame** | Chosen: 4 bytes per record, and the manifest holds only the last one. |

The manifest's start of the generation also serves as the mark for everything recovered.

**A record's position is its header's address.** With the payload's address, `recover(from)` could not
tell a record's position from an end position. Reads add 12 instead.

**The start is a batch boundary.** A segment boundary usually lies inside a record, where parsing
cannot begin. `releaseBefore` scans backwards for a trailer, which needs no table and works for
segments written before a restart.

**Two copies instead of a rename** for the manifest. A rename needs a free block, and releasing
segments must work on a full disk. Alternating between two slots was rejected on paper: a bit flip in
the newer slot would silently bring back an older generation and hide synced records. So every update
writes both copies, the possibly damaged one first.

## Evidence

- 100,000 seeds of `LogCrashTest` pass. Each has 8 kills or power losses at random I/O calls,
  recovery's included.
- Jazzer ran 1.25 million damage scripts in 90 s without a finding. Its first start failed in
  Jazzer's `UnsafeSanitizer`, because a JVM flag had let Netty use `Unsafe`.
- Eleven rules were removed one at a time. The tests caught eight: the fsync, the sync in recovery,
  the generation check, the directory and file syncs of a new segment, the search for marks, the
  ring's overwrite check and the wait for appenders. They **missed three**: the position in the
  checksum, the order of the two copies, and the check for a release during a read. The random tests
  had been assumed to cover these. `SegmentRecyclingTest` and `RedundantFileTest` now catch all three.
- Recovering 1 GB ran at 0.9 to 2.1 GB/s from ext4 and 1.9 to 3.0 GB/s from tmpfs (six runs each, on a
  shared 32-core VM at load 31). Reads and checksums do not overlap, which is the remaining headroom.
- Creating an in-memory log and committing one record takes about 20 µs once the JVM is warm.
