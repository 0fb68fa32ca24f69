# The cleaner appends its copies in bursts

## Problem

With mixed retention, [small disks refused writes](../measurements/nearly-full-disks.md) from 65% live with results of 100 bytes, and from 69% with 2 KB. A trace of each run's segments and a profile showed four causes:

- Each copy had its own frame of 13 bytes, which is 11% of a record of 113 bytes.
- New entries entered the log between the copies, while the index was changed. The resulting segments were 60 to 85% live, and had to be copied again.
- The emptiest segments were rarely neighbors, so a chunk that spans three segments was rewritten three times, each time with a delete and a put.
- Once trims began, 46% of the workers' CPU went to `ChunkScan`. It gave up after 16 chunks and started a new scan, which the profile priced at about 65 chunks. The streams had 22.

## Options

| Option | Verdict |
|---|---|
| A second log for the copies | It separates them completely. Every user of positions, from the scrub to erasure, would need to know it. Not built. |
| Pad the log so that copies start on a segment's boundary | It removes only one of a burst's two edges, and the padding takes scarce space. Not built. |
| Merge a stream's neighboring chunks when they move | The index would shrink about 2.5 times. A walk of the live index could then visit a record twice. Not built. |
| Larger steps | A step's batches each read across all of it, so the reads grow with its square. |
| Several steps append their copies before the index changes (chosen) | The pending moves are encoded, at about 16 bytes each. |

## Decisions

- **Copies share frames of 16 KiB.** The counts of live bytes no longer add a frame's header.
- **A burst copies up to eight segments,** and withholds at most half of the headroom. A first version limited only the copies, and then delayed the release of nearly empty segments on a full disk. Two tests showed that.
- **One write of the index takes chunks only in ascending order.** Two steps can change the same chunk, and the second change would otherwise undo the first, whose segments are then released. `RecordMoverTest` has that case.
- **Segments within a sixteenth of each other are taken in log order.**
- **`ChunkScan` steps over up to 64 chunks,** and halves that limit after each gap that was longer.
- **While an export pins the log, the live limit follows the present space and not the predicted one.** Copying a segment that is 90% live frees nothing then, and its pinned original displaces a range that the export needs. A transfer finished without a restart for 1 of 6 seeds before, and for 7 of 8 afterwards. Counting the pinned ranges as free space alone gave 2 of 6.
- **On a full disk, the cleaner's jobs have the priority of commits.** See [import-space.md](import-space.md).

## Measured

Three nodes had a size limit, 13% of the streams were permanent, and a run ended at its first refusal. The live share is computed from the committed bytes, so it leaves out the records that wait for their trim, about 2% of these disks.
Six to eight clusters ran at once on 32 cores. No run had a violation.

| Results, exchanges/s | Quota, MiB | Before, one run | Frames, bursts and order | All changes |
|---|---|---|---|---|
| 2 KB, 2,700 | 896 | 69 to 71% | 74.9, 75.0, 75.2% | 75.9, 76.0, 76.0% |
| 100 B, 9,375 | 448 | 65 to 67% | 67.0, 67.0, 67.3% | 69.0%, one run |
| 100 B, 9,375 after a faster fill | 896 | | | 69.7, 69.8, 70.1% |

The changes of one column were measured only together. **The goal of 70% is met with 2 KB, and missed by 0.3 points with 100 bytes.** Trims had run for about 120 s and 65 s.

With 100 bytes, a cycle takes 5.5 s: 0.6 s for the checkpoint, 1 s to drop trimmed chunks, 1.3 s for the scan and the rest for the steps. So little headroom allows no bursts, and the copies' segments are then 86% live.
Letting the copies borrow from the reserve would pass 70% here, but would gain nothing on a disk of ordinary size, and was not built. Merging chunks would shorten three of the four phases.

## Ten quotas

The run of [cleaner-throughput.md](cleaner-throughput.md#ten-quotas) took 6.7 GB of writes into quotas of 640 MiB, with churn, replays and a wiped node. No commit was refused, and 2.9 million exchanges had no violation.
Resident memory was 300 to 327 MiB before the rebuild, and 376 to 392 MiB on its senders afterwards. The p99 per 29 s was 61 to 219 ms, and 2.3 s while the JVMs were cold.

The logs took 11.2 GB, so the cleaner copied 4.5 GB, where an earlier build had copied almost nothing. This disk holds 19 s of writes, so the pressure that is predicted for 10 s is always high. That is the likely cause, and was not confirmed.
**Another run refused commits in its first minute,** while 21 other JVMs started on the same 32 cores. It had no violation.
