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

So the machines mostly waited, and the work was on how they coordinate: [shorter intervals](../decisions/headroom.md), [the waits for other transactions](../decisions/released-chains.md), and [the moves](../decisions/stable-shedding.md).

## After

A fifth set of machines ran da2b78bd and 218582d4 in turn, each as a new cluster. The load machines had 6 cores, and the new build had the trace patch. Each run scored 30 s after a warm-up of 65 s, and then 30 s with placement keys after 20 s more. CPU is that of the server processes, in µs per exchange. No run had a violation.

| Build | p50 | Median window's p99 | Worst window's p99 | CPU | Stolen cores | Reconnects | With keys: p50 | Median window's p99 | Worst window's p99 | CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| da2b78bd | 36.1 | 87 | 109 | 198 | 2.7 | 89 | 23.8 | 92 | 191 | 177 |
| **218582d4** | 31.9 | 64 | 71 | 221 | 3.5 | 66 | 17.9 | 43 | 72 | 199 |
| da2b78bd | 37.4 | 93 | 121 | 197 | 7.7 | 79 | 23.0 | 51 | 71 | 172 |
| **218582d4** | 30.9 | 58 | 87 | 220 | 5.8 | 50 | 16.6 | 34 | 35 | 197 |
| da2b78bd | 36.9 | 82 | 92 | 199 | 4.1 | 80 | 25.0 | 116 | 467 | 176 |
| **218582d4** | 33.5 | 72 | 173 | 230 | 6.7 | 47 | 18.8 | 44 | 136 | 206 |

- **Without keys, the median is 86% of the release's, which misses the floor of 80%.** The p99 is 74% at the median of the runs, but 88% in the last pair. No window was within 50 ms.
- With keys, the median is 75% and the p99 47%. Fifteen of 18 windows were within 50 ms, against at most two, and one run was on time throughout.
- The CPU rose by 12%. At the end of each run, 8 to 10 nodes led nothing, against 10 to 13.
- The first run on these machines still had [the reverted hold for outcomes](../bugs/recovery/offset-changes-after-recovery.md) (3d8809bb). It had a p50 of 36.4 and a p99 of 102 ms, or 19.8 and 55 with keys, while the hosts withheld 8.3 cores. That is one run, but it suggests that the hold costs more than the simulator's 5 ms.
- The last pair went on with real tool results. At 300,000/s, the windows' p99 was 117 to 248 ms, against 131 to 155 for the release. Offered 450,000/s, the new build carried 411,000 to 447,000/s, and the release 349,000 to 407,000/s, both with a backlog.

This table is from the last run without keys, which was the slowest of the three. It has 11,807 sampled exchanges, in ms. Its round trips (2.9 ms) and syncs (0.8 ms) give a limit of about 11 ms, so the median is three times the limit.

| Phase | Limit | Typical | Mean | p99 | Mean in the slowest 1% | Machines' means: half, 90%, last |
|---|---|---|---|---|---|---|
| In the client | 0 | 0 | 0.1 | 0.5 | 2.7 | 0.1, 0.2, 0.3 |
| Client to gateway | 1.5 | 2.9 | 3.3 | 11.4 | 9.4 | 3.0, 4.7, 6.7 |
| Held in the gateway | 0 | 0 | 0.1 | 0.1 | 6.1 | 0.1, 0.4, 0.7 |
| Gateway to leader | 1.5 | **6.6** | 7.0 | 21.1 | **19.5** | 6.6, 8.7, 10.5 |
| Held in the leader | 0 | 0 | 0.5 | 19.1 | 9.0 | 0.4, 0.8, 1.9 |
| Until the entry is sealed | 0 | 0.5 | 0.7 | 3.7 | 2.9 | 0.7, 0.9, 1.5 |
| Replication | 3.7 | **9.0** | 10.5 | 29.8 | **23.7** | 9.5, 13.8, 16.0 |
| Votes | 1.5 | **4.8** | 5.1 | 17.4 | 9.5 | 6.1, 8.0, 8.9 |
| Behind earlier records of the stream | 0 | 0 | 0.9 | 18.4 | **16.5** | 0.7, 1.5, 3.2 |
| Leader to gateway | 1.5 | **5.3** | 5.8 | 16.6 | 12.0 | 5.6, 7.3, 8.6 |
| Gateway to handler | 1.5 | 1.5 | 1.9 | 7.3 | 7.4 | 1.9, 2.2, 2.2 |
| **All** | **11** | **33.4** | 35.9 | **81.4** | 119 | |

