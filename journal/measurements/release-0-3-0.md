# Release 0.3.0 beside earlier releases and Kafka

On three nodes, 0.3.0 (696128c4) needs **90% of the CPU of 0.2.0, 73% of the first version's, and 1.6 to 1.9 times Kafka's**. It had the lowest latency in every round, but 0.2.0 met a slower disk.

All runs used one fresh virtual machine with 32 AMD EPYC cores and one disk, with 12 cores for the servers and 20 for the load. The rows are in the order of the runs, and none is left out. No run had a violation, an error or an unfinished exchange.
Latencies are delivery times in ms, and a window has 5 s. Steal is summed over the scored windows, and "write" is the highest mean disk write time of a window. b6671ab reports neither.
Only 15 s are scored, so no run shows that a rate is sustained on time. Each release ran its own benchmark and its default settings. Those of 0.3.0 include the warm-up of a new process.

## Random results at 50,000/s

`random.json` is `peak` with a warm-up of 5 s at 10,000/s and 20 s at 50,000/s. That rate writes 330 to 380 MB/s, which the disk sustains when it is throttled. The order of the entries was rotated in each of three rounds.

```sh
options='--reread 1s --drain-timeout 3s'
bin/compare table --rounds 1 --touch-gib 30 --workload random.json "first=../b6671ab $options" "0.2.0=../c0ce3aa5 $options" \
  "0.3.0=. $options" 'kafka --fsync --warmup-seconds 2'
```

| System | Committed/s | CPU per exchange, µs | p50 | p99 | Each window's p99 | Disk bytes per exchange | Steal, s | Write, µs |
|---|---|---|---|---|---|---|---|---|
| b6671ab | 50,054 | 94.8 | 18.3 | 107.5 | 53, 112, 113 | 7,038 | | |
| 0.2.0 | 50,056 | 71.6 | 17.2 | 110.6 | 41, 79, 135 | 7,586 | 0.1 | 1,000 |
| 0.3.0 | 50,071 | 62.5 | 9.5 | 15.6 | 18, 15, 15 | 7,532 | 0.1 | 131 |
| Kafka | 49,941 | 36.9 | 46.3 | 91.7 | 43, 94, 94 | 6,666 | 0.1 | 581 |
| 0.2.0 | 50,055 | 80.0 | 15.6 | 66.6 | 23, 23, 79 | 7,594 | 0.1 | 667 |
| 0.3.0 | 50,092 | 75.6 | 12.0 | 30.6 | 39, 33, 21 | 7,518 | 5.1 | 206 |
| Kafka | 50,046 | 44.2 | 29.6 | 158.7 | 65, 179, 47 | 6,687 | 0.1 | 188 |
| b6671ab | 50,054 | 98.1 | 16.5 | 92.7 | 44, 26, 155 | 7,038 | | |
| 0.3.0 | 50,056 | 69.1 | 10.7 | 16.6 | 17, 16, 17 | 7,330 | 0.2 | 135 |
| Kafka | 50,098 | 50.3 | 27.4 | 52.0 | 52, 40, 55 | 6,714 | 0.2 | 210 |
| b6671ab | 50,064 | 94.5 | 15.9 | 38.4 | 55, 22, 21 | 7,036 | | |
| 0.2.0 | 50,059 | 76.8 | 17.8 | 67.1 | 29, 42, 87 | 7,585 | 0.2 | 1,174 |

- The CPU ranges of 0.2.0 and 0.3.0 overlap, although 0.3.0 needed less in each round.
- **Each run of 0.2.0 had a window with slow writes, and no run of 0.3.0 did.** Whether the disk or the release caused that is unknown. On a fast disk, 0.2.0's p99 was [about 25 ms](against-0-2-0-and-kafka.md) at twice the rate with smaller results, so the table may overstate the gain in p99.
- The host withheld 99 CPU-seconds during the second round, of which 5 were in windows that report it.
- Including the warm-up, the clients of 0.3.0 had 0, 35 and 8 reconnects without a fault, and those of 0.2.0 had 0, 3 and 0. The second run of 0.3.0 also had 9,927 refusals and 4,071 resends.

## Real tool results at 100,000/s

