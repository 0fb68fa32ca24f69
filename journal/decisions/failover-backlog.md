# The backlog of a failover

It continues [failover.md](failover.md), and changes the windows of [destination-limits.md](destination-limits.md).

## Problem

The worst delivery was 0.56 to 1.05 s after a kill, and 0.96 to 2.1 s after a pause. We expected timers in the elections. Temporary counters, written every 25 ms by each process beside its threads' CPU time
and the history of the slowest commits, showed something else. Three nodes shared 6 cores at 50,000 exchanges a second, with 100,000 follows.

| ms after the kill | What happened |
|---|---|
| 0 to 50 | The kernel frees the process's memory, and closes its sockets. |
| 50 to 200 | 16 elections, in code that has never run. Half of them wait behind the work that the first half has caused. |
| 200 to 450 | 37,000 follows reopen, 55,000 subscriptions are renewed, and the clients send 20,000 transactions at once. Iterations take 40 to 70 ms. |
| 450 to 950 | The rate is twice the offered one, but the oldest transactions finish last. |

With the whole backlog in flight, a round trip took 300 to 400 ms. An old transaction needs up to three, and a busy sender's window restarted at 1 and needed six more. Last voters also took those round trips for a failure, and aborted.
After a pause, the worst latency grew for 1.3 s after the elections had ended. In other runs, the survivors' loops also shared one thread for the first 175 to 250 ms, because the elections had lowered their utilization.

## Changes

| Change | Replaces |
|---|---|
| A new leader shrinks the gateway's windows at once, to a twelfth of its budget for 1 s. The client sends its oldest transactions first. | A smoothed utilization, which reacted after 300 ms, and then allowed a quarter |
| A sender's window is 32 after its first commit, unless it had met a conflict or an overload. | Doubling from 1 |
| A retransmission waits for no window and no limit, in both clients and the gateway. | See below |
| A voter for which the leader is suspect grants a pre-vote. | The longer of two voters' timeouts |
| A Java client leaves a punctual gateway after 400 to 500 ms, so its follows reopen before the elections. | 500 to 600 ms. A shorter time would not cover one retransmission by TCP. |
| The loops take their own threads when a peer fails. | The utilization's average |

These are single runs beside other jobs, so only rows with similar CPU times compare. Each row includes those above it.

| Version | CPU seconds in the kill's window | Worst delivery after the kill, ms | After the pause, ms |
|---|---|---|---|
| Before | 16.6 | 983 | 1,909 |
| Small windows, the sender's window, the pre-vote and the client's timeout | 16.5; 11.4 | 578; 387 | 1,098; 905 |
| Retransmissions pass | 14.4 | 639 | 918 |
| Separate threads | 11.4 | 315 | 901 |

These are three alternating runs of `workloads/kill-and-pause.json`, at 65,000 exchanges a second on a quiet machine. The later commit also has other work of that hour, such as classes that are loaded in advance.
The runs with keys had 48 clients, and ran at the same time on other cores. No run had a violation.

| Worst delivery, ms | f5a3dea7 | e839c377 | Goal |
|---|---|---|---|
| Kill | 623, 602, 401 | 412, 504, 623 | 600: missed once, and no gain is proven |
| Kill, with keys | 549, 569, 518 | 432, 416, 395 | Met |
| Pause | 1,507; 2,605; 1,368 | 1,040; 868; 922 | 1,200: met |
| Pause, with keys | 1,647; 1,253; 1,311 | 1,073; 1,065; 963 | Met |
| The node's return | 586, 252, 270 | 295, 514, 293 | 300: missed once |
| The node's return, with keys | 346, 251, 324 | 313, 565, 770 | Missed, and worse; not traced |

**Small windows first caused a stall of their own.** For 300 ms after a pause the loops were idle. The windows were full of transactions for a busy inbox, which waited for one in doubt, whose retransmission waited for the window. Only a leader's timeout ended that.

**Not built:** standby subscriptions at followers, and opening follows in the order of their activity. Follows are now the largest part of a kill, and the timeouts that of a pause.

## The start of an overload

At three times the highest rate, the clients filled the whole budget before the next tick, and a light client's p99 was about 190 ms for a second. A loop now checks its utilization as soon as its transactions exceed a busy loop's windows.

Each run had three nodes on 8 cores, results of 100 bytes, and 15 s of overload. The highest rate is that of 12,000 exchanges in flight, just before. Other jobs shared the machine, and that rate varied from 149,000 to 223,000/s.

| A busy loop's smallest windows | Highest rate, in 1,000/s | Share of it that commits, % | A light client's p99, ms | In the first 4 s |
|---|---|---|---|---|
| A quarter of the budget, without the check | 223 | 88 | 114 | 168 |
| A twelfth | 155, 162, 149, 173 | 88, 79, 99, 91 | 48, 78, 46, 51 | 53, 88, 44, 63 |
| A quarter (chosen) | 201, 174, 180 | 83, 100, 89 | 78, 83, 78 | 80, 63, 88 |

A twelfth gives the lower latency, but its small batches probably cost a tenth of the rate. On 48 machines it also held back the clients of loops that waited for processors. So it applies only after a failover.

We repeated that on a quiet machine, alternating two later builds. Three nodes of three processors now get 6 partitions instead of 48.

| Build | Highest rate, in 1,000/s | Share of it that commits, % | A light client's p99, ms |
|---|---|---|---|
| 99cc5f9b | 178, 180, 233 | 92, 93, 66 | 200, 158, 195 |
| 07050856 | 171, 174, 201 | 101, 93, 89 | 200, 232, 178 |

In the run with 66%, one node had shed its leaderships. **The light client misses the goal of 100 ms in both builds.** The partition count is our first suspect, but no run has tested that.

## Slow syncs

With 70 ms added to every sync, `peak` at 110,000/s on three nodes still carries only 60,000 to 76,000/s. These are single runs of 15 s, in which the load's 5 cores were saturated too.

| Version | Exchanges a second in each window | Aborts |
|---|---|---|
| A last voter waits for 200 ms | 71,000; 58,000; 53,000 | 30,852 |
| It also waits for three of its own replication rounds (chosen) | 76,000; 64,000; 60,000 | 0 |
| The same with three times the `admission-limit` | 72,000; 77,000; 68,000 | 109 |

At 60,000/s the mean latency is 190 ms, and above that 400 to 490 ms, where the windows stop growing. A larger budget therefore gains little. A busy inbox waits for its slowest transaction, and a successor takes two or three rounds, which we took for the cause.

That guess was wrong. The simulator carries 110,000/s with such syncs, at a p50 of 130 ms, and it allocates segments without delay. On a real disk, a new segment of 64 MiB takes four syncs: its file, the directory and two copies of the manifest.
That limits a log to about 170 MB/s, which is 75,000 exchanges a second. The maintenance thread now allocates up to four segments ahead while batches are large, and they share three of those syncs.
One log in memory, with 70 ms added to each sync and 250 MB/s offered, wrote 132 to 176 MB/s before and 203 to 255 MB/s after, in six alternating runs of 5 s. It still queues for a second at that rate, probably because a batch syncs its segments one after another.
The only pair of runs on three nodes, 57,000/s before and 46,000/s after, proves nothing: the host withheld five cores during the second.

## The simulator

`SimulatedHost.setInputCost` makes a loop busy in proportion to the bytes that it reads. It reproduces the overload and the order of a backlog (`BusyLoopTest`), but not cold code or the cost of follows, so a kill takes only 100 ms there.
