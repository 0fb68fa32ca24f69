# The main job on 48 machines

## Questions

[The first runs](cycle-on-48-machines.md) were single, and their starved nodes flapped. Local runs have no stolen processors and cheap packets, so they cannot answer these:

1. Do 1, 2 or 4 partitions per node give the lowest p99 on uneven hosts, and what does each cost in CPU?
2. Does the measure of a node's wait for processors end the flapping, and the windows above 1 s?
3. Does the cleaner without index scans remove the 70 µs that retention added?
4. How do CPU, latency and the highest rate compare with c0ce3aa5 in alternating runs?
5. What do a slow node, a power loss, a replica set without its majority and a lost zone cost there?

## Method

48 servers had 4 cores each, in three zones, without TLS. Twelve load machines had 4, 8 and finally 6 cores each, in three separately borrowed clusters. The load was `peak` at 150,000/s with random results of 2 KB and a size retention of 8 GiB,
which starts to trim after about 40 s. CPU is that of the server processes, compiler included, in µs per exchange. Steal is the cores that the hosts withheld from all servers, and from the worst one.
Traffic passes through tunnels that use the machines' own cores, and processors differ between machines. No run had a violation.

## Against c0ce3aa5

The builds alternated on the third cluster. Each run scored 30 s after a warm-up of 75 s. The new build is 1d50b0a0. The bound on the clock error was 1.3 to 1.5 ms, and 14 to 19 ms with c0ce3aa5.

| Build | CPU | Steal | p50, ms | Median window's p99, ms | Worst window's p99, ms | Aborts |
|---|---|---|---|---|---|---|
| c0ce3aa5 | 293 | 15; 2.6 | 41 | 159 | 266 | 5,478 |
| | 292 | 23; 2.6 | 43 | 184 | 375 | 7,603 |
| | 295 | 19; 2.6 | 45 | 463 | 2,507 | 11,728 |
| New | 168 | 16; 2.5 | 35 | 80 | 274 | 46 |
| | 168 | 19; 2.4 | 34 | 69 | 164 | 333 |
| | 164 | 18; 2.5 | 34 | 63 | 95 | 177 |
| New, with placement keys | 152 | 19; 2.4 | 21 | 58 | 136 | 3 |
| | 154 | 14; 2.2 | 23 | 102 | 143 | 257 |
| | Not sampled apart | | 23 | 134 | 518 | |

So the CPU is 57% of c0ce3aa5's, and the median window's p99 is 38% without keys. With keys it is 55%, which misses the goal of 50%: those clients concentrate on the nodes that inherit their partitions.

The last row is the start of **a run of 10 minutes** with keys. It acknowledged and checked all 99.3 million exchanges, at 136 µs each and a p50 of 21 ms. Its median window had a p99 of 59 ms. Of its 120 windows, 41 were on time, and one was above 1 s, at 1,081 ms.
Clients moved 245 times. The rule that sheds a node by its wait for processors alone (66c697f5) was in all these runs, and was not measured by itself.

The first cluster had busier hosts (steal 30 to 34), a warm-up of 45 s and an earlier build. There c0ce3aa5 cost 303 at a median p99 of 199 ms, and the new build 232 at 164 ms, or 186 at 83 ms with keys. **That missed the goals
for CPU and for the p99 without keys,** and led to the changes below. The compiler still took 23 to 34 µs then, and 12 to 15 after 75 s, which is why the warm-up grew for both builds.
No window was above 1 s, against one every minute before nodes measured their wait for processors. [partition-count.md](../decisions/partition-count.md) has the runs for question 1.

## Single changes

One cluster without keys switched its settings every 15 s. Each cell has two slots of 12 s, and leaves out the compiler.

| Setting | CPU | Of that, the loops | The log's writer | p50, ms |
|---|---|---|---|---|
| Before | 208, 197 | 159, 151 | 25, 26 | 45 to 55, 40 |
| [Buffers from a stack](../decisions/buffer-reuse.md) | 205, 186 | 157, 138 | 24, 27 | A backlog, 37 to 41 |
| **Also a cycle on nodes that only follow** | 169, 157 | 127, 116 | 19, 19 | 43 to 46, 40 |
| That, always on one thread | 157, 164 | 121, 124 | 21, 19 | 45 to 58, 45 |
| That, never with the dense cycle of 1 ms | 158, 160 | 120, 121 | 20, 18 | 44, 42 |
| That, with a sync every 6 ms | 163, 155 | 122, 118 | 15, 15 | 44, 42 |
| That, with twice the packets | 168, 168 | 128, 125 | 19, 19 | 49 to 53, 42 |

**The largest cost was on the nodes with the least work.** About a third of the nodes had shed their leaderships. Such a node gets 3,000 large appends a second, which the cycle took for an idle node, so it woke three threads and synced for each.
Counting applied transactions saved about 30 µs. We had suspected the thread policy and the segment pool instead. One thread saves nothing more, and the segments were already recycled.

The first slot with the stack had windows of 3 and 4.4 s. We did not find their cause; the other eleven slots with the stack had none above 0.7 s.

The JVM's default trap and inlining limits left the loops at 114 µs, against 115, in one run each. We had planned an AOT cache trained through a failover, so that those limits would be safe. One local run with it had a worst delivery of 860 ms
after a kill, against 1,221, and the same CPU. It needs a loaded cluster at each installation, and is not built. Its remaining use would be the cold code of a restarted node.

The store, the cleaner and retention together now take about 22 µs, where retention alone had added 70.

## Real tool results

Each row is one run, with the clients' compression. The figures are the p99 of the 5 s windows.

