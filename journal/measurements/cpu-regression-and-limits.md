# A regression on 12 nodes, the slow window on 3, and what is left

It answers the questions of [against-0-2-0-and-kafka.md](against-0-2-0-and-kafka.md). A script read each thread's CPU time from `/proc` every 5 s, and settings were switched inside one warm cluster.
"Seconds" are those of all nodes in one window of 5 s. Unless stated, the machine had 32 AMD EPYC cores and almost no steal.

## Result

These are alternating runs of `bin/bench-main-job` on one machine, with the standard phases, against 0.2.0 (c0ce3aa5). The new build is 696128c4. Three nodes had results of 600 bytes, because the disk does not sustain 2 KB at that rate.
No run had a violation. **There are fewer than three pairs, and idle latency was not measured.**

| Setting | Build | CPU per exchange, µs | p50, ms | Median window's p99, ms | Worst window's p99, ms | Steal, s | Worst mean write, µs |
|---|---|---|---|---|---|---|---|
| 12 nodes, 37,500/s | 0.2.0 | 268 | 16.3 | 31.2 | 129 | 1 | 770 |
| | New | 132 | 13.6 | 23.5 | 57 | 0 | 349 |
| 3 nodes, 100,000/s | 0.2.0 | 50.3; 48.6 | 17.0; 17.2 | 27.1; 26.9 | 29; 40 | 7; 0 | 217; 279 |
| | New | 48.9; 45.8 | 12.7; 12.5 | 20.7; 23.7 | 82; 50 | 1; 0 | 184; 139 |

