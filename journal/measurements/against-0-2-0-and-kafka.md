# Against 0.2.0 and Kafka

The new build needs half of the CPU of 0.2.0 (c0ce3aa5) on 12 nodes, and about the same on 3. **Both goals, 45% and 70%, are missed.**
On real tool results it needs 1.9 times Kafka's CPU, and had a far lower p99 in two runs of three.

The runs used two fresh virtual machines with 32 AMD EPYC cores and one disk: the first for f3e40298, and the second for 58b9925f.
None is left out, and none had a violation or an error. Latencies are delivery times in ms, and a window has 5 s.
Steal is summed over the scored windows, and "write" is the highest mean disk write time of a window.
The scored phases are shorter than the standard 30 s, so no run shows that a rate is sustained on time.

## 12 nodes

`bin/bench-main-job 12`: `quarter-peak` with a warm-up of 5 s at 10,000/s and 30 s at 37,500/s, and 20 s scored. Every run carried the rate and wrote about 300 MB/s.

| Build | CPU per exchange, µs | p50 | Median window's p99 | Worst window's p99 | Steal, s | Write, µs |
|---|---|---|---|---|---|---|
| 0.2.0 | 289.9 | 15.3 | 22.8 | 26.8 | 7.0 | 204 |
| f3e40298 | 142.9 | 14.5 | 20.9 | 22.1 | 0.1 | 141 |
| 0.2.0 | 262.7 | 17.8 | 55.8 | 226.3 | 0.5 | 989 |
| f3e40298 | 136.9 | 14.0 | 20.5 | 37.6 | 0.1 | 317 |
| 0.2.0 | 267.0 | 14.8 | 22.0 | 22.3 | 0.8 | 173 |
| f3e40298 | 133.9 | 16.3 | 25.2 | 84.5 | 0.1 | 843 |

The median CPU is **51%** of 0.2.0's. Each build had one run with a slow disk, which has its worst p99.

## 3 nodes at 100,000/s

`bin/bench-main-job 3`: `peak` with results of 600 bytes, a warm-up of 20 s at the full rate, and 20 s scored. Each run followed the same build's run above. Every run carried the rate and wrote 290 to 360 MB/s.

| Build | CPU per exchange, µs | In the last 10 s | p50 | Each window's p99 | Steal, s | Write, µs |
|---|---|---|---|---|---|---|
| 0.2.0 | 49.2 | 50.7 | 18.1 | 25, 25, 29, 91 | 0.5 | 1,092 |
| f3e40298 | 47.1 | 40.5 | 12.4 | 33, 21, 19, 19 | 0.3 | 147 |
| 0.2.0 | 47.6 | 48.3 | 16.3 | 25, 25, 24, 25 | 0.2 | 148 |
| f3e40298 | 50.4 | 42.9 | 14.4 | 59, 31, 27, 27 | 0.3 | 552 |
| 0.2.0 | 50.7 | 50.5 | 16.6 | 26, 27, 24, 25 | 0.7 | 188 |
| f3e40298 | 44.8 | 37.9 | 12.3 | 44, 19, 19, 19 | 0.2 | 167 |

- The median CPU is **96%** of 0.2.0's, and the ranges overlap. In the last 10 s, which were chosen after the runs, it is 80%.
- The median window's p99 is 19.7, 29.1 and 19.1 ms against 27.1, 24.6 and 25.6. Idle latency was not measured.
- **The new build's first window is its worst in all three runs**, at 62 to 70 µs and with a fast disk. 0.2.0 has no such window. Compilation or a RocksDB compaction could explain it; neither was checked.
- Including the warm-up, the new build's clients had 2,004, 7,861 and 3,935 refusals, and 0.2.0's had none. Its second run also had 32 reconnects and 14,995 resends without a fault.

## The highest rate on 3 nodes

