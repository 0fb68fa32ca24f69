# Figures that left the performance page

[The performance page](../../docs/reference/performance.md) has only current figures. This file keeps its earlier sections, with their commits and goals, as they were before release 0.3.0.

Every figure is from `tandem bench`, with fsync, three replicas and its check of the records; no run had a violation. *One machine* is 3 nodes on 12 cores and the load on 20 others, in a virtual machine with 32 AMD EPYC cores and one disk. A figure is from one run unless it has a range or says otherwise.

## Under faults

These are the ranges of three runs of a build between 0.2.0 and 0.3.0, without and with [placement keys](../../docs/guide/placement-keys.md). No run had a violation.

| Event | Measure | Without keys | With keys | Goal |
|---|---|---|---|---|
| A node is killed | Worst delivery | 0.41-0.62 s | 0.40-0.43 s | 0.25 s |
| It returns | Worst delivery | 0.29-0.51 s | 0.31-0.77 s | On time |
| A node is paused | Worst delivery | 0.87-1.04 s | 0.96-1.07 s | 0.8 s |
| Two nodes of a replica set are killed | [Unaffected](../../docs/reference/benchmark.md#the-load) exchanges within 100 ms, in that window | 97.5-98.7% | 98.9-99.6% | 99.9% |
| | During the outage | 97.9-99.9% | 99.5-99.9% | 99.9% |
| | In the window of their return | 96.6-97.8% | 97.4-99.0% | 99.9% |
| Three times the highest rate | Share of that rate that commits | 83-100% | Not measured | 95% |
| | A light client's p99, and that of the first 4 s | 78-83 ms, 63-88 ms | Not measured | On time |

The first three rows are `kill-and-pause`, on 3 nodes that share 6 cores. The next three are `majority-loss` with an outage of 13 s, on 12 nodes that share 25 cores. The runs with keys had 48 clients.
The overload used 3 nodes on 8 cores, and a separate load generator with results of 100 bytes. [The journal](../decisions/failover-backlog.md) has each run.

On 48 machines at 150,000/s, in one run, a power loss delayed deliveries by at most 0.6 s, and a lost zone by 1.5 s. When two nodes of a replica set fell silent for 20 s, the rate sank to 33,000/s, and the backlog drained 15 s after their return.

## Release 0.1.0 beside Kafka

The figures of this section, of "Other loads" and of "Sizing" are those of release 0.1.0, unless they name a feature that it lacks.
With 20,000/s offered by `bin/tandem bench sender`, one sender with 1% failures commits 19,800/s, and one exactly-once agent answers all inputs.
Expiring millions of streams under a new rule takes [more time and CPU](retention-cost.md) than in 0.1.0.

`peak` has 300,000 streams, 380,000 follows and 2 KB results. These are three alternating rounds of `bin/compare table`
([benchmark.md](../../docs/reference/benchmark.md)) at bdb6294, which differs from 23f7e17 only in the scrub's retry delay.
[side-by-side.md](side-by-side.md) has the command and every row.

| System | Offered/s | Delivery p50, ms | Worst window's p99 in each run, ms | Exchanges per server CPU-s |
|---|---|---|---|---|
| Tandem | 50,000 | 21-22 | 32, 31, 35 | 12,000-14,000 |
| Tandem | 75,000 | 23-24 | 38, 36, 37 | 13,900-15,500 |
| Tandem | 100,000, the highest tried | 24-25 | 43, 40, 40 | 16,700-17,700 |
| The `baseline` tag | 50,000 | 16 | 42, 43, 49 | 10,500-11,100 |
| The `baseline` tag | 75,000 | 17-18 | 53, 96, 57 | 13,500-13,600 |
| Kafka 4.4.0, tuned, with fsync | 50,000 | 24-31 | 71, 74, 54 | 18,900-21,800 |
| Kafka 4.4.0, tuned, with fsync | 100,000 | 37-44 | 713, 101, 131 | 33,100-38,700 |
| A skeleton that only moves the bytes | Saturates at 461,000-506,000 | | | 66,900-80,000 |

Tandem sustains 100,000/s, and Kafka narrowly misses 50,000/s. Tandem uses 1.5 to 2 times Kafka's CPU; Kafka serves no follows and keeps
no offsets per stream. **The disk was unusually fast in these rounds, at 3,400 to 3,700 MB/s.** At 450 MB/s it allows
68,000 exchanges/s, and on such a host Tandem sustained only 50,000/s.

![Delivery latency against rate](latency.svg)

## Other loads on one machine

| Workload | Delivery p50 | Delivery p99 |
|---|---|---|
| `small-records`, 100,000/s | 24 ms | 34 ms |
| `mebibyte-records` | 11 ms | 25 ms |
| `heavy-tailed-sizes` | 22 ms | 36 ms |
| `wide-transactions` | 25 ms | 35 ms |
| `bursts` | 22 ms | 33 ms |
| `stream-churn` | 22 ms | 43 ms |

A cold replay of small records reads 629,000 records/s if the backlog [fits in the page cache](../decisions/catch-up-reads.md), and otherwise needs about one disk read per record. [other-loads.md](other-loads.md) has the rates, and the times of the
commands, HTTP and Python. One Python process with 6,250 agents and 40,000 follows commits 5,500/s through two node kills
([python-client.md](../../docs/guide/python-client.md)).

In one run of `bin/time-interfaces` on 14 cores, a prefix follow delivered 100,000 records from 40,000 streams in 1.0 to 2.5 s, depending on the interface. One example host of a consumer group answered them in 3.3 s in Java and 14 s in Python.
One inbox handles about 500 inputs a second, or 13,000 to 15,000 in batches of 100.

| Fault | Rate | Worst delivery |
|---|---|---|
| A node is killed (`failover`, two runs) | 50,000/s | 0.33 s; 0.48 s at 75,000/s |
| A node is paused (two runs) | 50,000/s | 1.2-1.3 s; 0.64 s at 75,000/s |
| Rolling restart (`bin/test-operations rolling-restart`) | 15,000/s | 202 ms |
| One of three zones is lost (`zone-loss`) | 15,000/s | 197 ms; 249 ms at its return |
| All 48 partitions split in turn (`split`) | 3,000/s | 220 ms |
| 3 nodes grow to 12 and shrink back (`grow`) | 3,000/s | 252 ms; worst window's p99 128 ms |
| The same | 15,000/s | 1.5 s; worst window's p99 705 ms |

### A slow node

Six nodes shared 5 cores, with 12 partitions, 100,000 follows and 35,000 exchanges/s of 32 bytes in tmpfs. Each fault hit one node for 14 s. The figures are the worst of three runs at cd7319e7, in ms.

| Fault | Worst delivery; with placement keys | Highest p99 of a second from 4 s on; with keys |
|---|---|---|
| 60 ms of delay | 1,586; 1,540 | 41; 48 |
| 100 ms of delay | 2,546; 2,262 | 44; 34 |
| 3% of packets lost | 581; 878 | 46; 47 |
| Stopped for 70% of the time | 654; 486 | 78; 46 |

`uneven-hosts` ran on 12 nodes that shared 11 cores, with 30 s of warm-up and a fault of 20 s (1d50b0a0). From 5 s after the fault, the highest p99 of a window was 37, 61 and 35 ms, or 23, 20 and 27 ms with keys.
The first window had 47 to 430 ms. In one run it had 2 s, because a backlog from the warm-up had not drained.

### Restarts

Three nodes had 9 partitions, 100,000 follows and 65,000 exchanges/s of 32 bytes in tmpfs. The figures are the worst delivery of each of three runs, in ms. The goal is 300.
The rows for 6 cores are from 66c697f5, and the others from 1d50b0a0.

| Event | Cores that the nodes share | Without placement keys | With them |
|---|---|---|---|
| Rolling restart | 9 | 362; 616; 516 | 581; 501; 419 |
| | 6 | 1,018; 828; 634 | 714; 1,252; 419 |
| | 5 | 11,494; 1,733; 472 | |
| Return after a kill | 9 | 246; 261; 277 | 213; 219; 178 |
| | 6 | 531; 254; 277 | 432; 1,409; 1,839 |

A new process uses about 4 cores for a second or two while it catches up, which sets the figures on 5 and 6 cores. Otherwise most peaks are its first leaderships and clients, whose code has not been compiled yet.

`bin/soak` ran 5 nodes for 30 minutes at 32,000/s through 124 faults of seven kinds, with no violation, and flat memory and descriptors.
The highest disk use of a node rose from 6.0 to 7.2 GiB. Delivery took 0.1 s at p50 and 28 s at p99, because a node was almost always down or catching up
([rebuild-disk-use.md](../decisions/rebuild-disk-use.md)).

## Storage

Three nodes share one disk. The first three rows are three alternating runs, and the last is one.

| Measure | 0.2.0 | Current |
|---|---|---|
| 40,000 follows catch up on results of 2 KB, beside 15,000 exchanges/s | 32,000-55,000 records/s | 115,000-208,000 records/s |
| The p99 of those exchanges meanwhile | 37-61 ms | 65-88 ms |
| Rebuild of a wiped node under that load, from its start | 60-91 MB/s | 226-252 MB/s |
| The same two rates with results of 128 bytes, beside 60,000 exchanges/s | 109,000 records/s; 86 MB/s | 415,000 records/s; 194 MB/s |

Both rates need a backlog that [fits in the page cache](../decisions/catch-up-reads.md).

- **Retention** by size adds about [13 µs of CPU](../decisions/cleaner-counts.md) to an exchange of the main job.
- **Keep the live records below 60% of a disk.** With permanent streams among expiring ones, [small disks refused writes](nearly-full-disks.md) from about 70% with results of 2 KB, and from about 65% with 100 bytes.
  Above 45%, a node has to copy each small record, which it does at about 50,000 records/s.
- **Ten million streams** with uniform traffic allow about 33,000 exchanges/s on nodes of 2 GB, because [every replica looks each stream up](../decisions/cold-streams.md). That was measured with 0.2.0, and the lookups are unchanged.

## Backups

These are three runs of [`bin/bench-backup --rate 25000 --partitions 9`](../../docs/reference/benchmark.md#other-benchmarks), through a directory on the nodes' one disk. Each time includes about 1.3 s for the command's start and the streams' states.
The host withheld 29 s of CPU time from the first run, and under 1 s from the others.

| Measure | Size | Runs |
|---|---|---|
| Backup of 3 nodes under 25,000 exchanges/s, in MB/s per node | 1.5 GB | 22, 58, 63 |
| The load's worst p99 of a window during it, in ms | | 194, 41, 50 |
| Backup of idle nodes, from the disk, in MB/s per node | 2.5 GB | 67, 86, 97 |
| Restore onto 5 nodes, in MB/s per node, which each write three times that | 2.5 GB | 49, 50, 52 |

Before the backup, the windows' p99 was 13 to 22 ms. The goal of 100 MB/s per node is missed.

## Sizing

These virtual machines of 4 cores pay most for packets, and each hop takes 1 ms or more. Their hosts differ widely, so each row has
the range of three runs, one of them at 809b1d5; 48 machines ran twice.
[separate-machines.md](separate-machines.md) has the runs, and Kafka on 6 of the machines.

| Machines | Highest rate of `peak` | Delivery p50 at 3,000/s per machine | Median window's p99 there |
|---|---|---|---|
| 6 | 51,000-64,000/s | 36-40 ms | 52-207 ms |
| 12 | 66,000-110,000/s | 35-45 ms | 55-81 ms |
| 24 | 200,000-232,000/s | 44-49 ms | 75-242 ms |
| 48 | 300,000-374,000/s | 54-62 ms | 91-112 ms |

- The fewest cores that carried 150,000/s were 96, in two runs of three, with no reserve.
- Plan for at most 40% of the highest rate, so that the others can carry a failed node's share and its backlog.
- An exchange writes 7 KB over its three replicas, and sends 11 KB. Divide by the node count for each disk and link.
- `TANDEM_JAVA_OPTS='-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4'` saves 8% of the CPU, and makes a node's death
  cost 0.6 s instead of 0.4 s (809b1d5).

## Release 0.1.0 against its goals

| # | Goal | Reached | |
|---|---|---|---|
| T1 | Sustain 80% of the disk's limit, and twice Kafka | 100,000/s: twice a rate that Kafka misses, but 19% of that disk's limit | Twice Kafka met; disk missed |
| T2 | 60,000 exchanges per CPU-second | 12,000 to 17,700 | Missed |
| T3 | 500,000/s in tmpfs | 162,000 to 173,000/s | Missed |
| T4 | 150,000/s on 48 machines, then 450,000/s | 150,000/s for 10 minutes. The median window's p99 is 91 ms; in 6 of 120 it is 2.4 to 4.9 s. About 300,000/s of 450,000/s offered | Missed |
| T5 | 70% of the rate with 100 million keys stored | 70,000/s with windows of 55, 54, 34 and 40 ms (`bin/bench-stored-keys`) | Narrowly missed |
| T6 | 50,000 results/s into one stream | 35,000/s with windows of 65, 72 and 2,589 ms; saturation near 47,000/s | Missed |
| T7 | 0.5 s after a kill, 1.5 s after a pause; p99 under 50 ms within 5 s | 0.33 s and 1.3 s; the window after a pause has a p99 of 82 to 120 ms. On 48 machines at 150,000/s, 0.53 and 1.52 s | Delays met on one machine; p99 missed |
| T8 | A client's death delays no other by 50 ms | Worst delivery 49 to 74 ms in those windows, 45 to 74 ms in the others | Missed |
| T9 | 256 bytes and the name per follow; 512 in the client | 265 of 270 bytes; 187 (bdb6294) | Met |
| T10 | Stalled follows change no other's p99 | At 75,000/s, windows of 47, 42 and 35 ms, then 58, 241 and 213 ms once 40,000 follows replay from disk; 31 to 40 ms in `stalled-followers-control` | Missed |
| T11 | Open or resume 40,000 follows in 0.5 s | Opening 0.19-0.40 s; resuming 0.18-0.21 s, on idle nodes | Met |
| T12 | 80% of the rate under three times the load | 115,000/s of 300,000/s offered, with flat memory: 152,000/s for 10 s, then 77,000 to 80,000/s | Met on average |
| T13 | 1.15 disk bytes per payload byte | 1.10 to 1.11 | Met |
| T14 | Idle p50 of 2 ms | 2.8 ms | Missed |
| T15 | 3,000,000 followed streams in 2 GB per node, 1 core, restart in 10 s | 0.8 to 1.14 GB with `-XX:MaxRAM=2g`; restart in 2.4 to 2.7 s; 0.11 cores once the index walk after a start has ended, 1.8 to 3.2 cores during it. The longest replay, 4.2 GB, took 8 to 9 s (809b1d5) | Met, after that walk |
| T16 | 150,000/s on 1,000 machines of 1 core | 229 form in 24 s, idle at 5.3%, saturate near 25,000/s, and carry 11,450/s through failures with a p99 of 287 to 733 ms. 600 saturated at 56,700/s (053366c) | Missed |
| | TLS keeps 80% of the highest rate | 79.7, 79.4 and 82.3% | Narrowly missed in two rounds of three |

T9, T11 and T15 come from `bin/tandem bench follows`. [cpu-per-exchange.md](cpu-per-exchange.md) has the profile behind T2 and T3.

## The Python client

With `agent_load.py --duration 20`, on a machine with 32 cores and other load, one run committed 5,477 of the offered 5,500 exchanges a second with no violation. The process used 162 µs of CPU per exchange, checker included, and 84 MiB. Delivery took 19 ms at the median and 0.5 s at the 99th percentile.