`texts.json` is `peak` with a warm-up of 5 s at 20,000/s and 20 s at 100,000/s. The payloads are the 679 texts of the [earlier comparison](against-0-2-0-and-kafka.md#kafka-on-real-tool-results), and Kafka's entry adds `--compression zstd --producer-groups 3`. The earlier releases have no `payload_file`.

| System | Committed/s | CPU per exchange, µs | p50 | p99 | Each window's p99 | Disk bytes per exchange | Steal, s | Write, µs |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 100,007 | 55.8 | 13.1 | 23.4 | 28, 20, 20 | 3,174 | 0.5 | 138 |
| Kafka | 100,017 | 28.4 | 59.9 | 148.5 | 155, 140, 146 | 1,913 | 0.1 | 152 |
| Kafka | 100,048 | 28.7 | 69.6 | 173.1 | 163, 175, 177 | 1,875 | 0.3 | 172 |
| 0.3.0 | 99,996 | 56.3 | 13.2 | 21.0 | 22, 21, 20 | 3,251 | 0.8 | 136 |
| 0.3.0 | 100,000 | 55.4 | 13.1 | 21.5 | 22, 25, 20 | 3,224 | 0.4 | 153 |
| Kafka | 99,944 | 29.7 | 66.1 | 159.7 | 153, 161, 165 | 1,898 | 0.1 | 152 |

The clients of 0.3.0 had 35, 0 and 2 reconnects, and 4,005, 0 and 779 resends. Kafka [had a lower latency with lz4](../decisions/compression.md#beside-kafka), which was not run.

## The standard workloads

These two runs of 0.3.0 came last, with `--reread 3s`. Both write more than the throttled disk sustains, so **they check the answers, and their latencies are those of the disk.**

| Workload | Committed/s | CPU per exchange, µs | p50 | Each window's p99 | Worst delivery | Write, µs |
|---|---|---|---|---|---|---|
| `failover` | 74,970 | 64.2 | 44.5 | 22, 377, 55, 46, 1,491, 2,327, 733, 721 | 5,734 | 12,193 |
| `peak` at 100,000/s | 93,696 | 59.2 | 23.7 | 36, 2,605, 2,343, 22, 3,604, 5,439 | 8,585 | 16,249 |

## Compatibility and packages

These checks ran on 696128c4 too, on a busy machine.

| Check | Result |
|---|---|
| `DataFormatTest` and `KilledReleaseTest` | Formats 2, 4, 5 and 8 open whole after a kill under load. That commit wrote both archives of format 8. |
| `operator/release_positions.py` | Positions from 0.2.0 resume after the upgrade, and only in their own history. |
| The README's program and the example hosts of 0.2.0, on the new libraries | The Java programs work recompiled, and as compiled against 0.2.0. Each host, Python's too, answered 200 inputs once and in order across a takeover. |
| `bin/tandem demo` and `packaging/test-archive`, from a fresh clone | Passed |

At a load average of 100, one `cluster init --timeout 60` that started together with its nodes formed the cluster, and still failed with `UNAVAILABLE`. A command's limit for connecting is 10 s, whatever its `--timeout`.

## Fault cases and seeds

All 344 fault cases ran on 696128c4, nine at a time on a machine with a load average of 60 to 150. At the first attempt 331 passed, 7 failed and 4 did not stage. One open case failed as expected, and `snapshot_fills_disk.py` passed.
The 11 ran again, most of them on quieter cores:

| Cases | Second attempt |
|---|---|
| Eight, which had failed on speed or staging | Passed. Load is the likely cause, and is not proven. |
| `restored_manifest_deletes_segments.py` | It counted empty segments that are now allocated ahead. It passed after a reviewed change, and now reads every record too. |
| `overload_stops_commits.py partitions` | It did not stage again, because the new cluster did not become healthy in time. A third attempt passed. |
| `old_frame_damage.py --all-replicas` | **Its read timed out in three of three runs.** It is an open case now. |

Only 7,500 of the planned 100,000 seeds ran on c5fb3558. None had a wrong answer, and these failed:

| Seeds | Cause |
|---|---|
| 12001931, 12005877 | A node with a nearly full disk used up its reserve and exited. About 15,000 seeds on builds of the same day had not shown that, so it may be a regression. Both fail without the allocation of segments ahead too. |
| 12004192 | A timeout behind a follower that stays behind, as in the known issue |
| 12002672 | The simulator waited for the leader of a partition that had split. That is fixed. |

The soak did not run on this release. The tests and the fault cases turn the warm-up off, so only `WarmUpTest`, the audit and the benchmarks run it.
