# Kafka under the same load

A comparison needs the same arrivals, skew, clock and check, so Kafka is a `Driver` of the benchmark.
[docs/reference/benchmark.md](../../docs/reference/benchmark.md) says what is checked. The question is Kafka's best result, so its
settings and the driver were tuned for it.

All runs: Kafka 4.4.0, `peak`'s agents, 3 brokers on 12 of 32 idle AMD EPYC cores, one virtual disk, and 24 to
60 GB of memory touched beforehand. Latencies are delivery times in ms. Only the runs without the wait for order had a violation.

## Result

Full runs of c62ddae with its defaults: new brokers, 30 s of warmup, 30 s scored. Each row is one run.

| Offered/s | fsync | Acknowledged/s | p50 | p99 | Each 5 s window's p99 | Exchanges per CPU-s |
|---|---|---|---|---|---|---|
| 18,000 | yes | 17,993 | 25 | 39 | 40 40 33 37 40 41 | 7,342 |
| 18,000 | yes | 17,998 | 25 | 39 | 40 39 38 38 38 39 | 7,597 |
| 18,000 | yes | 17,993 | 25 | 39 | 40 38 37 40 39 40 | 7,532 |
| 30,000 (CPUs waited 3.8 s for the host) | yes | 30,036 | 29 | 51 | 44 56 45 56 48 48 | 11,952 |
| 50,000 | yes | 50,024 | 27 | 47 | 45 37 39 43 57 52 | 19,213 |
| 100,000 | yes | 99,946 | 38 | 1,139 | 71 1,286 452 54 50 56 | 37,187 |
| 200,000 (6 partitions, 2 groups, 12 ms) | yes | 118,644 | 5,997 | 19,792 | 428 242, then over 6,000 | 49,703 |
| 30,000 | no | 30,029 | 7 | 15 | 18 11 18 12 16 15 | 15,992 |
| 45,000 | no | 45,007 | 8 | 67 | 18 53 107 24 15 27 | 21,673 |
| 60,000 | no | 60,021 | 9 | 24 | 16 22 20 33 25 25 | 25,244 |
| 60,000 | no | 60,021 | 8 | 23 | 13 50 20 24 21 17 | 27,638 |
| 130,000 | no | 122,763 | 13 | 3,228 | 151 43 39 21 3,047 3,506 | 44,150 |
| 200,000 (6 partitions, 2 groups of 4, 12 ms) | no | 169,817 | 21 | 12,321 | 189 43 630 231 4,685 13,172 | 51,308 |

- **With fsync, 18,000/s is the only rate shown to be sustained, and 50,000/s misses by 7 to 20 ms in four runs.** Latency hardly
  depends on the rate there, so a quieter hour or a cheaper segment roll could sustain 50,000/s. A claim of "twice Kafka" should use that rate.
- **At a p99 of 100 ms** Kafka carries 130,000/s in 5 s steps (p99 63 to 81). No run of 30 s at 100,000/s did: each had a stall of
  over 1 s, probably when a segment rolled ([side-by-side.md](side-by-side.md)).
- **Saturation is the disk's.** At 200,000/s the brokers wrote 1,300 MB/s for 10 s. The disk then fell to 430 MB/s,
  and its mean write time rose from 0.4 to 15 ms. [roofline.md](roofline.md) shows the same without Kafka.
- **Broker CPU is about 2.5 cores at any rate**, because it is spent per request. Compare it at equal rates only.
- **The driver is not the limit.** It used 1.1 to 3.5 of its 20 cores, and its lag had a p99 of 1 ms up to 60,000/s,
  and of 4 ms at most above.

## Decisions

- **Streams are keys, and follows are served inside the load process.** Each record leaves a broker once,
  and no gateway, observer or per-stream index costs broker CPU. This favours Kafka.
- **Many exchanges share a transaction.** Producers take turns, so one fills while the others commit.
- **A producer sends its records only after the previous one's are written.** Without that wait the check found
  28,978 violations of the sender's order in one run. It may buffer them and add its partitions meanwhile.
- **Brokers use `-XX:CompileThresholdScaling=0.1`.** They handle a few thousand requests per second, and with the
  default thresholds they still used 3.2 cores after 30 s and needed more than a minute to settle. With
  it they reach 2.4 cores in 20 s. At 70,000/s the p50 from 25 to 30 s was 29 ms, and 33 ms without.
