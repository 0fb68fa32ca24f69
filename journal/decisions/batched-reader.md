# One batched reader for background reads

The snapshot exporter, the cleaner and catch-up each made one blocking read per record, at about 25 µs of CPU. A backup would have been the fourth.

## Decision

`RecordBatch` takes any number of index entries, sorts them by position, reads neighbors within 16 KiB together, and verifies each record against the
index's checksum. A record that fails in its span is read again alone, because a span can cross a released range. The batch only yields blocking jobs, so its caller
decides where they run. The snapshot exporter keeps its own rate limit, since a rebuild that a quorum needs must not yield.

`ReadPacer` runs such jobs for one loop. Every 100 ms it compares the mean commit latency of the loop's leaders with a baseline. Above 1.5 times the baseline,
and 2 ms more than it, it halves the number of parallel jobs. Otherwise it adds one, up to 32. Each kind of reader can always run one job; see [catch-up-reads.md](catch-up-reads.md).

## Options for the baseline

These were reasoned about, and not measured.

| Baseline | Verdict |
|---|---|
| A fixed target, such as 20 ms | A cluster across zones would always read at the minimum. |
| The lowest latency ever seen | It is from an idle moment, so any load would keep the reads at the minimum. |
| The mean of the periods with at most one job (chosen) | If load raises the latency, the limit falls to 1, the baseline follows, and the limit rises again. |

A loop that leads no partition has no samples, and reads at the full rate.