- **On 12 nodes the CPU is 49% of 0.2.0's, which misses the floor of 45%.** The 108 µs below came from an earlier commit on another machine, without 0.2.0 beside it. The hosts may explain the difference, and so may later commits: each move of a leadership for load also separates a node's loops for 5 s. Neither was checked.
- **On 3 nodes it is 94 to 97%, against a floor of 70%.** The median window's p99 is lower than 0.2.0's, and the worst window's is higher. That window has the highest CPU time too, as [the first checkpoint](#the-slow-window-on-3-nodes) does.
- [The highest rate](#the-highest-rate) is about three quarters of 0.2.0's.

## Loops that never shared a thread

On 12 nodes the cost had risen from 121 to 134-143 µs. We suspected the new probes and checks, but all periodic work of the control plane has only 1.4 to 2.5% of the profile.
The threads' times showed the cause: the second and third threads used 1.3 to 7.5 s in every window, although one thread carries that load at 30%.

A node that accepts an offer of clients expects a burst, and keeps its loops apart for 5 s. It accepted whenever the loads differed, also if every client was too heavy to move. With 14 clients on 12 nodes that state never ends.
An offer now states the weight of its lightest client.

| One run each | CPU per exchange, µs | p50, ms | Median window's p99, ms |
|---|---|---|---|
| Before, the first 30 s scored | 125 | 13.0 to 15.2 | 21.4 |
| The same cluster, forced onto one thread | 110 to 119 | 12.5 to 13.7 | 18.3 |
| With the fix, and the smaller changes below | 108 | 12.9 | 18.2 |

A node that is about to get a client still separates its loops. A client whose follows do not fit the other node can still cause such offers.

## The slow window on 3 nodes

That window was the first checkpoint. The schedule has 48 slices, and took a group's slice from its id. Nine partitions thus fell into nine consecutive slices, and were stored within 4 s of every 22.
The store's worker then used 4.8 s, RocksDB's flush 3.4 s, and the compiler 2.7 s for that new code, against 21 s for a whole window without them. It came 20 s after the start of the load, where the earlier runs had begun to score.

With 11 times the id as the slice, the store used 1.0 to 2.5 s in most windows, and 7 to 9 s in one with a compaction. The mean cost is the same, about 3.5 µs.
**That change is not in the release.** Three scripted tests rely on a new cluster's early checkpoints, and a fourth, `slowNodeKeepsItsWorkIfOnlyOneOfThreeNodesWouldRemain`, failed with it for a cause that we did not find.
The commit "Spread the checkpoints of few partitions over the interval" and its revert keep it, with the first three tests adapted.

## Refusals and reconnects without a fault

They come from the first seconds of a cold process, which commits 21,000 exchanges in its first second and has a p99 of 1 s. That is a real overload, which the gateways answer with refusals.
The reconnects came with overloads too. In the two runs whose logs we read, the busiest node was judged slow and shed its 16 clients; see [the highest rate](#the-highest-rate). Runs that carried their load had 0 to 6.
A [warm-up](../decisions/warm-up.md) has since moved most of the compilation before the first load.

## The highest rate

Three nodes on 12 cores were offered three steps of 5 s, with results of 100 bytes, after 15 s of warm-up. Each row is one run, and each cell has the acknowledgements per second in thousands and the p99 in ms. Each group ran on one machine, in turn.
All new builds also had the spread checkpoints.

| Build | 230,000/s | 270,000/s | 310,000/s | Reconnects |
|---|---|---|---|---|
| 0.2.0 | 229; 41 | 270; 86 | 302; 451 | |
| 0.2.0 | 230; 44 | 270; 68 | 310; 138 | |
| 9 partitions | 181; 4,915 | 219 | 199 | |
| 9 partitions | 229; 537 | 252; 3,473 | 226 | |
| 48 partitions | 216; 901 | 211 | 180 | |
| **A second machine:** 9 partitions | 127 | 155 | 152 | 31 |
| The same | 230; 106 | 207 | 143 | 19 |
| No shedding | 222; 668 | 249; 7,012 | 215 | 3 |
| Also no moves of leaderships for load | 230; 103 | 260; 2,802 | 226 | 6 |
| Also no limits of bytes in flight | 223; 1,221 | 212 | 201 | 4 |
| **A third machine,** with a first version of the rule below | 225; 328 | 214 | 195 | 2 |
| Also a cycle of 2 ms on a loop that is 75% full | 229; 88 | 241; 6,062 | 90 | 20 |
| The same | 228; 582 | 249; 4,588 | 216 | 2 |
| The same with 48 partitions | 229; 91 | 228 | 213 | 1 |

The first group went on to a kill and the same steps again. There 0.2.0 carried at most 264,000 and 137,000/s, the new build 174,000 and 142,000/s, and with 48 partitions 189,000/s. We did not find why both builds fell so far.

- **The new build carries about 230,000/s, and 0.2.0 about 300,000/s, so the floor is missed.** That cause was not found. At its limit the new build uses 7 to 8 of the 12 cores.
- **The partition count is not the cause.** 48 carried no more than 9, and cost 35 µs at 230,000/s instead of 30, so the default stays.
- **Shedding turned the limit into a collapse.** The busiest node's delay rose first, while the median utilization was still under 75%, so it shed its work for at least 15 s. A node that is over 75% full now adds the share that each other node would inherit to that median.
  The first version took that share from the median, and one run of four still collapsed. The final one takes it from the node's own utilization, and has not run at these rates.
- The longer cycle showed no gain beyond the spread of the runs, and was not kept.

## Smaller changes

Each figure is the share of the profile that the change aims at. None is large enough to show in a run by itself, and we found no cost.

| Change | Share |
|---|---|
| A loop's events reach another loop as one object, without a list and a lambda | 0.5 to 1.5% |
| No capturing lambda per entry, sync or stored value. With a trap limit of 0, the JVM allocates each through a native call. | About 1% |
| A varint is read with one load, not with two calls per byte | A part of the 4.6% of all reads |

## Compiler and collector options

Three of 12 nodes had each variant, under uniform traffic and on one thread. Equal nodes differ by up to 3%. Both runs had much steal, which hit all variants alike.

| Variant | Loops' CPU | Compiler's CPU per node, s |
|---|---|---|
| Unchanged | | 13 to 15 |
| No unrolling, peeling, unswitching or vectorizing of loops | +2% | 13 |
| Default inlining | −1% | 21 |
| The parallel collector | −3% | 14 |
| No warm-up | 0% | 13 |
| Default trap limits | −5% | 14 |
| Those with default inlining | −6% | 24 |

**We expected the warm-up to make the default trap limits affordable,** because it runs a failover before the optimizing compiler starts. It does not. Pairs of clusters ran `kill-and-pause` side by side, on a host with much steal.
One pair was overloaded on both sides, and says nothing. In the others, the worst delivery after the kill was 226 and 276 ms with a limit of 0, 618 and 991 ms with the defaults, and 1,507 and 1,671 ms with default inlining too.

## Threads and intervals on 3 nodes

One cluster on 9 Intel cores carried 70,000/s with results of 600 bytes. Each cell is one window: the loops' CPU in µs per exchange, and the delivery's p50 / p99 in ms.

| Cycle, seal, sync and client hold, ms | 3 threads | 2 threads | 1 thread |
|---|---|---|---|
| 1, 2, 2, 2 (the default) | 47, 13 / 24; 49, 11 / 18 | 40, 13 / 20; 43, 13 / 24 | 33, 14 / 25 |
| 1, 2, 2, 4 | 45, 14 / 22 | 38, 14 / 22 | |
| 1, 4, 4, 2 | 43, 15 / 24 | | |
| 1.5, 3, 3, 3 | 40, 15 / 23 | 35, 16 / 24 | |
| 2, 2, 2, 2 | 38, 17 / 27 | 35, 18 / 28 | 29, 17 / 29, with a hold of 4 |

At 100,000/s on the EPYC machine, **one thread carried only 88,000/s.** Two threads have two loops on one of them, which is then 70 to 85% full, so the policy separates them again within a second.
Two forced threads with the fourth row took 35 to 37 µs on the loops, against 38 to 40 with the defaults, at a p99 of 26 to 28 ms. Pairing the two lighter loops took 7 to 14% off the busier thread, and nothing off the sum.

With the log's writer, the checkpoints and the compiler, that is 41 µs or 80% of 0.2.0, with 0.2.0's p99. So longer intervals would give up the floor for latency without reaching the one for CPU, and the defaults stay.
The profile has no Java method above 1%. The floor of 70% needs fewer messages between threads, and so a protocol that works on batches of transactions.

On 12 nodes with one thread, holding links for 4 ms saved about 2% for 2 to 4 ms of p99, a sync every 6 ms saved 5% for about 3 ms, and seals every 4 ms saved 2% for 1.5 ms. None was kept.

Disk bytes were not reduced. An exchange with results of 600 bytes writes 970 bytes on each replica, and Kafka's advantage on real texts comes from compressing whole batches.
