# What the fixes after 0.1.0 cost

## Problem

The fixes for lost records and wrong answers were meant to leave the product as fast as 0.1.0 (f10be9c). Two measurements said otherwise:

- At 14be79c, `failover` at 50,000/s gave 10,276 to 11,028 exchanges per CPU-second, against 10,774 to 11,203.
- A new rule expired 2 million streams in about 70 s instead of under 20 s ([retention-index.md](retention-index.md)).

The first is small and still open. The second is only partly fixed, and so is a third, under a size limit. Old and new builds ran alternately on an otherwise idle machine of 32 cores, and the profiles are async-profiler's.

## Commits

| `failover` at 50,000/s, three runs | 0.1.0 | 3514d3a with the changes below |
|---|---|---|
| Exchanges per CPU-second | 10,136, 10,143, 11,176 | 10,369, 9,904, 10,823 |
| Delivery p99 in the window of the kill, ms | 219, 231, 205 | 283, 210, 198 |
| In the window of the pause | 1,130, 1,532, 442 | 1,155, 1,270, 795 |
| In the next window | 78, 239, 41 | 83, 59, 44 |
| In the last window | 31, 32, 28 | 163, 31, 28 |
| CPU-seconds of the JIT compiler, of about 285 in all | 44, 45, 40 | 47, 49, 46 |

Three runs cannot exclude a loss of 2%. The clearest difference is the compiler's, which is paid after each start.
A p99 of 663 ms after the pause, seen once at 14be79c, did not recur.

Most suspects were wrong guesses. These are shares of the servers' samples in two profiles of `peak` at 100,000/s:

| Suspect | Cost |
|---|---|
| Parity files | 0.15% |
| Proof checks in Raft, with their boxed lookups | 0.1% |
| Cluster time, age marks, the undo log, a snapshot per scan, retention totals without a rule | No method of theirs rose by more than 0.05% |
| Compactions | 2% more than 0.1.0 in those 22 s |

A new node now starts with two tables instead of one, and so reaches its first compaction one flush sooner.
That is probably all of the last row: over the whole of `failover`, compactions took 1.7 to 2.0 CPU-s, against 1.8 to 2.7 in 0.1.0. A higher trigger
would only move that compaction out of a short benchmark. So none of these was changed. The additional opening of the store at a start was not measured.

Later runs, after typed messages, budgets and priorities were added, again show a loss of about 5%. Its cause is not known; the second
read of each commit message for validation is an unmeasured suspect.

| Three runs at 50,000/s | 0.1.0 | Later |
|---|---|---|
| `failover` at 919d3c3c, exchanges per CPU-second | 10,178, 11,209, 11,580 | 10,596, 10,613, 10,944 |
| Delivery p99 in the window of the kill, ms | 219, 148, 184 | 250, 266, 223 |
| In the window of the pause | 1,286, 496, 950 | 950, 745, 1,401 |
| `stalled-followers` at 444b6f7b, exchanges per CPU-second | 9,269, 10,038, 10,565 | 9,177, 9,731, 9,315 |
| Delivery p99, ms | 38, 35, 33 | 38, 40, 39 |
| Seconds to open all follows | 0.84, 0.86, 0.77 | 1.15, 0.95, 0.92 |

## Commits under a size limit

| `peak` at 100,000/s for 25 s with `--retention 1GiB`, three runs | 0.1.0 | With the changes below |
|---|---|---|
| Exchanges per CPU-second | 16,830, 16,618, 17,159 | 14,215, 13,985, 14,113 |
| Delivery p99, ms | 48, 38, 38 | 129, 177, 173 |
| CPU-seconds of the workers | 21, 21, 20 | 35, 37, 39 |

In one earlier profile, `RetentionPass` and `SizeMeter` had about 3.5% of the samples each. The probable cause, not tested, is that more trims are logged, and all at once.
0.1.0 made a pass only after a checkpoint, at a random time, and then paused in proportion to its work. Now all leaders start on one round of permits, and repeat their passes as the cutoff advances.

Two changes followed from that guess:

| A size cutoff repeats a pass | Rate | Pages of trims; in 0.1.0 | Exchanges per CPU-second; in 0.1.0 | Delivery p99, ms; in 0.1.0 |
|---|---|---|---|---|
| Only if it has trimmed nothing since the partition's checkpoint | 100,000/s | 889 to 925; 453 to 473 | 13,195, 14,805, 15,645; 14,191, 15,485, 16,893 | The disk was throttled. In the second window: 270, 247, 211; 45, 41, 36 |
| Only if no checkpoint of the partition is pending (kept) | 60,000/s | 475 to 479; 304 to 318 | 12,861, 12,675, 11,631; 11,349, 14,471, 11,941 | 57, 50, 39; 35, 38, 35 |

The kept change spreads the passes as the checkpoints are spread. It was not measured at 100,000/s, so its own gain is not known.

## Mass expiry

Three nodes have one core each and `checkpoint-interval` 10 s. Each stream has a random name and one record, and a new rule with an age and a size limit expires all.
The time ends when a sample of the last names is trimmed. The CPU time is one node's, until 12 s later. Other cores were busy: with `peak` beside the runs of 1 million,
and with the other variants beside those of 2 million, where 0.1.0 had only one other cluster beside it.

| Change, added to the previous one | Streams | Seconds | CPU-seconds |
|---|---|---|---|
| 0.1.0 | 1 million | 8.0, 6.5, 6.0 | 15.6, 11.9, 11.2 |
| The retention index | 1 million | Unfinished at the limit of 25 | 30.9, 34.1, 32.1 |
| A pass sorts a batch of expired streams by name | 1 million | 23.2, 25.3, 18.9 | 25.1, 26.0, 21.3 |
| The same | 2 million | 46.1, 38.2, over 48 | 47.6, 41.8, 54.6 |
| `SizeMeter` takes old first offsets from memory, and skips the trims that it has seen | 2 million | 38.7, 35.9, 45.5 | 41.8, 37.4, 48.4 |
| `IndexWalk` merges with a queue instead of a tree | 2 million | 38.5, 35.6, about 48 | 41.5, 36.9, 48.1 |
| A scan copies short entries through a reused buffer, instead of allocating through JNI | 2 million | 38.8, 30.7, 42.7 | 40.6, 34.5, 46.0 |
| 0.1.0 | 2 million | 7.2, 7.8, 7.5 | 17.4, 18.0, 16.6 |

In these runs a batch held all of a partition's 42,000 streams. Its limit then became a budget in bytes, which holds 28,000 of them, and the runs were not repeated.

**The wrong guess** was that random order explained the loss. Its seeks were 23% of the samples, and `SizeMeter`'s lookups 9%. The rest is the index itself: every replica writes an
entry for each stream, and deletes it seconds later. Of 38 CPU-s, the build takes 5, the additional flushes and compactions 6, and the index's updates in checkpoints about 4.

One option was not built. Trimming by a walk until the index is complete should shorten the time, but adds a second way to select trims, and saves CPU only if the build waits
for their checkpoint. [retention-cost.md](retention-cost.md) has the changes that followed.
