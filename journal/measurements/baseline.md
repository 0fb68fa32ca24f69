# The baseline

Later versions are measured against the first commit that passes `bin/test` and the demo, holds
50,000 exchanges/s of `peak` with p99 delivery at most 50 ms, and survives the kill of one and of all nodes.

## The first candidate: 61b4b14

It precedes all work on speed, and it **misses two conditions**: the
p99 in two runs of three, and one test. Measured on an otherwise idle machine with 32 AMD EPYC cores:

```
bin/tandem bench --workload workloads/peak.json --nodes 3 --server-cpus 0-11 --client-cpus 12-31 --rate 50000 --reread 1s
```

The kill runs use `kill-one.json` and `kill-all.json` with `--reread 10s`. The last run uses `--nodes 48
--server-cpus 0-25 --client-cpus 26-31 --rate 10000`, with the warmup lowered to that rate.

| Run | Committed/s | Delivery p50, p99, max (ms) | Exchanges per CPU-s |
|---|---|---|---|
| `peak` 1 | 50,291 | 14.7, **56.6**, 178 | 8,375 |
| `peak` 2 | 50,208 | 14.5, **55.8**, 160 | 8,832 |
| `peak` 3 | 50,244 | 14.7, 49.2, 228 | 8,774 |
| `kill-one` | 50,073 | 17.9, 856, 2,327 | 7,320 |
| `kill-all` | 49,794 | 934, 14,352, 19,530 | 6,133 |
| 48 nodes | 10,009 | 30.1, 117, 428 | 422 |

Every run had 380,000 follows, no violation, nothing unfinished, and one connection per client and per
node pair. The second read covered only part of the records. `peak` wrote 7,110 to 7,128 bytes per exchange.

- The miss comes from the first scored window, with a p99 of 86 to 94 ms. The other five have 19 to 37 ms.
  That window also takes about 50% more CPU, which suggests compilation; it was not profiled.
- `bin/test` failed in `JavaClientClusterTest.endsFollowsOnTrimAndDelete`, whose expectation was stale
  (fixed in 15ba29f). The demo passed, from a fresh clone with Java 17 as the default.
- A stall of 55 s after a kill of all nodes, seen once on a starved machine, did not recur in this one
  run. Commits resumed within 10 s, and then ran at up to 99,000/s to clear the backlog.

The next candidate, 6d654ad, has that test fixed, but fails the lint on an unused field. It was not timed.

## The baseline: b6671ab

It is tagged `baseline`: the first commit on which `bin/test` and the demo were seen to pass from a clean clone (on 2
cores, in 10 min 20 s and 50 s). It already has the work in `speed.md`, so the gain of that work shows against 61b4b14
and not against the tag. The commands are those above.

| Run | Committed/s | Delivery p50, p99, max (ms) | Exchanges per CPU-s |
|---|---|---|---|
| `peak` 1 | 50,053 | 15.9, 33.5, 162 | 10,407 |
| `peak` 2 | 50,062 | 14.9, 27.9, 82 | 11,436 |
| `peak` 3 | 50,008 | 18.2, **127**, 285 | 9,592 |
| `kill-one`, on a shared machine | 49,990 | 21.9, 287, 983 | 8,981 |
| `kill-all`, on a shared machine | 50,032 | 15.8, 7,111, 9,306 | 10,852 |

No run had a violation or an unfinished transaction. In the third, the virtual machine's processors waited 112 s for
its host, against about 1 s in the other two.