**What the machines did.** The servers used 34 of their 192 cores, and the tunnels and kernels 63. The hosts withheld 7, and the kernels counted 79 as idle. The median machine wrote 30 MB/s and sent 46 MB/s in 12,500 packets.

**Why the last ones were last.** The gateway's hold has nearly left the tail, which is now spread over all hops. Of the slowest 1%, 38% took two rounds, against 18% of all. The two busiest machines were most often the cause: their loops used about 0.8 cores, and waited about as long for one.

## Release 0.3.1

The final code (4bbd198a) ran once on a sixth set of machines, with the trace patch, without retention, and with load machines of 4 cores. The benchmark had a p50 of 31 ms, and a p99 of 58 to 75 ms in its six windows. The table has 13,091 sampled exchanges, in ms. The round trips (3.0 ms) and syncs (0.9 ms) give a limit of about 11 ms.

| Phase | Limit | Typical | Mean | p99 | Mean in the slowest 1% | Machines' means: half, 90%, last |
|---|---|---|---|---|---|---|
| In the client | 0 | 0 | 0.1 | 0.5 | 0.1 | 0.1, 0.1, 0.1 |
| Client to gateway | 1.5 | 2.8 | 3.0 | 7.6 | 4.5 | 2.8, 3.5, 5.2 |
| Held in the gateway | 0 | 0 | 0.1 | 0.1 | 3.0 | 0.1, 0.2, 0.3 |
| Gateway to leader | 1.5 | **5.9** | 6.1 | 15.4 | **11.2** | 5.8, 6.8, 8.9 |
| Held in the leader | 0 | 0 | 0.4 | 16.1 | **10.7** | 0.3, 0.7, 1.1 |
| Until the entry is sealed | 0 | 0.6 | 0.8 | 3.4 | 2.0 | 0.8, 0.9, 1.0 |
| Replication | 3.9 | **8.3** | 9.5 | 23.3 | **17.9** | 9.0, 11.1, 13.8 |
| Votes | 1.5 | **4.4** | 4.6 | 14.9 | 7.5 | 5.5, 6.9, 8.0 |
| Behind earlier records of the stream | 0 | 0 | 1.3 | 17.2 | 7.4 | 1.2, 2.0, 2.6 |
| Leader to gateway | 1.5 | **4.7** | 5.1 | 13.0 | 7.1 | 4.8, 6.1, 8.5 |
| Gateway to handler | 1.5 | 1.5 | 1.7 | 5.3 | 3.3 | 1.7, 2.0, 2.1 |
| **All** | **11** | **30.9** | 32.7 | **63.8** | | |

**What the machines did.** The servers used 31 of their 192 cores, which is 206 µs for each exchange. The tunnels and kernels used 66, the hosts withheld 5, and 79 were idle. The median machine wrote 34 MB/s, and sent 45 MB/s in 13,600 packets.

**Why the last ones were last.** They waited for other transactions. Of the slowest 1%, 38% took two rounds, against 19% of all, and 34% had a predecessor, against 5%. Two of the three machines with the longest round trips had the longest phase in about a fifth of them.

The figures lie within those after the speed work, so the later fixes cost nothing that one run can show. **No window was within 50 ms,** and the median is 2.8 times the limit. The same run went on through [a power loss](power-loss-on-48-machines.md).

## What stands in the way

1. **Packets.** Three hops run between any two nodes, and they take about 12 ms more than their limit. Shorter holds [do not help](../decisions/headroom.md#wrong-guess-holds-of-4-ms-are-the-optimum): from 476,000 to 736,000 packets a second, the round trip rose from 3.9 to 5.2 ms. Placement keys remove two of those hops, and 14 ms. Routing over a grid of 12 links would, by arithmetic, cost as much in its second hop as it saves, and was not built.
2. **Idle cores are not available to a waiting thread.** A loop waits in the run queue for 0.2 to 0.9 s per second although 1.6 cores are idle, and a priority only moves that wait into the tunnels.
3. **Uneven work.** A node that inherits from slow neighbors leads twice its share, and may have two clients as well. The balance of clients ignores leaderships.
4. **Busy inboxes still take two rounds,** because one round would let [any slow node block them](../decisions/released-chains.md).
