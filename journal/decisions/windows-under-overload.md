# Windows under overload

It replaces the busy state of [destination-limits.md](destination-limits.md), and changes the windows of [failover-backlog.md](failover-backlog.md).

## Problem

Three nodes of release 0.3.0 fell to under half of their highest rate when they were offered more. One cause was a node that shed its work. With shedding switched off, the rate still fell from 180,000 to 103,000 exchanges a second.

Each gateway loop logged its window, its limits and its latencies ten times a second, and a file switched rules within one warm cluster. Three nodes had 12 cores, results had 100 bytes, and 600,000/s were offered. Each row is one to three windows of 5 s, so only large differences count.

| Windows of a loop | Rate, thousands/s | Mean latency, ms | Servers' collections, ms per second | Aborts and refusals in 5 s |
|---|---|---|---|---|
| Release 0.3.0: 2.7 MiB if that loop is busy, otherwise 10.7 MiB | 103, 105, 144 | 194 to 297 | 184 to 293 | 27,000 to 133,000 |
| The same without `InFlightLimit` | 137 | 234 | 203 | 37,000 |
| Always 5.3 MiB, without `InFlightLimit` | 206, 207 | 106, 126 | 21, 50 | 300 to 900 |
| Always 2.7 MiB, without `InFlightLimit` | 193, 201, 203 | 58 | 12 to 43 | 0 |

In an earlier run, 1.1 MiB carried 133,000/s where 2.7 MiB carried 170,000/s, and 10.7 MiB carried 108,000/s.

**The windows were too large, and not too small as the design review had guessed.** There were three causes.

1. **Only a loop that was busy itself limited its windows.** Half of the loops were not, because they waited for the one that was. Their clients then had four times as much in flight. Commits passed the 200 ms after which a last voter aborts, and survived the young collections.
2. **A busy loop's window covered six times its lowest latency.** Once all loops are equally full, the lowest latency is a queue too, and the mean is only 3 to 4.5 times as long. The window then grew in every round. The simulator showed that before real nodes had even loops.
3. **A client with a backlog sent up to 32 transactions of one sender in a row.** Nearly all were then successors, which take more rounds and block their receivers for longer.

The first cause hid the others, and the load generator hid some of every gain. With its default buffers it holds two million exchanges during an overload, and its collector then takes 3 to 4.6 of its 8 cores. These trials therefore limited each of its clients to 2 MiB.

## Decision

The busy state, its two thresholds and its check at every commit are gone. One formula applies to every loop, and the utilization enters it only as negative feedback.

| Change | What it gains by itself |
|---|---|
| The window applies whatever the loop's utilization. | The table above |
| Connections that fill their windows get what light ones leave. The divisor is the sum of their peaks over the highest peak. | It was not measured. Without it, the first change would cut a heavy client beside many light ones to a quarter. |
| The multiple of the lowest latency falls from 6 to 2 between utilizations of 50 and 90%. | Simulated, at three times the capacity: 8,500 to 8,900/s without aborts, against 6,600 to 8,300/s with up to 3,800 aborts a second |
| Above 80% the floor falls, to a third at 100%. | Simulated: the same rate, and a light client's median of 40 instead of 100 ms |
| An election lowers the floor by 2/N on N nodes, instead of by two thirds. | It was not measured. On 48 machines, half of the loops were in that state in several windows without any fault. |
| In a full window a client's turn is one transaction. | 263,000 to 283,000/s against 218,000/s, and in another run 273,000 against 230,000/s. Turns of four gave 248,000/s. |
| Every other turn goes to the oldest transaction. | See [the bug](../bugs/clients/busy-senders-starve-in-overload.md). |

## Result

These are alternating runs of `workloads/overload.json` on a machine with 32 AMD EPYC cores and little steal, with default settings. The new build is 2a37496c, which also has even loops, spread checkpoints and new rules for shedding. No run had a violation. Rates are in thousands a second, in the windows with a backlog.

| Build | Highest rate | Lowest rate | Its share, % | Aborts | Refusals | Reconnects |
|---|---|---|---|---|---|---|
| 0.3.0 | 225, 235, 236 | 116, 154, 191 | 51, 65, 81 | 5,971; 4,159; 0 | 215,324; 218,379; 19,717 | 43, 76, 13 |
| New | 364, 366, 349 | 268, 294, 259 | 74, 80, 74 | 101; 634; 1,003 | 18,697; 28,894; 15,807 | 3, 3, 2 |

