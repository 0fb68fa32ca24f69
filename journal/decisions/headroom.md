# Idle cores buy latency

## Problem

On 48 machines, the median exchange took 33 to 38 ms against a limit of 11, while over half of the cores were idle ([the table](../measurements/where-time-goes.md)). [The cycle](cycle.md) reached its full intervals at 15,000 messages a second, whatever the machine had to spare.

## Which interval buys what

One warm cluster of 695038bc switched its intervals every 5 s, at 150,000/s. Each row has four slots, or three in the second row, and the latency is that of the sampled exchanges. Intervals are in ms, and the clients wrote every 1 ms instead of 2 in all rows but the first. Nodes shed and took back their work throughout, which made most of the spread between slots.

| Cycle | Seal | Sync | Hold of replication | Other holds | p50 | Each slot's p99 | Servers' cores; all busy cores | Packets per second, thousands | Round trip |
|---|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 4 | 2 | 8 | 33.3 | 81, 98, 79, 62 | 26; 65 | 344 | 2.5 |
| 0.5 | 1 | 1 | 1 | 8 | 26.7 | 63, 66, 64 | 35; 86 | 495 | 2.4 |
| **0.5** | **1** | **1** | **1** | **4** | **23.2** | 91, 60, 75, 59 | 34; 90 | 625 | 2.8 |
| 0.5 | 1 | 1 | 1 | 2 | 24.8 | 117, 65, 75, 72 | 34; 93 | 822 | 3.4 |
| 1 | 1 | 1 | 1 | 4 | 24.9 | 112, 78, 64, 55 | 33; 87 | 581 | 2.7 |
| 0.5 | 0.5 | 0.5 | 0 | 4 | 23.7 | 92, 61, 60, 75 | 35; 94 | 664 | 2.9 |
| 0.25 | 0.5 | 0.5 | 0 | 4 | 24.5 | 123, 138, 82, 51 | 38; 96 | 697 | 2.8 |
| 0.5 | 2 | 0.5 | 0.5 | 3 | 22.8 | 78, 60, 62, 48 | 34; 88 | 622 | 2.9 |
| The bold row on three threads | | | | | 23.7 | 109, 92, 75, 98 | 42; 97 | 611 | 2.8 |

- The cycle, seals and syncs take 6.6 ms off the median, and holds of 4 ms another 3.5.
- **Shorter intervals than those gain nothing.** Each further packet lengthens the round trip by as much as its hold saves.
- Loops that share a thread are still better at p99, and save a fifth of the CPU.
- At 300,000/s with real tool results, the bold row still had a p50 of 35.4 against 38.7 ms, although the busiest machines were 65% full.

## Decision

