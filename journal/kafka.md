# Kafka under the same load

A comparison needs the same arrivals, skew, clock and check, so Kafka is a `Driver` of the benchmark.
[docs/benchmark.md](../docs/benchmark.md) says what is checked.

## Decisions

- **Streams are keys, and follows are served inside the load process.** Each record leaves a broker once,
  and no gateway, observer or per-stream index costs broker CPU. This favours Kafka.
- **Many exchanges share a transaction.** Producers take turns, so one fills while the others commit.
- **The next producer waits until the previous one's records are written.** Without that wait
  (`--unordered`), the check found 28,978 violations of the sender's order in one run.
- Brokers use `transaction.version=1`, no partition verification and ParallelGC with 4 GB. With fsync they
  have 4 replica fetchers and 1 transaction log partition; without, 2 and 3.

## Every setting tried

Kafka 4.4.0, `peak`'s agents, 3 brokers on 12 of 32 idle AMD EPYC cores, 48 GB of memory touched beforehand.
Each setting had **one run**: 15 s of warmup at 30,000/s, then 5 s per rate. These are not sustained rates.

| Setting | Offered/s | Acknowledged/s | Delivery p50, p99 (ms) | Broker µs per exchange |
|---|---|---|---|---|
| `--fsync` (3 partitions, 3 producers in rotation, 20 ms) | 15,000 | 15,221 | 37, 60 | 117 |
| | 30,000 | 29,865 | 41, 81 | 71 |
| | 60,000 | 59,735 | 50, 81 | 37 |
| | 100,000 | 99,689 | 72, 125 | 21 |
| | 220,000 | 181,293 | 455, 1,933 | 14 |
| `--fsync --unordered --commit-interval-ms 10` (fails the check) | 15,000 | 15,318 | 38, 70 | 231 |
| | 30,000 | 29,790 | 31, 60 | 104 |
| | 60,000 | 59,939 | 37, 67 | 42 |
| | 100,000 | 99,532 | 45, 93 | 25 |
| | 220,000 | 140,302 | 309, 5,112 | 15 |
| No fsync; 12 partitions, 8 groups of 1 producer, 4 ms, 1 MiB batches | 50,000 | 49,997 | 18, 39 | 161 |
| | 100,000 | 99,763 | 18, 40 | 77 |
| | 150,000 | 149,843 | 20, 58 | 51 |
| | 250,000 | 240,045 | 498, 1,139 | 24 |
| | 450,000 | 165,172 | 4,522, 9,110 | 41 |

With fsync no step kept the p99 under 50 ms. Broker CPU per second hardly depends on the rate (about 2
cores with fsync, 6 to 8 without), so the cost per exchange must be compared at equal rates.

## Why these figures may understate Kafka

- Broker CPU was still falling at the end of the warmup. A warmup of 30 s or more is needed.
- Three settings are no search. Shorter intervals with ordering, and more groups with fsync, are untried.
- At saturation the limit may be the driver: one group sends from one thread, and holds 16,384 exchanges.
- Without fsync the rate fell after about 20 GB had been written. Page cache writeback is a guess.
- `bin/compare broker` and `--servers` have not been run on separate machines.
