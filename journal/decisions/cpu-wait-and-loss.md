# CPU wait and packet loss

This extends [the measure of a node's delay](node-delay.md), which had three gaps.

| Gap | How we knew |
|---|---|
| A starved node looks fast without work | On [48 machines](../measurements/cycle-on-48-machines.md), 13 nodes became slow four or five times in 110 s. |
| A starved node sheds too late | A node that was stopped for 70% of the time became slow after 2.4 s, with 30 MB in flight. Its iterations then took up to 1.5 s, and deliveries up to 5 s, or 13 s on a busy host. |
| Packet loss is invisible | With 3% of loss the p99 was 0.2 to 0.6 s, and the node kept its work. |

## A measure that does not depend on the load

| Option | Verdict |
|---|---|
| Timer lateness | It is part of the delay already. A host wakes a nearly idle guest promptly. |
| A longer backoff alone | Kept for causes that nothing measures. Each return still costs a slow period. |
| Spin on all cores before a return, and count the gaps | Not built. It covers every cause, but has no median to compare with unless all nodes spin. |
| Waiting time divided by waiting and running time | Chosen. Under a fair scheduler this ratio depends on the competitors more than on the node's own demand. |

Three sources give that ratio, and the node takes the highest. `/proc/stat` has a hypervisor's steal time. `/proc/thread-self/schedstat` has the wait behind other processes. The duration of a
thread's iterations minus its CPU time has stopped processes, collections and page faults. A tenth of a core is added to the demand, because an idle thread's wake-ups take as long as its work.

Six nodes on shared cores measured 2% on 9 cores, 8 to 20% on 6, and 30 to 39% while those were saturated. Their differences stayed under 20 points. The stopped node had 46% against 2% after 1.2 s.

CPU wait blocks a return, and replaces the second of evidence, since two independent signals agree.
That second had been counted in ticks, which a starved loop stretches. It also lifts the limit of 75% utilization: a node with a third of its CPU limits the rate more than its absence does.

## On 48 machines

With that rule (ae63e61b), runs of about 100 s had 23 to 28 slow periods instead of four or five on each of 13 nodes. With placement keys and 96 partitions the windows' p99 was 63 to 230 ms, against up to 4.4 s on other hosts before.
The ratio does hold up without work: slow nodes still had 40 to 75% of steal time, at about half of their earlier demand.

Two weaknesses remained. The nodes' reports during two runs show the first:

| CPU wait of a node that was not slow | Reports | Median delay, ms |
|---|---|---|
| Under 10% | 142 | 8 |
| 10 to 29% | 197 | 9 to 10 |
| 30 to 39% | 46 | 12 |
| 40% or more | 51 | 13 to 14 |

The upper quartile hardly rises with steal time, so about five such nodes led at any time. Second, most nodes that returned after 15 s without starvation were slow again within 2 to 40 s.

We replayed rules on each second's steal time of five runs. The replay is short, and ignores that work raises a node's share.

| Slow after | Return after | Changes per minute | Slow nodes | Working nodes above 40% |
|---|---|---|---|---|
| 30 points above the median for 2 s | 15 s | 10.8 | 15.8 | 1.8 |
| The same | 45 s | 8.0 | 16.7 | 1.8 |
| 20 points for 3 s | 15 s | 15.2 | 18.7 | 1.2 |
| The same | 60 s | 6.8 | 21.2 | 1.1 |
| 20 points for 1 s | 30 s | 13.6 | 23.6 | 0.6 |

So 20 points for 2 s now suffice without a high delay, and the return takes 45 s. This replaced a lower limit on the delay of starved nodes. The last row fills the limit of 24 slow nodes, which would keep
a worse node from shedding, so this rule stops at 40% of the nodes. It also needs a median utilization of at most 50%, because a busy node's own threads raise its wait.

At 300,000 exchanges a second, a third problem appeared. Nodes that had inherited from two neighbors used 1.5 to 1.9 cores instead of 0.55, and became slow without much steal time. They shed everything, and about nine
neighbors in the ring passed that work around for two minutes. A node that inherited work has made busy now keeps it unless it is starved, a slow node prefers a successor that is not busy, and the median utilization omits idle slow nodes.
Refusing a busy successor altogether was rejected on paper, because the starved leader has even less capacity. Balancing leaderships by their load is not built.

## A timer in phase with the quota

A node that was stopped for 70 ms of every 100 measured a delay of 6 ms, and kept its work for up to 10 s. Its tick of 100 ms had locked onto that period, which is also the default period of a CPU quota in Linux.
One peer whose probes arrive while the node runs then gives a normal minimum. Lateness now comes from a timer at a random offset in each tick.

## Packet loss

**The wrong guess** was that a higher quantile of the round trips would show it. We logged every probe during 15 s of 3% loss. The four replica links of that node had one sample above 80 ms among about 300.
They carry so many packets that TCP repairs a loss within a round trip. The stalls of 200 ms must have been on its quiet connections, to clients and to other nodes.

The kernel counts retransmissions for each socket, and `DelayProbe` now carries each end's rate. A loss of 1% counts as 10 ms of a link's delay, so the minimum over the links and the comparison with the median apply unchanged.
The rate averages over 500 packets instead of a time, because a follower's links to other followers carry only 15 packets a second, and would often show no loss. Netty does not expose the kernel's count of sent packets, so it is estimated from flushes and bytes.

A lower retransmission timeout for each socket needs Linux 6.15, and was not tried: on starved hosts it would fire without any loss.

In [three runs each](../../docs/reference/performance.md#a-slow-node), all four faults now end within 4 s. At 45,000 exchanges a second, a stopped node shed after 1.2 s, and the worst delivery was 1.7 s. One run before that, with the same rule, still had 5.3 s,
while its metrics were being polled; the cause was not found.

## Congestion of all machines

In the simulator, six nodes with links of 2 MiB/s each committed 12 MiB. Three became slow, with delays of 1.8 to 6.3 s against medians of 0.4 to 2.5 s. No node is slow now above a baseline of 200 ms.
One still was, against a median of 71 µs: a node without a responsive peer had reported a delay of 0. Such a node no longer counts as available.

Heartbeats still time out in that run, and cause about 160 elections. Keeping a peer alive while its echoes advance, however old they are, was not built.
