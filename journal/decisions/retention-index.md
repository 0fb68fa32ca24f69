# Finding what retention trims

## Problem

In 0.1.0 each pass walked every index chunk of its partition, whatever the rule's prefix. A node with 20 million idle streams used 0.7 to
1.8 cores under a light load.

## Options

| Option | Verdict |
|---|---|
| Walk only the rule's prefix | No help for a rule over millions of streams. |
| A heap of the oldest streams in the leader's memory | It must be refilled by a walk, and again after each election. |
| A list of the changed streams in each checkpoint | Cheap to write, but a user's trim cannot be subtracted from it, and it grows without any rule. |
| In each replica's store, one entry per stream by its oldest timestamp, and totals per range of names (chosen) | It survives restarts and elections, and is empty without a rule. |

Only the last was built. Checkpoints update it on their worker, in their own batch, so applying a commit does nothing for it. An append
to a stream that has records changes only the totals, and under `max_stream_bytes` the stream's size. The index is derived and local: a
snapshot omits it, and one resumable walk builds it after a new rule, a snapshot or the upgrade.

## Measurements

Three nodes with one core and 2 GiB of heap each, on a shared machine, with 2 million streams of one record. The figures are one node's
CPU in windows of 20 s, from one run each. 20 million streams were not run, and neither was the effect on peak throughput.

| | 0.1.0 | With the index |
|---|---|---|
| Idle, no rule | 0.013 to 0.020 cores | 0.011 to 0.019 |
| Idle, with an age and a size limit on other streams | 0.29 to 0.33 | 0.011 to 0.016 |
| Idle, with both limits on the 2 million too | Not run | 0.009 to 0.014, after a build of about 10 CPU-s |
| A new rule expires all 2 million | Within 20 s, and about 30 CPU-s | About 70 s, and 70 CPU-s, with the build |

So the index made a mass expiry slower. [cost-of-the-fixes.md](../measurements/cost-of-the-fixes.md) has the causes, and the part that was won back later.
With 400 exchanges of 16 KB a second on the same cores, the expiry took 120 s, and raised the p99 from 21 ms to 110-190 ms. The window
after it, in which the cleaner released the log, had 790 ms. A limit of 100 MB on those exchanges retained 176 to 209 MB.

## What failed

The first version took over 120 s for that expiry, and logged three times the necessary trims. Two faults fed each other:

- Each trimmed stream cost its checkpoint a lookup (6 to 9 µs) and a new RocksDB iterator (14 to 20 µs), while stepping to the next chunk
  costs 0.4 to 0.6 µs. Reusing an iterator costs 5 to 6 µs a seek, but needs a new store interface. `RecordScan` instead lets close streams
  share one scan, and the old first offset now comes from memory.
- The index changes only at a checkpoint, so each repeated pass trimmed the same streams again, and slowed that checkpoint further. A pass
  now remembers what it has trimmed until the index changes.

The two fixes were measured only together.