[The manual](../../docs/internals/cycle.md#headroom) has the rule. It only limits the scale that the cycle already had, so a nearly idle node still reacts at once, and all deadlines stay on one grid.

| Chosen | Alternative, and why not |
|---|---|
| The utilization of the allowed processors, from `/proc/stat` | The process's own CPU misses the tunnels, which use more than the server. The JDK's `getCpuLoad` counts stolen time as idle, and ignores an affinity mask. |
| Also the loops' CPU | Three nodes at 100,000/s leave over half of their cores idle too. They are on time with 12 ms, and their dense cycle is short already, so more wake-ups would only cost CPU. |
| Three steps, with a doubling delay of each rise | A continuous controller would move the grid all the time, and the table shows a plateau and no optimum to search for. |
| Each node decides alone | A receiver could ask its peers for longer holds. That needs a new frame, and a starved node sheds its work anyway. |

## The first rule

It had the bold row as its high step, and a cycle of 1 ms with syncs of 2 as its low one. It fell at 75% of the machine or 0.9 cores of the loops in any half second, and rose below four fifths of that. Other machines ran it in 00494ddc, and switched every 5 s again. Their hosts withheld 7 to 9 cores, three servers had round trips of 12 ms, and the load machines had 8 cores. Each row has three or four slots.

| Shedding of slow nodes | Headroom | p50 | p99 | Each slot's p99 | Servers' cores; all busy cores | Packets per second, thousands |
|---|---|---|---|---|---|---|
| On | Always none, as in 0.3.0 | 35.0 | 82 | 73, 85, 84, 77 | 29; 77 | 402 |
| | **By the rule** | **29.5** | **64** | 56, 64, 72, 63 | 34; 90 | 589 |
| | Always high | 28.9 | 73 | 68, 85, 77, 61 | 36; 96 | 675 |
| | That, and clients write every 1 ms | 28.8 | 83 | 96, 93, 65, 65 | 36; 94 | 666 |
| | That, with a cycle of 1 ms and seals of 2 | 28.7 | 94 | 126, 82, 82 | 33; 88 | 604 |
| Switched off | Always none | 45.3 | 184 | 161, 194, 119, 254 | 31; 88 | 568 |
| | By the rule | 44.6 | 170 | 185, 204, 157, 152 | 35; 101 | 739 |

- The rule takes 16% off the median and 22% off the p99, for 17% more CPU. It is as good as the shortest intervals at the median, and better at p99.
- Clients that write every 1 ms gain 0.4 ms at their hop, and nothing that the total shows. Two later trials gave 0.6 and 0.7 ms, for a tenth more packets. They stay at 2 ms, because that would also cost a full cluster its rate.
- **Beside starved nodes, no interval matters.** We had guessed that shedding only did harm, after it took 22 nodes out of a healthy cluster. But each busy inbox waits for the slowest node's votes. Fewer working nodes also have fewer links, and so send fewer packets.
- The second to fifth rows also kept loops on one thread until its CPU time, without its waits, was 85%. Compared alone, that saved 1 core of 35 and no latency. It is not built, because a thread that loses a fifth of its time to the host would never get help.

## Wrong guess: holds of 4 ms are the optimum

Once [fewer nodes shed](stable-shedding.md), 40 to 42 worked instead of about 30, and the links between them had nearly doubled. On a third set of machines, the first rule then left 29 of 47 nodes without headroom, because their usual utilization was just above its limit for a rise. It gave 35.2 ms, against 38.1 without headroom and 32.6 with a forced cycle of 1 ms and holds of 4.

So a second rule kept holds of 4 ms up to a utilization of 85%. **It was no faster than release 0.3.0** in the one pair of runs that we made: a p50 of 38.9 against 36.9 ms, and 120 against 107 ms in the median window. It sent 700,000 packets a second instead of 411,000, and the round trip rose from 2.9 to 4.0 ms. A fourth set of machines compared these, with 39 to 42 working nodes, 7 to 10 stolen cores, and five or six slots of 4 s each:

| Cycle | Seal | Sync | Holds | p50 | p99; its median slot | Servers' cores | Packets per second, thousands | Round trip |
|---|---|---|---|---|---|---|---|---|
| 2 | 2 | 4 | 8 | 39.6 | 88; 82 | 33 | 476 | 3.9 |
| **1** | **2** | **2** | **8** | 35.8 | **76; 74** | 35 | 516 | 4.0 |
| 0.5 | 1 | 1 | 8 | 35.8 | 87; 83 | 39 | 592 | 4.3 |
| 0.5 | 2 | 1 | 8 | 35.1 | 83; 76 | 38 | 529 | 4.2 |
| **0.5** | **2** | **1** | **6** | **33.8** | 82; 77 | 39 | 635 | 4.6 |
| The second rule: mostly 1 or 0.5 | 2 | 1 | 4 | 36.2 | 91; 91 | 37 | 736 | 5.2 |

The bold rows are today's low and high steps. The high one doubles the budget of packets instead of halving the hold, so a smaller cluster still gets the shorter holds that it can afford. Seals stay at 2 ms, because more entries only make more packets.

- A lower margin for starved nodes, 9 points of CPU wait instead of 20, changed nothing that one run could show: 34.2 and 84 ms, against 33 to 36 and 83 to 90 just before.
- A short cycle fills its thread with smaller batches, so the loops parted although nothing was behind. An iteration now counts only by its share of the full cycle. That put 70% of the nodes on one thread instead of 60%, and saved 2 cores of 38. The latency was equal within the noise.

## Wrong guess: the loops need a higher priority

With the short cycle, a loop's thread waited in the run queue for 0.3 to 0.5 s per second, although two of four cores were idle. So one run switched the scheduling of the loops and the log's writer every 5 s. The hosts withheld 8 cores by then.

| Scheduling | p50, ms | The loops' wait on all servers, in cores | Round trip, ms |
|---|---|---|---|
| Unchanged | 28.2 | 20 | 3.8 |
| Nice −8; −20 | 27.9; 27.3 | 20; 20 | 3.9; 3.7 |
| `SCHED_FIFO` | 31.3 | 1 | 5.8 |
| The loops pinned to one processor | 74.2 | 38 | 3.3 |

A real-time priority only moves the wait into the tunnels, whose threads evidently run on the same processor as the loop that wakes them. The node sets no priority for its loops.
