# Machines of one core

## Questions

Local processes share cores and have cheap packets, so they cannot answer these.

1. On 200 machines: does each carry 150 exchanges a second with placement keys, beside its own load generator? What takes its core: packets, the loop or the compiler?
2. Only then, on 1,000 machines: does the cluster form, and carry 150,000/s through a kill, a pause and a power loss, with one connection per pair? What is its highest rate?
3. On 48 machines of 4 cores: does an outage of one replica set still spread, and what do the new choice of successors and the CPU changes gain?

Only 500 machines could be had. So question 2 is asked of 1,000 nodes on 500 machines of two cores, each node on a core of its own.
That is not the same test: two nodes share one network tunnel, and a pair of machines has four sessions.

## Method

The workload is `fleet-placement`, with 300 agents, one client and one load process for each node, on that node's core. The machines are virtual, their traffic passes through a tunnel that uses their own cores,
and the round trip is 2 ms. Their hosts withheld 5 to 15% of a core on average, and up to 70% from single machines. Each row is one run, and no run had a violation or an unfinished exchange.
Latencies are delivery times in ms, and p99 is that of the median window of 5 s.

## 200 machines

Each machine was offered 150 exchanges a second. CPU is in percent of one core.

| Slow-node detection | Compiler | p50 | p99 | Worst window | Nodes that shed; aborts | Server; of which compiling; machine |
|---|---|---|---|---|---|---|
| As before | C2 on half of the nodes | 77 | 983 | 2,015 | 322; 10,038 | 15; 5 with C2; 52 |
| As before | C1 | 62 | 494 | 1,573 | 122; 2,110 | 14; 0; 51 |
| Off | C1 | 57 | 190 | 230 | 0; 27 | 15; 0; 54 |
| Off | C2, 25 to 55 s after the load began | | 422 | 692 | | 29; 16; 65 |
| **Margins times four**, through a kill and a pause | C1 | | 212 | 403 | 8 by the end of that rate | 16; 0; 54 |

The first row's counts include four idle minutes after a run whose load processes had started too early. The last row's power loss came one second before its scored phase.

- **Shedding did more harm than the slow nodes.** The tunnel's process has priority, so a node's CPU wait was about 12% when idle and 45% under load, and it varied by over 20 points by chance. Even the idle cluster had 41 slow nodes.
  A neighbor that inherits a leadership then carries twice the load on a core that is half full, while its loop reports 12%. One node ended with the clients of at least five.
- Turning detection off would leave a really slow node in place. So the detector's margins and durations now grow with the cycle's intervals, which are four times longer on such nodes. The nodes that still shed had delays of 66 to 293 ms against a median of 9 to 22.
- **The network takes twice the server's CPU.** A machine sent 1,320 to 1,430 packets a second, or about 9 per exchange. The server's profile is flat, and system calls are about a fifth of it.
- **C2 needs about two minutes on one core,** and doubles the p99 meanwhile. After that the loop takes 10% of the core instead of 12 or 13%. C1 as the default for one processor was considered and dropped: a node runs for months, and a busy node in a small cluster needs C2's code.
  A compiler directive that excludes C2 once the cluster is large was not built.
- The machines carried 220/s each at a p99 of 281 to 381, and 300/s at 496 to 799. At 400/s they carried 380 to 395, and the p99 rose to seconds.

## 1,000 nodes

The build was f292d3dd with its default settings. The first node served 13 s after its start, `init` returned after 96 s, and `status` took about 4 s including the start of its JVM on a busy core.
Of the 998 clients, each had a key of the node on its own core, unless that node was slow when the keys were chosen. The warm-up took 140 s, of which 90 were at the full rate.

| Window | Event | p99 at 150,000/s |
|---|---|---|
| 0 to 10 s | | 293, 289 |
| 10 to 25 s | A node is killed at 10 s, and started at 20 s | 283, 203, 220 |
| 25 to 40 s | A node is paused for 5 s | 252, 231, 295 |
| 40 to 70 s | A machine with two nodes loses power at 40 s; their processes run again at 59 s | 231, 305, 303, 573, 541, 239 |

**The median window's p99 was 286 ms, and the p50 55 ms.** The worst delivery took 8.7 s. All 26,199,944 exchanges passed the check, with a complete second read. In one sample, 497,412 pairs of nodes had one connection, and none had two.
The worst shard's bound on its clock error was 232 ms. Acknowledgements need no common clock, and the median shard's had a p99 of 104 to 128 ms in each second.

A second run on the same processes raised the rate:

| Offered | Carried | p99 of each window |
|---|---|---|
| 150,000/s | All | 240, 208, 313, 274, 344, 664 |
| 220,000/s | All | 473 to 655 |
| 300,000/s | 281,000 to 296,000/s | 1 s, rising to 58 s |
| 400,000/s | 260,000 to 328,000/s | About 55 s |
| 500,000/s | 193,000 to 228,000/s | About 45 s |

The backlog drained in 50 s, and all 29,402,984 exchanges passed the check. **The highest sustained rate is between 220,000 and 300,000/s,** far from the goal of a million.

## What remains

- **Packets are the limit,** at 8 per exchange. The servers used 15% of their cores, the load 10%, and the network another 20%. The grid would be the next step, and was not built.
- **An overload feeds itself.** Beyond the limit the packets per machine grew faster than the rate, with 5.9 million repeated prepares, 4.7 million queries for votes and 7.7 million for durability. Their timers do not grow with the latency.
- **A restart takes over a minute to settle.** 999 peers dial a cold JVM on one core, which needed 26 to 30 s to start. Dials that time out move to relays, and a node returns to 20 direct links a second.
  Treating a peer whose port was closed as one that has never connected would avoid the relays. That was not tried. The two nodes that lost power had not answered `status` when the run ended, and the cluster was healthy at the next call, five minutes later.