| Build and clients | 300,000/s | 400,000/s | 450,000/s | 600,000/s |
|---|---|---|---|---|
| Early builds, 48 clients with keys, on the first two clusters | 290,000 to 316,000/s carried, at 2 to 21 s | | About 390,000/s carried | 320,000 to 466,000/s carried |
| 07378b49, without keys | **Carried, 81 to 161 ms** | Carried; 1,270 and 799 ms after the step, then 142 to 148 | | |
| 07378b49, 96 clients with keys, `admission-limit` of 128 MiB | **Carried, 82 to 138 ms** | | 410,000 to 456,000/s carried, at 1 to 11 s | 365,000 to 527,000/s carried |

With 48 keys, a node that inherits from two slow neighbors carries three clients and uses 1.5 to 1.9 cores, while the median node uses 0.55. Those clients fell behind for good. We first blamed the load machines, but twice their cores changed nothing.
The last row changed the build, the clients and the limit at once, on quieter hosts. **Leaderships are not balanced by load,** which is the next limit with keys.

## Faults

One run of each build, without keys. The cuts are silent, and separate the nodes from their clients too.

| Event | 07378b49 | 97c3c262 |
|---|---|---|
| One node has 100 ms of delay for 25 s: worst delivery; p99 from 10 s on | 2.3 s; 69 to 143 ms | 4.2 s; **442 to 494 ms** |
| A power loss, and the node's return: worst delivery | 0.45 s; 0.38 s | 0.62 s; 0.35 s |
| Two nodes of a replica set are cut off for 20 s: acknowledged per second in four windows | 111,000; 52,000; 24,000; **7,000** | 127,000; 79,000; 48,000; **33,000** |
| Unaffected exchanges within 100 ms in those windows | 64, 33, 23, 7% | 69, 56, 46, 36% |
| Until that backlog had drained | 25 s | 15 s |
| A zone is cut off for 15 s; it returns: p99 | 942; 274 ms | 897; 367 ms |

**A silent loss of a majority is not contained,** although killed nodes are on 12 local nodes. The first run led to [a new rule for the last voter](../decisions/last-voter.md#a-silent-failure), which freed the busiest inboxes in the simulator.
Here it only slowed the decline. We have not found what else spreads the outage; the benchmark's client buffers are one candidate.

In the second run the delayed node declared itself slow after 1.5 s, but the p99 stayed high until the delay ended. Its two predecessors in the ring were already slow, so one replica set probably had no node to take over.

## With balancing by load

The questions were whether balancing by load lowers the p99 with keys, whether shedding helps here although it [harms machines of one core](one-core-machines.md), and whether a silent outage is now contained.
The method is as above, on a fourth cluster whose load machines had 4 cores. The rows are in the order of the runs, and none had a violation.

| Build | Keys | CPU | Steal | p50 | Median window's p99 | Each window's p99 | Nodes that shed |
|---|---|---|---|---|---|---|---|
| 061d583a | Yes | 154 | 10 | 23 | 78 | 58, 74, 82, 93, 102, 52 | 31 |
| The same with three times the slow-node margins | Yes | 163 | 15 | 23 | 133 | 241, 83, 59, 168, 137, 129 | 4 |
| c0ce3aa5 | | 298 | 18 | 44 | 183 | 283, 212, 281, 155, 119, 138 | |
| ed1cfd57 | Yes | 152 | 22 | 25 | 79 | 74, 97, 101, 78, 71, 79 | 26 |
| c0ce3aa5 | | 303 | 22 | 46 | 160 | 159, 177, 161, 178, 153, 136 | |
| 16518fa6 | Yes | 150 | 14 | 22 | 58 | 161, 99, 57, 59, 57, 56 | 31 |
| c0ce3aa5 | | 293 | 20 | 43 | 158 | 157, 144, 182, 128, 164, 160 | |
| 16518fa6 | Yes | 152 | 15 | 22 | 76 | 47, 44, 99, 151, 168, 53 | 31 |
| 16518fa6 | No | 159 | 17 | 34 | 77 | 72, 69, 73, 81, 90, 111 | 32 |

- With keys, the median of the three alternating runs has **48% of c0ce3aa5's p99** and 51% of its CPU. Only two of their 18 windows were within 50 ms. The steal of the servers is lower with the new build, which asks for fewer cores.
- Our guess that shedding also harms here was wrong, as far as one run with more steal can show. The margins stay as they are on nodes with several cores.
- With real tool results, 48 clients with keys now carry **300,000/s at a p99 of 75 to 151 ms** (89e723de, one run), where they fell behind before. Offered 450,000 and 600,000/s, they carried 408,000 to 441,000/s.

One run of each build had the faults above, without keys.

| Event | 16518fa6 | 89e723de |
|---|---|---|
| One node has 100 ms of delay for 25 s: worst delivery; p99 from 10 s on | 1.5 s; 78 to 91 ms | 0.9 s; 75 to 218 ms |
| A power loss, and the node's return: worst delivery | 0.94 s | 0.33 s |
| Two nodes of a replica set are cut off for 20 s: acknowledged per second | 125,000; 95,000; 77,000; 64,000 | 125,000; 105,000; 92,000; 82,000 |
| Unaffected exchanges within 100 ms in those windows | 65, 90, 83, 81% | **94, 98, 98, 97%** |
| Until that backlog had drained | **Not within 80 s;** 394,076 exchanges were unfinished | 15 s, with 61 to 94% of the unaffected exchanges within 100 ms meanwhile |
| A zone is cut off for 15 s; it returns: p99 | Hidden by the backlog | 1.3 s; 211 to 272 ms |

[The first containment](../decisions/silent-outage.md) made the clients' backlog windows shrink to their minimum. The simulated runs had ended before the return, so only these machines showed it.
The rate still falls during the outage, because more and more senders wait behind an exchange of their own.
