# Coalescing: an interval per session

The packet budget remains; [cycle.md](cycle.md) now decides when a session writes.

## Problem

On small virtual machines a packet costs 65 to 180 µs of CPU. With 48 nodes each pair carries about
600 small messages a second, so batching per loop iteration combines almost nothing. An exchange
crosses 9 hops, and an idle cluster must not wait at all.

## The first policy

Each loop had a token bucket of 3,000 writes a second. When it was empty, all sessions waited for one timer, for at
most 4 ms. That limit came from a simulation and the argument that 7 hops of 8 ms would exceed 50 ms. It was wrong
twice. Where packets are this expensive, a longer hold *lowers* latency, because the machines stop queueing. And the
hops are not alike: an exchange waits for three hops between arbitrary nodes (`PREPARE`, vote, live record), and for
four between replica peers, which use only 4 of a node's 47 sessions.

For a fixed number of packets, the sum of the waits is least when a session's interval is proportional to the square
root of (sessions of its kind / hops over them). That makes replica sessions about four times as frequent as the rest.

## Measured

48 machines of 4 cores ([separate-machines.md](../measurements/separate-machines.md)), `peak` at 150,000/s. An instrumented build
switched the settings every 8 s under a running load, so the rows of one table share machines and compiled code. Each row
is 7 s. Hosts withheld up to a whole core from single machines at random times, so a p99 difference under 30% means
little. Packets and CPU are the median machine's; 200 stands for 200 ms or more.

| Interval: others, replicas | Client's writes | Writes/s: others, replicas, to clients | Packets sent | CPU, % | Delivery p50, p90, p99 |
|---|---|---|---|---|---|
| The first policy | At once | 8,277, 1,205, 945 | 12,849 | 214 | 98, 200, 200 |
| 8, 2 ms | At once | 4,880, 1,717, 1,076 | 9,161 | 204 | 67, 141, 200 |
| 8, 2 ms | 2 ms, both ways | 4,925, 1,734, 395 | 8,158 | 195 | 63, 106, 200 |
| The same, sessions in 4 phases | 2 ms | 4,949, 1,725, 398 | 8,102 | 195 | 58, 96, 150 |
| 5, 2 ms | 2 ms | 6,573, 1,711, 371 | 10,094 | 194 | 68, 131, 200 |
| **12, 2 ms** | 2 ms | 3,596, 1,772, 415 | 6,394 | 180 | 59, 87, 143 |
| 8, 1 ms; a sync every 1.5 ms | 2 ms | 4,956, 2,766, 387 | 9,152 | 223 | 60, 118, 200 |
| 8, 2 ms; loop cadence 1.5 ms | 2 ms | 4,871, 1,504, 331 | 7,773 | 192 | 66, 111, 200 |

Spacing the client's writes also took the load machines from 142 to 107% CPU. The packets beyond the writes are TCP's own
acknowledgements and the control plane. Credit and commit indexes already travelled with other messages.

A second cluster had one loop per node and one client per gateway:

| Interval: others, replicas | Other change | Replication round p50 | Packets | Delivery p50, p90, p99 |
|---|---|---|---|---|
| 8, 2 ms | | 10.5 | 8,030 | 55, 88, 164 |
| 8, 2 ms | CUBIC instead of BBR | 10 | 8,034 | 53, 83, 140 |
| 12, 2 ms | Every session in its own phase | 9.5 | 6,245 | 55, 78, 129 |
| 12, 2 ms | All sessions write together | 10 | 6,316 | 57, 79, 126 |
| 16, 1 ms | A sync every 2 ms | 6.5 | 6,395 | 55, 78, 145 |
| 12, 0 ms | A sync every 2 ms, cadence 0.2 ms | 6 | 7,872 | 50, 84, 174 |
| 12, 0 ms | A sync every 1 ms, an entry every 3 ms | 7 | 7,223 | 51, 92, 200 |
| 12, 0 ms | A sync every 1 ms, an entry every 5 ms | 8 | 6,912 | 53, 78, 125 |

The last three rows align flushes with group commit: an entry leaves when it is sealed, and its acknowledgement when it is
synced. That takes 2 to 5 ms off the median and adds packets, which the busiest machines pay for in the tail.
Everything from 8 to 16 ms is within the noise. The congestion control made no clear difference, and is left alone.

## Decision

A session writes at once while its loop is within its share of the node's budget. Above that it keeps an interval of
(sessions / budget), at most 12 ms, and a sixth of that for replication. The interval counts from the session's own last
write, so a quiet session never waits, and sessions fall into different phases by themselves. The same formula gives
0.5 ms on 3 nodes, so one default serves every size. A controller that follows the measured packet rate was not built: the
optimum is too flat to need one.

| Option | Verdict |
|---|---|
| Send to the second follower lazily | Not built. Replica sessions make 1,700 of 6,400 packets, so it could save an eighth. With machines that stall, the faster of two followers is what keeps a round short. |
| Route through a 7 by 7 grid, over 12 sessions instead of 47 | Not built. By arithmetic it saves no packets at equal latency, and it doubles the bytes. |
| `SETTLED` waits for another message; a large cluster sends `PING` later | Built for clusters in which every message is its own packet. Not measured apart. |
| A lower budget on one core, and a cap of 12 ms for replication too | Built. On 600 machines a median exchange still cost 22 packets at saturation, against 19 on 195 machines before the change. The sizes differ, so the gain is unknown. |

## Loops

One loop instead of three lowered a server's CPU from 87 to 64-71% of a core, and the median latency by 3 to 7 ms. Two loops
took 85%. One and two loops saturated at the same 250,000 to 300,000/s, because the busiest machines' network did. The default
stays at three of four cores, which a node needs when its network is not the limit.