**Two of three runs miss the floor of 75% by a point, and clients still moved two or three times.** In each of the new build's lowest windows, the mean write of the disk took 2.0 to 2.2 ms instead of 0.16 ms. That disk does not sustain 450 MB/s. In the windows with writes under 0.5 ms, the lowest shares were 87, 85 and 86%.
The backlog of the first overload drained within 11 to 16 s of the lower load. Release 0.3.0 was still over 16 s behind after 20 s.

These are single runs of the build of f1300d49, with the loops' logging and the load generator's default buffers:

| Condition | 0.3.0 | New |
|---|---|---|
| 470,000/s offered, and one node is killed for 20 s: the windows of that time, thousands/s | 136, 159, 157, 154 | 180, 219, 207, 198 |
| The next four windows, in which it catches up | 153, 135, 122, 148 | 204, 193, 170, 211 |
| 470,000/s offered, and each sync takes 50 ms longer | 123, 110, 121, 80, 86, 96 | 178, 151, 175, 185, 182, 180 |
| A light client's p99 in the windows of an overload, ms | 54 to 311 | 73 to 125, and once 407 |

With slow syncs the windows grow to the whole `admission-limit`. Clients that fill them then get about 4% of their transactions refused, and the servers' collections take 150 ms per second.

## What failed

- **A fixed multiple of 2 or 3.** Both were stable under a simulated overload of the CPU. With 25 ms added to every hop, the mean was 3.5 times the lowest latency, and the window stayed at its floor while the loops were half idle.
- **Larger windows.** The loops are only 70 to 80% busy under overload, which suggests them. Twice the floor carried 253,000 against 263,000/s, at 91 instead of 35 ms, and with refusals.
- **No lower floor after an election.** The worst simulated latency after a pause rose from 808 to 998 ms, so that rule stays.
- **A second average of the utilization.** A light client's worst latency at the start of a simulated overload was 106 ms with it, and is 86 ms without.
- **A smaller margin for a backlog's latency.** In two simulated drains on 12 nodes, 96.9 to 99.3% of the other exchanges were on time. A margin of 8 instead of 20 ms gave 97.8 to 99.5%. That is too little to risk a slower drain on jittery machines, where it was not measured.
- **Deleting `InFlightLimit`.** With small windows, real nodes carried the same with and without it. It stays for slow links and for one overloaded partition, which `GatewayLimitTest` covers.

## On 48 machines

At 450,000/s and more, an exchange had spent 65 ms held in the gateway, so we suspected that `InFlightLimit` takes long and jittery hops for a queue. One cluster with the old windows switched rules every 5 s while it was offered 450,000 and 600,000/s.

| Rules | Rate in each slot, thousands/s | Mean from sending to the result, ms | Mean hold in the gateway, ms |
|---|---|---|---|
| Unchanged | 415, 393, 377, 317, 362, 420 | 78 to 300 | 14 to 84 |
| Full windows, no `InFlightLimit` | 412, 414, 408, 422, 418 | 199 to 297 | 35 to 121 |
| Also no wait of successors, and one round for busy inboxes | 464, 331, 413, 374, 369 | 228 to 530 | 18 to 38 |

**That guess was wrong.** A loop was at its limit in at most 3% of the samples, and the hold was longer without any limit. It is the wait of successors for their predecessors. Twice the bytes in flight carried at most a tenth more, at a longer latency.

With the new windows, another cluster carried 445,000 to 457,000/s of 450,000/s, at a mean of about 68 ms and a hold of 3 ms, and 427,000 to 450,000/s of 600,000/s. Its windows were over 70% full in a third of the samples at the lower rate, and in most at the higher one. Whether a higher floor would now carry more there is untested.

## Tests

`CommitBudgetTest` covers each rule. `BusyLoopTest.overloadKeepsItsRateWithoutRetriesAndEndsWithTheLoad` fails with the old windows. Its two neighbors, for slow syncs and for a kill, check stability only, because the old windows pass them too.

## Limits

- A light client waits in the same loops as the others, so its latency under overload is about the windows' 45 ms.
- If one node's CPU is the only bottleneck, its partitions' limits still refuse transactions. In the simulator that cost up to a third of the rate until the node had shed its leaderships, and for some seconds afterwards.
- Retransmissions still bypass the windows. The overloaded runs above had 61 to 1,132 of them among 20 million exchanges.
