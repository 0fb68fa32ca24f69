# One cycle, and loops that share threads

## Problem

At the customer's load per node, 3,125 exchanges a second, an exchange cost 253 to 261 µs of server CPU on 12 local nodes, and 43 to 49 µs on 3 busy ones. A node used the same
CPU at a third of that load. An earlier study with throwaway patches had found why: most of it went to waking three loop threads with cold caches. Five mechanisms set the
intervals, each by its own signal: `Pacer` (utilization), `HoldPolicy` and `Coalescer` (packet budgets), `SyncPacer` (batch bytes) and a constant in `EntryWriter`. Their
deadlines did not coincide, and `Pacer` spent every saving on more wake-ups.

## Decision

[docs/internals/cycle.md](../../docs/internals/cycle.md) describes the result. The choices, and the options that were not built:

| Question | Chosen | Alternative, and why not |
|---|---|---|
| How does a loop change threads? | Our own `IoEventLoop`, of about 250 lines | Netty's `ManualIoEventLoop` fixes its thread once, and the patch had changed that by reflection. Keeping all sockets on one thread would need about 1.1 cores of it at 190,000/s on 3 nodes. |
| How many threads? | Any number from 1 to the loop count | The patch had one or all. That leaves a node with 8 loops no step between 1 and 8. |
| What sets the length? | The rate of handled messages, with utilization as a lower bound | Utilization alone falls as the cycle saves CPU. A fixed 2 ms would slow a sequential client about sevenfold. The number of transactions in flight grows with the cycle, so it feeds back positively. |
| Where are messages held? | In the link | The patch kept batches open in each loop. With 47 peers, 3 loops and 2 lanes a batch has about one message either way. |
| Who paces syncs? | The loops, through one atomic field | A writer that waits for the grid would start just before that cycle's appends. The simulator now also runs the pacing. |

## Measurements

**12 nodes** on 11 cores, `quarter-peak` with results of 600 bytes and real syncs. One cluster switched its settings every 10 s. CPU is µs per exchange without the compiler threads, and
each row has two windows. The other cores of the machine were overloaded.

| Cycle, hold, seal, sync in ms | CPU | p50 | p99 |
|---|---|---|---|
| 2, 4, 2, 4 | 107; 113 | 14.6; 14.8 | 23, 22; 25, 23 |
| **2, 2, 2, 4** | 107 | 12.9 | 18, 19 |
| 2, 4, 2, 2 | 122 | 13 to 15 | 35, 21 |
| 1, 3, 2, 4 | 124 | 11.9 | 19, 19 |
| 1, 1, 4, 4 | 126 | 11.3 | 17, 20 |
| The first row on three threads | 137 | 19 | 29, 29 |

So the cycle alone takes about 255 to 137, and the shared thread takes that to 107 and removes 4 ms. We had rounded holds to the nearest cycle, and expected the second cycle to save packets' CPU.
It saved nothing here, so holds are now rounded down. A sync every 2 ms costs 7 µs in the log's writer alone.

With results of 2 KB, the compiler threads and all other changes up to 9e2f54c6, three alternating runs on a quiet machine cost 137, 132 and 119 µs, against 279, 267 and 290 for c0ce3aa5.
That is 47%, and misses the floor of 45%. Placement keys took another fifth off in separate runs.

**3 nodes** on 12 cores of a quiet machine, results of 600 bytes, three alternating runs of c0ce3aa5 and the first version (7ba909f6):

| | c0ce3aa5 | The cycle |
|---|---|---|
| CPU at 100,000/s | 42 to 45 | **48 to 58** |
| p50; p99 of the windows | 16 to 19; 25 to 45 | 12 to 13; 19 to 47 |
| Worst delivery after a kill at 75,000/s | 1,028 to 1,098 | 522 to 668 |

Both builds then reached the disk's limit of 450 to 600 MB/s, so these runs do not show the highest rate. **The first version cost more CPU on 3 nodes,** because one thread cannot carry that load
(29 µs of loop time at 100,000/s is 98% of a core), and three threads on a 1 ms cycle make more and smaller batches than before. [three-node-cpu.md](../measurements/three-node-cpu.md) continues from there, and
[cycle-on-48-machines.md](../measurements/cycle-on-48-machines.md) has the runs on separate machines.

## Smaller steps

Two nodes of one 12-node cluster had each variant, under uniform traffic, in six runs. The figures are the loops' CPU relative to the unchanged nodes of the same run.

| Variant | Change | Kept |
|---|---|---|
| One buffer for a link's small frames, and no credit callback per frame | Within the noise between runs: 85 to 96 µs, against 85 to 102 | Yes; it is less code per frame |
| A stack of recently released buffers per thread | −2 to −5% in three runs | No. Every buffer takes at least 4 KiB, which the budgets of small nodes do not expect. 6b8fa695 and its revert keep the code. |
| Netty's adaptive allocator | −3 to +3% | No |
| The JVM's default trap limits | −5 to −10% | No. They raised a failover's delay by 60% ([failover.md](failover.md)). |
| Those with default inlining | −12 to −16% | No, for the same reason and the [long compilations](../measurements/speed.md#the-compiler) |
| Default trap limits without branch profiles (`-XX:-C1ProfileBranches`) | −3 to −8%; −14% on 3 nodes | No. The worst delivery after a kill rose from 668, 791 and 680 ms to 1,057, 868 and 1,270. |

The study had measured the last variant's failover as equal, in one run. A trap limit of 0 also disables the intrinsics that need a trap: 3% of the samples were in the native allocation of capturing lambdas.
An AOT cache with profiles of a failover might give both gains. It is specific to the JDK, so it needs a loaded cluster on the user's machine or in an image's build. It is not built.

## Costs and surprises

- A control message of a busy node now waits for up to 2 ms, not 1.
- A task that a loop submits to itself may run in the same iteration. Work that must yield uses a timer of zero delay.
- A closed loop with few requests in flight is slowed once it alone exceeds 5,000 messages a second. In the simulator, follows with a delivery budget of 256 KiB opened slowly enough for
  their client to leave the gateway. Scripted simulator tests therefore keep the immediate behaviour that they had, and the seeds run the cycle.
- Two scripted tests had passed by luck. One asked a removed node for the cluster's status, and one used 9.7 s of a 10 s timeout.
- A third, `PlannedRestartTest`, required a stopping node to divide its leaderships exactly in half, and failed after a change to batching. The loops choose successors from routes that lag,
  so the division can be off by one. The test now allows 11 and 13, which is weaker. [A common plan](leadership-handover.md#even-counts) has since restored the exact bound.