- Brokers use `transaction.version=1`, no partition verification and ParallelGC with 4 GB. With fsync they have
  16 replica fetchers, so that the transaction log seldom shares one, and 1 transaction log partition; without, 2 and 3.

## The search

Single 5 s steps, one after the other on the same brokers. A setting is partitions, producer groups, producers per
group, and the interval in ms. *Index* is `index.interval.bytes=4000000`, which keeps most syncs from writing the index
files. A cell is p50/p99. The first row of each table ran on new brokers, and so shows their warmup.

With fsync, and a driver in which a producer did nothing until the previous one's records were written (aa11b18):

| Setting | 30,000/s | 70,000/s | Broker cores |
|---|---|---|---|
| 3, 1, 3, 2 | 46/79 | 124/266 | 3.2 |
| 3, 1, 3, 20 (the earlier default) | 37/60 | 48/76 | 2.0 |
| 3, 1, 4, 8 | 27/46 | 35/58 | 2.3 |
| 3, 1, 6, 0 | 33/55 | 43/68 | 2.2 |
| 1, 1, 4, 2 | 26/43 | 42/91 | 1.4 |
| 3, 1, 4, 2, index | 27/46 | 31/52 | 2.1 |
| 1, 1, 4, 2, index | 21/41 | 37/69 | 1.2 |
| 3, 4, 1, 1, index | 55/93 | 60/94 | 2.5 |
| 3, 2, 3, 2, index | 35/55 | 37/55 | 2.4 |
| 6, 1, 4, 2, index | 31/50 | 39/61 | 2.1 |
| 3, 1, 4, 2, index, `linger.ms=1` | 30/60 | 37/54 | 1.9 |
| 3, 1, 4, 2, index, `transaction.version=2`, new brokers | 50/81 | 66/119 | 2.6 |

With fsync and the present driver (501fb8b), all with *index*:

| Setting | 50,000/s | 90,000/s | 130,000/s | Broker cores |
|---|---|---|---|---|
| 3, 1, 4, 6 | 32/50 | 41/67 | 51/81 | 2.9 |
| 3, 1, 6, 1 | 30/49 | 34/54 | 48/79 | 2.7 |
| 3, 1, 4, 10 | 30/50 | 38/56 | 46/74 | 2.7 |
| 2, 1, 6, 3 | 26/42 | 32/58 | 49/181 | 2.0 |
| 3, 2, 4, 8 | 45/79 | 53/100 | 63/118 | 3.0 |
| **3, 1, 4, 6, `preallocate`, 2 GB segments** | 25/41 | 32/47 | 41/63 | 2.5 |

6, 3, 3, 15 carried 180,000/s at 144/266, and the disk fell behind at 240,000/s. The defaults are the bold row with
5 producers. More groups are worse with fsync, because a partition syncs each group's batch separately.

Without fsync:

| Setting | 100,000/s | 150,000/s | 200,000/s | Broker cores |
|---|---|---|---|---|
| 3, 2, 3, 4 | 58/110 | 423/659 | 170,000/s carried | 6.3 |
| 12, 8, 1, 4, 1 MiB batches | 26/50 | 23/47 | 27/99 | 6.7 |
| **3, 4, 3, 4** | 8/18 | 10/27 | 11/22 | 5.9 |
| 6, 4, 3, 8 | 11/22 | 13/23 | 17/114 | 5.2 |
| 3, 6, 3, 6, present driver, new brokers | | | 19/45 | 8.8 |

The last row carried 260,000/s at 19/360 and collapsed at 320,000/s, with 40 GB written.

An earlier search, with 15 s of warmup, found no step under 50 ms with fsync: 3, 1, 3, 20 gave 37/60 at 15,000/s,
72/125 at 100,000/s, and saturated at 181,000/s. Without the wait for order it gave 31/60 at 30,000/s and 45/93 at
100,000/s, and failed the check.

## Wrong guesses, and what may still understate Kafka

- The driver's overlap was expected to save a third of the latency. Its gain is within the noise of these steps.
- The collapse after 13 GB looked like the first write of a virtual disk's blocks. Writing the whole disk first did not cure it.
- Later rows of a table had warmer brokers, which flatters them. `transaction.version=2` was tried on new brokers only.
- One or two partitions have the lowest latency and half the CPU at low rates, and had no full run. Nor had the
  bold setting without fsync, and no rate without fsync had three runs.
- Compression was not tried, because the payloads are random. Producers without transactions were not, because an
  exchange is then not atomic.
