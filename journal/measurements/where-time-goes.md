# Where the time goes

## Questions

Local runs have cheap packets and no stolen processors, so only separate machines can answer these:

1. Which of the cycle, the seals, the syncs and the holds buy the most latency for their CPU, and where do shorter ones begin to harm?
2. Does a rule that derives them from the machine's spare CPU reach that latency, and stay stable as the machines fill?
3. What do the changes to commits, admission and shedding gain there, against da2b78bd?

## Method

48 servers and 12 load machines had 4 cores each, in three zones, without TLS. The load was `peak` at 150,000/s with random results of 2 KB and a size retention of 8 GiB, after a warm-up of 60 s. The machines are virtual, and their traffic passes through tunnels that use their own cores. Their processors differ, and so does the time that their hosts withhold.

A throwaway patch logged each step of one exchange in 256, and each such exchange was followed backwards along its critical path, so its phases add up to its latency. A sampler on each machine recorded its clock offset, round trips, syncs and CPU.

**The limit** is seven hops and one sync: client, gateway, leader, follower and back, the other leader, gateway, client. Drawn from the round trips (p50 2.7 ms) and syncs (0.9 ms) of the first run below, it is 10.8 ms at the median and 23 ms at p99. Placement keys leave five hops, or 7.7 and 17 ms.

## Before

The first figure of each cell is from one run of da2b78bd, with 11,825 sampled exchanges. The second is from 695038bc, which has the first fixes of 0.3.1, on other machines, with 6,666. All are in ms.

| Phase | Limit | Typical | p99 | Mean in the slowest 1% | Machines' means on da2b78bd: half, 90%, last |
|---|---|---|---|---|---|
| In the client | 0 | 0.1; 0.1 | 1.1; 3.6 | 0.5; 3.1 | 0.1, 0.2, 0.2 |
| Client to gateway | 1.4 | 3.6; 3.3 | 10.6; 13.1 | 5.2; 5.8 | 3.8, 4.9, 7.3 |
| Held in the gateway | 0 | 0; 0 | 24.0; 25.4 | **29.0; 30.3** | 0.5, 1.1, 1.3 |
| Gateway to leader | 1.4 | **7.4; 6.6** | 19.7; 13.6 | 12.9; 12.7 | 7.5, 9.6, 11.1 |
| Held in the leader | 0 | 0; 0 | 19.0; 16.0 | 7.0; 10.3 | 0.4, 0.7, 1.7 |
| Until the entry is sealed | 0 | 0.2; 0.2 | 2.6; 1.9 | 1.0; 0.5 | 0.3, 0.6, 0.8 |
| Replication | 3.6 | **10.2; 8.2** | 29.1; 20.3 | 24.2; 13.8 | 11.7, 14.2, 18.0 |
| Votes | 1.4 | **6.0; 5.2** | 17.3; 14.8 | 9.2; 6.0 | 6.9, 8.3, 10.7 |
| Behind earlier records of the stream | 0 | 0; 0 | 19.8; 13.2 | 12.5; 9.0 | 0.7, 1.2, 2.3 |
| Leader to gateway | 1.4 | **6.1; 5.3** | 16.2; 11.8 | 11.7; 10.8 | 6.2, 7.6, 9.7 |
| Gateway to handler | 1.4 | 1.9; 1.7 | 8.0; 19.3 | 5.7; 7.8 | 2.3, 2.6, 2.9 |
| **All** | **10.8** | **37.8; 33.3** | **89.7; 79.4** | | |

**What the machines did.** On da2b78bd, the servers used 25 of their 192 cores, the tunnels and kernels 48, the hosts withheld 9, and 106 were idle. On 695038bc that was 26, 39 and 2, and the rest idle. The median machine wrote 27 MB/s.

**What an exchange waited for.** Of the mean on da2b78bd, about 10 ms are the network, 0.9 ms the disk and 0.5 ms computing. The other 29 ms are waits: 16 for the holds and cycles of three hops between nodes, 8 in replication, 3 at the client's two hops, and 2 for order.

**Why the last ones were last.** They waited for other transactions. On 695038bc, 43% of the slowest 1% took two replication rounds, against 18% of all, and 30% had a predecessor, against 4%. No one machine made the tail.

That cluster had no fault, and its hosts withheld only 3 cores. Yet 22 nodes counted as slow after 260 s, and clients had reconnected 412 times.

So the machines mostly waited, and the work was on how they coordinate: [shorter intervals](../decisions/headroom.md), the waits for other transactions, and the moves.
