# The highest rate of three nodes

## Problem

With results of 100 bytes, three nodes on 12 cores carried about 230,000 exchanges/s in release 0.3.0, and over 300,000 in 0.2.0. The goal was 450,000/s, and the floor 125% of 0.3.0.
**The floor is met, and the goal is missed.**

## Result

`bin/bench-main-job 3 --workload workloads/highest-rate.json` ran alternately on both builds, on an otherwise idle machine of 32 AMD EPYC cores, of which the load had 20. No run had a violation.
The new build has all fixes of its day, so it includes those of the windows, of shedding and of the buffers.

| Build | Highest window, thousands/s | Offered 380,000/s | Worst p99 at 230,000/s, ms | At 300,000/s, ms | CPU at 100,000/s, µs | Reconnects |
|---|---|---|---|---|---|---|
| da2b78bd | 208, 230, 271 | 189 to 255 | 35,127; 1,409; 45 | Over 20,000 | 45.9, 40.7, 40.0 | 35, 39, 13 |
| e3d879f7 | 326, 327, 300 | 268 to 327 | 30, 26, 31 | 46, 103, 79 | 34.9, 33.6, 39.5 | 0, 0, 6 |

The host withheld up to 1.7 cores in the first run of da2b78bd, and up to 0.3 in the last of e3d879f7.

## Method

The other figures are single runs with steps of 5 s, while a script read each thread's CPU time. Equal runs differ by 15% on a quiet host, and by far more on a busy one, so runs that lost several cores to the host were discarded unless stated.
No commits were bisected. Profiles of 0.2.0 and of the new code had the same flat shape, so the threads' times and a log of long iterations led to the causes.

## Causes

The default of 9 partitions (49ff5cf7) lies between 9bb69da8 and a4f88f39, where the rate fell from 300,000 to 261,000/s. It brought the first two causes, and made the third one frequent.

| Cause | Evidence | Fix | Its own gain |
|---|---|---|---|
| The hash gave the loops 4, 2 and 3 partitions, and one loop two of its node's three leaders. | At 230,000/s that node's loops used 89, 39 and 64% of a core. | The lowest ids are divided evenly in the order of their hashes (653a136a). | 77, 71 and 76%. The highest step rose from 229,000 to 259,000/s. |
| All nine checkpoints fell into 4 s of every 22. | That step carried 138,000 to 176,000/s of 280,000. The other threads used a whole core, and large arrays started concurrent collections. | Consecutive ids are 11 slices apart (ab400c83). | The worst second's p99 fell from 207 to 46 ms at 230,000/s, and from 117 to 49 ms at 280,000/s. |
| One low sample merged a node's threads. | A pause of any node idles the others. They then ran their largest backlog on two threads, for up to 0.9 s at a time. One node's loops used 83, 56 and 18% for a whole overloaded step. | A merge needs a whole second of low load (a9807839). | With the burst still there, its two steps carried the 230,000 and 280,000/s that were offered. That was another host, and a later commit. |
| The listener counted only clients, so a loop with a peer's session could also get the most clients. | A session costs about 10 points of a loop, and a client about 5. | Every connection counts (da481f54). | Not measured alone |

The spread checkpoints lower the best single step, because no step is free of them: 319,000 against 361,000/s in one pair. They had been [reverted once](../measurements/cpu-regression-and-limits.md#the-slow-window-on-3-nodes) for a simulator test, which passes now.

The mapping of ids to loops is local to a node, so it needs no format level. We kept the order of the hashes because `InitialPlacement` deals the partitions in that order. The id modulo the loop count would be simpler, but would spread the leaders of existing clusters by chance.

**The other two steps are not isolated.** From 0.2.0 to 9bb69da8, the cost per exchange probably rose: with 48 partitions and a backlog, the loops took 25 µs in 0.2.0 and 31 to 33 µs at the start of this work. The shorter cycle explains about half of that, as the trials below show. So a cluster that keeps the 48 partitions of 0.2.0 may still carry less than it did.
After a4f88f39, runs ended in [shedding and moves of clients](windows-under-overload.md), which were fixed at the same time.

Three small changes (42fcf2c1) aim at 2% of an overloaded node's profile, which no run can resolve. Cancelled deadlines are never sorted, a client's consecutive sequences get adjacent buckets, and forgotten attempts are read in one short loop.

## What failed

| Guess | Trial | Result |
|---|---|---|
| A fourth loop uses the idle core. | `loops = 4`, and so 12 partitions | The highest step had 329,000 to 369,000/s, against 299,000 to 361,000. It cost 10 to 20% more CPU at 150,000/s, and the loops waited three to six times as long for a processor. The default stays. |
| The windows set the limit, because the loops are not full. | 2 to 4 times the `admission-limit`, also without `InFlightLimit` | Three loops became up to 5 points fuller. They carried 308,000 against 319,000/s in one pair, and 366,000/s on a faster host. With four loops, one run reached 379,000/s, and then collapsed in collections of up to 612 ms. |
| The kernel puts two loops on one core. | Each loop pinned to a core | No gain. Three loops together wait for only 3 to 6% of a core. |
| G1's barriers are costly. | The parallel collector | The same CPU, and longer pauses in an overload |
| The load generator is the limit. | Clients with buffers of 4 MiB | Its collector then uses 5 cores less in an overload, and the rate is about the same. **With only 8 cores it is the limit,** at 200,000 to 230,000/s. |

These variants were switched every 2 s inside one warm cluster at 250,000/s. Each cell has two runs.

| Variant | Loops' CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| Unchanged | 23.6, 21.3 | 18, 16 | 41, 26 |
| A cycle of 2 ms instead of 1, and syncs every 4 ms | 22.1, 19.3 | 27, 26 | 49, 47 |
| Also seals and holds of 4 ms | 21.1, 18.1 | 29, 28 | 52, 48 |
| Only the clients' output held twice as long | 23.1, 20.4 | 21, 18 | 59, 35 |
| One round of tasks per phase instead of six | 23.7, 21.4 | 17, 16 | 41, 25 |

Offered 420,000/s, none of them carried more than the unchanged code in all three runs. So a longer cycle only trades latency for CPU.

## What stands in the way

- **CPU.** At the limit the fullest loop is 85 to 90% busy, and the loops take 21 to 23 µs per exchange. Nine loops at that utilization carry 450,000/s only at 17.5 µs. No Java method has over 2% of the profile.
- **The disk.** An exchange writes 1.35 KB on all replicas together, so 450,000/s need 600 MB/s. After about 15 GB in a minute, this disk's mean write rose from 0.13 ms to between 0.5 and 2.1 ms, at 405 to 465 MB/s.
- **Compactions.** A step with one carried 10 to 15% less, although the compaction has a core of its own. The virtual cores probably share caches or physical cores.
- **A backlog.** Busy senders then have chains of transactions, whose successors the leaders copy and hold. That is about 6% of the profile.

## No periodic stall on 12 nodes

The [first fixes of 0.3.1](../measurements/first-fixes-of-0-3-1.md) had a worse worst window than 0.3.0 in three pairs. In one run of a later build, a thread logged the stack of every iteration that lasted over 8 to 16 ms.
Of 499 samples in 48 s, 495 fell into the 15 s in which the host withheld up to 10 cores, and 212 were in a socket's write. The longest was sampled after 48 ms. Three samples were in a checkpoint, after at most 14 ms, and none in the ledgers of disk or memory.
So we found no such stall. The pairs were not repeated.
