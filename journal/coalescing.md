# Coalescing by a packet budget per loop

## Problem

On small virtual machines a packet costs 65 to 180 µs of CPU. With 48 nodes each pair carries about
500 small messages a second, so batching per loop iteration combines almost nothing. An exchange
crosses about 7 hops within a p99 of 50 ms, and an idle cluster must not wait at all.

## Options

| Option | Outcome |
|---|---|
| Nagle's algorithm | Not tried. It looks at one connection, each of which is nearly idle here, and it would hold heartbeats. |
| A fixed hold | Not built. It adds its full delay to an idle exchange. |
| A rate limit per session | Not built. The cost is the sum over all sessions, so the right limit would depend on the node count. |
| A token bucket per loop; when it is empty, all sessions wait for one timer | Chosen. The hold grows with the number of active sessions, up to `max-hold-micros`. |

## Numbers

Simulated time and network. One loop sends 200-byte messages, with Poisson arrivals, to 24 peers:
one of two loops at 48 nodes. The budget is 3,000 writes a second. Writes are counted as distinct
arrival times, which overcounts by up to 7%.

| Messages/s | Longest hold | Writes/s | One-way p50 | p99 |
|---|---|---|---|---|
| 1,000 | any | 1,070 | 0.04 ms | 0.8 ms |
| 12,000 | 0 | 11,556 | 0.04 ms | 0.7 ms |
| 12,000 | 1 ms | 9,328 | 0.5 ms | 1.7 ms |
| 12,000 | 2 ms | 7,625 | 1.0 ms | 2.5 ms |
| 12,000 | **4 ms** | 5,285 | 2.0 ms | 4.3 ms |
| 12,000 | 8 ms | 3,153 | 3.8 ms | 8.0 ms |
| 40,000 | 0 | 33,627 | 0.04 ms | 0.8 ms |
| 40,000 | 2 ms | 11,253 | 1.0 ms | 2.6 ms |
| 40,000 | **4 ms** | 6,060 | 2.0 ms | 4.5 ms |
| 40,000 | 8 ms | 3,340 | 3.9 ms | 8.0 ms |

With 4 ms, 7 hops add 14 ms on average and 28 ms at worst. With 8 ms the worst case alone exceeds the
target. So the default is 4 ms, although the loop then stays at twice its budget. The CPU saved on
real machines is not measured, nor are flushes aligned with group commit.
