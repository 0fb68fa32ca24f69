# CPU per exchange on three nodes

The default of 48 partitions is superseded by [partition-count.md](../decisions/partition-count.md).

## Problem

[The cycle](../decisions/cycle.md) cut the CPU of 12 nodes to about 40%, but on 3 nodes at 100,000/s it cost more than 0.2.0. The goal was 70% of 0.2.0's 43 µs, with a p99 of at most its 25 ms.
**That goal is missed.** It needs all loops on one thread, and one thread carries this load only with 9 to 12 partitions, at a p99 of 22 to 43 ms.

## Result

Alternating runs of `bin/bench-main-job 3` on a quiet machine: 100,000/s, results of 600 bytes, and 20 s after a warm-up of 20 s. The CPU includes all threads. No run had a violation.

| Build | CPU, µs | p50, ms | Median of the windows' p99, ms | Worst window's p99, ms |
|---|---|---|---|---|
| 0.2.0 (c0ce3aa5) | 50.4, 44.7, 49.0 | 16.9, 17.2, 16.5 | 26.1, 25.5, 25.1 | 28, 160, 25 |
| Before these changes (e5239d4e), one run | 46.5 | 11.9 | 18.3 | 19 |
| With them (848f5589) | 48.3, 46.7, 43.0 | 13.7, 13.8, 13.5 | 21.8, 22.0, 21.4 | 22, 24, 46 |

The median CPU is 95% of 0.2.0's, which is within the spread of the runs. **These runs do not confirm the gain of the changes,** which was visible only inside one cluster, but they show their cost: 2 ms of p50 and 3 ms of p99.
The 4 ms seals of 848f5589 were therefore reverted.

In one run with results of 100 bytes, 848f5589 carried 190,000/s after a kill and the node's return. The kill, at 75,000/s, delayed a delivery by at most 1,065 ms. The highest rate was not searched for, and idle latency was not measured.
On 12 nodes at 30,000/s, six nodes with the changes took 102.6 to 105.1 µs on their loops, and six without them 105.2 to 109.2, at a common p99 of 20 ms.

## Method

The workload is `peak` with results of 400 or 600 bytes, on nodes of 4 processors and 3 loops. "Loops" is the CPU of the loop threads, in µs per exchange on all nodes. The other threads add about 5 µs on average,
and 2 to 20 in one window, depending on RocksDB's compactions. Settings were switched inside one warm cluster, and each figure is one window of 5 or 10 s. Clusters differ by up to 15% with the host, so compare only within a row.
Builds and JVM options ran side by side on the three nodes of one cluster, under uniform traffic. Equal nodes differ by up to 3% there.

## No later commit added cost

Main had cost 55 to 58 µs where the cycle's first commit had cost 49, in different runs. Run at the same time, their loops took 46.6 and 45.7 µs, in one window each and with an overloaded disk.
Other threads and the compiler can explain a difference of that size between runs. 0.2.0's loops took 37 to 39 µs in one run, and 41 to 44 beside another cluster.

## Threads, intervals and partitions

Each cell is the loops' CPU, and the delivery's p50 / p99 in ms. The cycle is 1 ms unless stated.

| Partitions | 3 threads | Also seals every 4 ms | 2 threads | Also seals every 4 ms | 2 threads, cycle of 1.5 ms | 1 thread |
|---|---|---|---|---|---|---|
| 48 | 45.0, 12 / 19; 43.3, 13 / 20; 43.8, 15 / 48 | 38.9, 14 / 22 | 38.5, 17 / 32; 37.5, 16 / 65 | 37.2, 15 / 24; 37.5, 15 / 44 | 34.8, 17 / 26 | Overloaded |
| 18 | 39.5, 13 / 18; 40.5, 14 / 19 | | 37.7, 14 / 90; 36.7, 16 / 35; 37.8, 14 / 22 | 35.2, 14 / 22 | 34.2, 22 / 86 | |
| 12 | | | | | | 28.4, 16 / 43; with seals every 4 ms 27.2, 16 / 35 |
| 9 | 37.0, 12 / 18 | | 31.3, 15 / 24; 33.3, 16 / 198 | | | 26.5, 13 / 22; with seals every 4 ms 25.6, 15 / 33 |

Most of these windows also held client output for 4 ms instead of 2, which had no visible effect on the CPU. On two threads, a cycle of 2 ms took 34.8 µs, as 1.5 ms did, at 18 / 30 ms.

## Each change

| Change | Loops' CPU | Kept |
|---|---|---|
| Seals every 4 ms from 60,000 messages a second | −10% on three threads, and −2 to −7% on two or one. The p50 rises by up to 2 ms, and the p99 by 3. | No; 848f5589 and its revert keep it |
| One batch per session, lane and iteration, instead of one per round of hand-overs; with varints in one call, and no lambda in `readCached` | 38.0 against 39.5 µs; 41.0 and 40.7 against 43.1; 43.0 against 42.2 and 43.2. That is 2 to 3%, and the three were not measured apart. | Yes |
| Merging at 88% of a core and separating at 95%, instead of 80 and 85%, with a larger expected saving | 38.4 and 39.6 against 41.2 µs with 9 partitions. The loops still used three threads for over half of the time. | No: a burst would wait twice as long for its threads, and the gain rests on one window. |
| 9 or 12 partitions by default | About −10% at an equal number of threads. | No; see below. |
| A stack of released buffers | −2% in one run, and +4% in another | No |
| `-XX:-OmitStackTraceInFastThrow` | 38.1 against 38.3 µs | No |
| That with the default inlining limits | −3% | No, because of the [long compilations](speed.md#the-compiler) |
| That with `TypeProfileLevel=222`; `InlineSmallCode=2500`; `AllocatePrefetchDistance=512` | −1%; +3%; +5% | No |

We expected a gain from `-XX:-OmitStackTraceInFastThrow`, because with a trap limit of 0 the compiler should give every implicit exception an inline throw. There was none.
Packed dependency rows were not built: encoding and applying dependencies has about 1% of the profile. A faster name hash (2%) would change the stored history hash.

## Why small clusters keep 48 partitions

One run each, with results of 100 bytes and seals every 2 ms: a kill at 75,000/s, the node's return, and then a step to 190,000/s. No run had a violation.

| Partitions | Worst delivery after the kill, ms | Rate carried | p99 in the step's two windows, ms |
|---|---|---|---|
| 48 | 1,049 | 190,000/s | 175, 120 |
| 12 | 1,425 | 190,000/s | 291, 38 |
| 9 | 1,044 | 190,000/s | 602, 94 |

Fewer partitions pay mainly by letting one thread suffice, and the policy did not get there by itself: its loops took 37 to 41 µs with 9 and 12 partitions, against 27 when forced. That thread is then 80 to 85% full,
so it should catch up only slowly after a young collection. A lower default would also leave most of a large machine's 8 loops without a leader, and split partitions at a small cluster's first growth.

## What is left

The profile is flat. On one thread, sockets have about 14% of a node's samples, copies 5% and applying entries 8%, and no Java method has more than 2%.
One thread with 48 partitions needs about a third less work, which single methods cannot give. The candidates are:

- One log entry and one Raft message per loop and cycle instead of per partition, which should give 48 partitions the cost of 9.
- The JVM's default trap and inlining limits (13%), once an AOT cache keeps a failover fast.
- A default of one partition per loop, together with a policy that tries one thread instead of estimating its load.
