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
| Timer lateness | It is part of the delay already. A host wakes a nearly idle guest promptly. A timer of 100 ms also locks onto a CPU quota with the same period, and is then never late. |
| A longer backoff alone | Kept for causes that nothing measures. Each return still costs a slow period. |
| Spin on all cores before a return, and count the gaps | Not built. It covers every cause, but has no median to compare with unless all nodes spin. |
| Waiting time divided by waiting and running time | Chosen. Under a fair scheduler this ratio depends on the competitors more than on the node's own demand. |

Three sources give that ratio, and the node takes the highest. `/proc/stat` has a hypervisor's steal time. `/proc/thread-self/schedstat` has the wait behind other processes. The duration of a
thread's iterations minus its CPU time has stopped processes, collections and page faults. A tenth of a core is added to the demand, because an idle thread's wake-ups take as long as its work.

Six nodes on shared cores measured 2% on 9 cores, 8 to 20% on 6, and 30 to 39% while those were saturated. Their differences stayed under 20 points. The stopped node had 46% against 2% after 1.2 s.

CPU wait alone moves nothing, because a node that answers in time does no harm. It blocks a return, lowers the limit for the delay, and replaces the second of evidence, since two independent signals agree.
That second had been counted in ticks, which a starved loop stretches. It also lifts the limit of 75% utilization: a node with a third of its CPU limits the rate more than its absence does.

## Packet loss

**The wrong guess** was that a higher quantile of the round trips would show it. We logged every probe during 15 s of 3% loss. The four replica links of that node had one sample above 80 ms among about 300.
They carry so many packets that TCP repairs a loss within a round trip. The stalls of 200 ms must have been on its quiet connections, to clients and to other nodes.

The kernel counts retransmissions for each socket, and `DelayProbe` now carries each end's rate. A loss of 1% counts as 10 ms of a link's delay, so the minimum over the links and the comparison with the median apply unchanged.
The rate averages over 500 packets instead of a time, because a follower's links to other followers carry only 15 packets a second, and would often show no loss. Netty does not expose the kernel's count of sent packets, so it is estimated from flushes and bytes.

A lower retransmission timeout for each socket needs Linux 6.15, and was not tried: on starved hosts it would fire without any loss.

## Congestion of all machines

In the simulator, six nodes with links of 2 MiB/s each committed 12 MiB. Three became slow, with delays of 1.8 to 6.3 s against medians of 0.4 to 2.5 s. No node is slow now above a baseline of 200 ms.
One still was, against a median of 71 µs: a node without a responsive peer had reported a delay of 0. Such a node no longer counts as available.

Heartbeats still time out in that run, and cause about 160 elections. Keeping a peer alive while its echoes advance, however old they are, was not built.
