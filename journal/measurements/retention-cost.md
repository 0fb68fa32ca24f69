# The cost of the retention index

## Problem

A new rule expired 2 million streams in 31 to 43 s, against 7 to 8 s in 0.1.0, and `peak` under a size limit had a higher p99
([cost-of-the-fixes.md](cost-of-the-fixes.md)). Both are only partly fixed. All figures below are single runs on a machine that other jobs
loaded, so they show shares of work, and are no benchmark. The profiles are async-profiler's, of one of three nodes with one core each.

## Mass expiry

| `bin/bench-expiry`, CPU-seconds | 0.1.0 | Before | Changes 1 to 3 | With change 4 |
|---|---|---|---|---|
| Building the index | | 7.2 | 4.2 | 4.5 |
| Selecting trims, in 0.1.0 with measuring | 7.0 | 4.2 | 2.7 | 3.5 |
| `SizeMeter` | | 2.2 | 0.3 | 0.3 |
| Checkpoints | 2.0 | 10.1 | 8.7 | 6.0 |
| Flushes and compactions | 3.6 | 12.1 | 3.3 | 6.6 |
| The loop | 1.9 | 4.7 | 4.3 | 5.0 |
| Collections and the compiler | 1.3 | 4.7 | 4.5 | 5.0 |
| All, as the mean of the nodes | 22 | 51 | 35 | 37; 32 in a second run |
| Seconds until the last trim | 10.5 | 47 | 33 | 32; 23 |

1. **The build stores 64 adjacent streams in one block,** which takes 3 keys instead of 64. A removal changes only the block's mask.
2. **`SizeMeter` does not read the records that retention itself has trimmed.** It leaves out all bytes up to their cutoff, which can only lower the next cutoff.
3. **A new pass waits until the last one's trims are stored.** A checkpoint that began during a pass let the next pass trim the rest again. This was found by reading.
4. **Leaders build first.** A follower then does not index what is already trimmed, which halved `IndexUpdate`, from 5.5 to 2.6 s. The total did not clearly change.

The first three were measured only together. The row of `SizeMeter` is mostly the second's gain.

| Option for the blocks | Verdict |
|---|---|
| Only the oldest timestamp of each block of names | Not built. With random names, a steady expiry touches every block, which is the walk of 0.1.0 again. |
| Rewrite a block at each removal | Not built. A single trim would write 2 KB. |
| Split a block into single keys at its first removal | Not built. One checkpoint could then write a whole partition's entries. |
| Immutable entries and a mask (chosen) | A single trim reads one block, and changes three small keys. |

**A wrong guess** was that the passes starve at a lower thread priority than checkpoints. Both have the same. Samples every 3 s showed a saturated core: an expiry
that outlasts `checkpoint-interval` shares it with the checkpoints and the cleaner. What remains is spread out, and includes the undo log of trims on the loop.

## Commits under a size limit

The load was `peak` without observers and with 6 clients, at 10,000/s, with a limit of 200 MiB and a checkpoint every 8 s.

| Samples | 0.1.0 | Before | Changes 1 to 3 |
|---|---|---|---|
| The loop | 1,618 | 2,312 | 2,405 |
| Of those, in retention and trims, without looking up their streams | 29 | 60 | 54 |
| Walks of the index, with the cleaner's | 1,678 | 547 | 556 |
| `IndexUpdate` | | 530 | 550 |
| `RetentionPass`, in 0.1.0 part of the walks | | 248 | 298 |
| `SizeMeter` | | 157 | 50 |

**The guess that retention's work on the loop raises the p99 is not supported.** It is under 3% of the loop's samples, and its workers do no more than those of 0.1.0.
One difference is that `IndexUpdate` is half of each checkpoint, on the one ordered thread. Whether that delays commits at a high rate was not tested, and the p99 was not measured.
