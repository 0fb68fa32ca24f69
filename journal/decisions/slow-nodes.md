# Leaders leave slow nodes

Superseded by [node-delay.md](node-delay.md).

## Problem

After [coalescing](coalescing.md), 48 machines at 150,000/s had a delivery p50 of 55 ms and a p99 of 125 to 200 ms. Timing
each step on each node showed where the tail came from. A replication round had a p99 of 12 to 25 ms on most leaders, and
of 80 ms or more on a few. Those were of two kinds:

- Machines whose host withheld 0.5 to 1.5 of their 4 cores. They changed from minute to minute.
- Machines that moved over 100 MB/s: the leader of the busiest stream, and the gateways of the two observers.

One such leader takes part in 4% of the exchanges. It delays far more, because a busy stream always has a transaction that
waits for it, and the stream's later records wait for that one.

A wrong guess: the busiest stream's leader was expected to be the whole problem, and balancing by record rate the cure. In
one run its round had a p99 of 28 ms, while a node with average traffic and a busy host had 87 ms.

## Options

| Option | Verdict |
|---|---|
| The controller balances by record rate | Not built. It cannot see a slow host or a busy gateway. |
| Use loop utilization, or steal time | Not built. The slow nodes' processes used under 0.8 cores; the time went to the network's threads and to the host. |
| Use the round trip of the probes that every node already sends | Chosen. It includes every cause, and costs no packet. Healthy nodes measured 6 to 9 ms, and slow ones 13 to 22 ms. |
| Move clients away from slow gateways too | Built and run, then dropped. It moved a few clients in a minute, with no visible gain, and [gateways balance by bytes](gateway-balance.md) now. |

A leader decides alone, among its own followers, so no replica moves and the controller is not involved. On 3 nodes the rule
cannot fire: each node's mean includes the others' delay, so it never reaches twice theirs.

## Measured

One cluster at 150,000/s, with the rule switched on under load. Figures are from the clients of 2 of the 12 load machines, in 16 s steps.

| | Delivery p99, ms | Highest node delay, ms |
|---|---|---|
| Off | 130, 104, 99 | 22, 16, 16 |
| On | 99, 96, 96, 94, 93, 93, 98, 110 | 14, 13, 13, 13, 12, 13, 12, 17 |

About 20 partitions moved. That gain is within the drift of the hosts, and it is one run. The same cluster then carried
250,000/s with an acknowledgement p99 of 130 to 160 ms in most seconds, and about 330,000/s at most. Two earlier clusters without
the rule had backlogs from 200,000/s on, and carried 250,000 to 300,000/s. They were other machines and an older build, so this
suggests a gain and does not prove one.

The rule is active only above 1,000 records a second per loop, which the simulator's seeds do not reach. They cover
leadership transfers, and `NodeDelaysTest` covers the choice.

## The log writer ran at low priority

`top` on a slow machine showed the log's writer with a nice value of 8. Recovery runs on a background worker, that worker
opened the log, and a thread inherits its creator's priority. So every commit waited for a thread that yielded to all others.
The log's threads are now started by a thread of normal priority. The gain was not measured apart.