One run each of `peak` with results of 100 bytes and the default partition count: 48 for 0.2.0, and 9 for 58b9925f. After 20 s at 150,000/s come four steps of 5 s, then 30 s at 50,000/s, and the steps again, with 10 s at 190,000/s.
The busiest node is killed 10 s into the 30 s and restarted 2 s later. Each cell has the acknowledgements per second in thousands, the p99, and the steal in seconds.

| Offered | 0.2.0 before the kill | 58b9925f before | 0.2.0 after the return | 58b9925f after |
|---|---|---|---|---|
| 150,000/s | 150; 30; 0.4 | 150; 116; 18.0 | 149; 305; 6.4 | 149; 28; 0.0 |
| 190,000/s | 190; 38; 1.4 | 189; 48; 13.1 | 190; 80 and 67; 19.1 | 190; 46 and 50.4; 0.1 |
| 230,000/s | 230; 51; 2.5 | **210; 3,326; 15.7** | 228; 795; 7.4 | 229; 35; 0.1 |
| 270,000/s | 270; 436; 2.6 | **220; 5,014; 6.5** | 270; 154; 0.9 | 268; 733; 0.1 |

- 0.2.0 carried 270,000/s both times, so its limit was not found. With 9 partitions the new build carried 268,000/s after the kill, and fell behind at 230,000/s before it.
- **These runs do not settle the cost of 9 partitions.** The step that fell behind had six times the steal of 0.2.0's, and after the kill it was 0.2.0 that had the steal.
  At 270,000/s with little steal on both sides, the new build's p99 was 733 ms against 154, which suggests a lower limit.
- The worst delivery after the kill was 872 ms against 0.2.0's 1,171. The steps wrote at most 468 MB/s, with mean writes under 0.3 ms.

## Kafka on real tool results

```sh
bin/compare table --workload texts.json --payload-file results.jsonl 'tandem=.@100000 --reread 1s --drain-timeout 3s' \
  'kafka@100000 --fsync --compression zstd --producer-groups 3 --warmup-seconds 25'
```

`texts.json` is `peak` with a warm-up of 25 s at the full rate, and 15 s scored. The 679 texts have a mean of 1,870 bytes. The servers had 12 cores and the load 20, and `--touch-gib` was not used.

| System | Committed/s | CPU per exchange, µs | p50 | p99 | Worst window's p99 | Disk bytes per exchange | Steal, s | Write, µs |
|---|---|---|---|---|---|---|---|---|
| 58b9925f | 100,874 | 58.8 | 38.1 | 2,867 | 3,097 | 3,246 | 6.9 | 6,737 |
| Kafka | 99,955 | 29.3 | 97.8 | 258 | 272 | 1,794 | 0.1 | 160 |
| 58b9925f | 100,041 | 57.8 | 13.4 | 25 | 28 | 3,217 | 2.1 | 174 |
| Kafka | 99,846 | 29.8 | 75.3 | 195 | 204 | 1,859 | 0.2 | 183 |
| 58b9925f | 100,133 | 54.1 | 15.2 | 46 | 56 | 3,222 | 0.3 | 593 |
| Kafka | 100,017 | 30.7 | 71.7 | 191 | 201 | 1,874 | 0.3 | 171 |

- **Tandem needs 1.9 times Kafka's CPU and 1.7 times its disk bytes.** Kafka compresses whole batches, in which texts repeat, and its brokers serve no follows.
- Tandem's first run met a throttled disk, directly after the steps above. Kafka never did. Only one of Tandem's runs kept every window under 50 ms.
- zstd is Kafka's best codec for CPU and bytes, but [lz4 had the lower latency](../decisions/compression.md#beside-kafka) and was not run.
- Including the warm-up, which starts cold at the full rate, each of Tandem's runs had 34 to 37 reconnects and 20,000 to 27,000 resends without a fault. Their cause and time are unknown.
- 0.2.0 is missing, because its benchmark has no `payload_file`. A substitute with random results of the same size was not run.
