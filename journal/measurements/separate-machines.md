# Runs on separate machines

Everything else in this journal was measured on one machine or in the simulator. These runs used
virtual machines, to find what loopback hides.

## The machines

AMD EPYC virtual machines with 1 to 8 cores and 4 GiB per core. Their network is a tunnel that runs on
the machine's own cores, with a round trip of 2 ms or more and an MTU of 60,000 bytes. On a loaded
machine the tunnel uses as much CPU as the server, or more. The hosts are shared: steal time was 1 to
37%, and processors differ by up to a factor of 2. Each figure is one run unless stated otherwise.

## Faults

Five servers and two load machines, of 2 cores each. The traffic was that of `soak.json` with 30,000
agents, at 8,000/s for 330 s, with a size retention. That is about two thirds of what these machines carry.

| Fault | Result |
|---|---|
| Two nodes cut from three, 12 s | Last acknowledgement on the minority side 0.87 and 0.95 s after the cut |
| The three cannot send to the two, 10 s | 0.99 and 0.93 s |
| One node cannot send, 10 s | 0.09 s |
| One node cut off, 10 s | 0.02 s; the others' worst delivery took 1.4 s |
| One link cut, 15 s | Commits continued, and the backlog of the earlier cuts shrank |
| One disk at 20 operations a second, 20 s | The node reported the stall after 3 s; worst delivery 1.7 s |
| One clock 2 hours ahead, then another 2 hours behind | No visible effect |
| Power loss on one node (unsynced writes dropped) | Worst delivery 2.9 s, including its return |
| Power loss on all nodes, twice | Commits resumed about 6 s after the restart |
| Another program fills one disk to the last byte | `DISK_FULL` refusals; then a flush of the store failed and the node exited. It rejoined after a restart. |

All 2,671,923 exchanges were acknowledged, with no violation. The second read covered 28% of the stored
records, and 3,047 of 32,768 buckets were left out of the comparison of sums because of retention.

The minority figures come from clients on the minority machines, pinned to their own node, that
submitted 200 single-stream transactions a second to all partitions. They were served again 0.6 to 0.8 s
after the network healed. With two of five nodes cut off, the rate fell to a tenth, because two of the five
replica sets had no majority. Backlogs then took a minute or two to drain, so the run's p99 is 72 s.

## Clients collect on the oldest nodes

The first soak ran on five servers of 4 cores, with a random fault about every 13 s. After 3 minutes some
clients had a backlog that never drained, while the others saw 100 ms. After 14 minutes all 10 connections
of the load machine that was inspected went to two nodes: the two with the longest uptime.

A client leaves a failed gateway and never returns, so every fault moves clients towards the survivors. A
rolling restart does the same. One machine never shows it, because there a gateway has no network limit.

| Option | Verdict |
|---|---|
| Return to the first gateway after a delay | Not built. It delays every follow a second time after each fault, also when nothing is overloaded. |
| A gateway sends clients away when it has more than its share | Not built. It needs every gateway's load. |
| Any client with a backlog draws again | Not built. A bulk load always has one. |
| A client that a failure moved draws again, once, after 3 to 6 s of backlog | Chosen then, and since replaced: see [gateway-balance.md](../decisions/gateway-balance.md). |

The gain is not proven on real machines. In the rerun, clients were on three or four nodes at the two
times that were sampled. The rate was at first lower than before, while one server had 37% steal time. The
backlog then drained before the run ended.

A wrong guess on the way: one load process lagged from 60 s to 105 s in both runs, exactly after the
workload's first reshuffle. The reshuffle costs nothing. More likely its heap grew past the part that was
touched at the start, at the 200 MB/s that first touches allow. Later runs fixed the heap's size.

## Soak

`soak.json`, 30,000/s for 30 minutes on 5 nodes, with a size retention and seeded random faults.

| Run | Faults applied | Committed | Result |
|---|---|---|---|
| One machine of 8 cores, data in tmpfs | 128, of which 23 on disks | 30,006/s, all 54 million | No violation. Delivery p50 44 ms, p99 27 s, worst 67 s. |
| The same on its disk, 24 GB free | 120, of which 18 on disks | 29,845/s for 1,700 s | **Failed.** The shared disk then filled up and all nodes exited, so the final check could not run. No violation in 127 million delivered records. |
| Five machines of 4 cores | Not counted | Below the offered rate; ended after 17 minutes | See above. No violation in the delivered records. |
| The same, with the client's second draw | 88, of which 7 on disks | 30,007/s on average, all 54 million | No violation, but a backlog for most of the run: delivery p50 66 s. Retention left only 511 of 32,768 buckets for the comparison of sums. Memory 3.2 to 3.5 GiB and 147 to 150 descriptors, both flat. |

In the tmpfs run, the maxima of each 5 minutes were flat: 1,471 to 1,515 MiB of memory (with a 1 GiB heap),
3.7 to 5.3 GiB of data and 155 to 160 descriptors on the largest node. Retention kept 8,590 of 136,199
streams out of the comparison of sums. That machine's CPUs were saturated after each restart, hence its
p99. tmpfs does not test durability.

Both single-machine runs needed a loop that deleted quarantined data. `bench` now deletes it
by itself. Five nodes and a rollback's copy share one disk there, so no node's reserve protects it:
give the soak 40 GB. [rebuild-disk-use.md](../decisions/rebuild-disk-use.md) has a later run, and why the logs grow.

## 100,080 simulator seeds

240 machines ran 417 seeds each in a few minutes, with 31 million commits, at the commit "Record the Python
client's measurements and the packaging decisions". 132 counted paths were reached. The rarest were
`session.tunnel_gap` (2 seeds) and `replication.snapshot_abandoned` (3). 15 seeds failed.

| Seeds | Cause | State |
|---|---|---|
| 4545, 22386, 77875, 85725 | The workload drew "different" cursor-only content for a used key, and it was equal. The duplicate answer was right. | Workload fixed |
| 67625, 80021 | Two commits set a cursor with one timestamp. The checker assumed an order without knowing their ids. | Checker fixed |
| 2072, 25538, 38215, 65228, 93699 | The final probe met a client's 8 KiB buffer while background retries still held it. | The probe waits, up to the run's timeout |
| 30665 | The bit flip's own sync triggered a pending sync failure. | Injector fixed |
| 8942, 88736 | A follower's applied index falls behind without bound under steady load: 4,509 of 8,401. Both have a cache of at most 7 streams and slow disks. Nothing slows the leader for it. | Fixed: [follower-limits.md](../decisions/follower-limits.md) |
| 6518 | A node is still draining after its drain was cancelled, probably by a late copy of the request. | Fixed: [duplicate-requests.md](../decisions/duplicate-requests.md) |

The twelve pass on that commit with the fixes. Later runs are in [simulator.md](../decisions/simulator.md).

## Up to 991 nodes of one core

`fleet.json` with a client on every machine. Figures are medians per node; CPU is in percent of a core.

| Nodes | Healthy after | Idle CPU: server, machine | Memory | Sockets | Idle data packets sent |
|---|---|---|---|---|---|
| 48 | 11 s | 5.8 (3.5 with C1 only), 17 | 620 MiB | 47 | 116/s |
| 240 | 22 s | 4.5, 17 | 700 MiB | 239 | 122/s |
| 991 | 89 s; all nodes up after 48 s | | | | |
| 985 | All up 34 s after `init`; some routes still missing after 41 s | 6.5 (C1 only), 38 | 590 MiB | 982 | 217/s |

Times count from the start of the processes unless stated. Idle figures were taken within a minute of
forming, so they include compilation. Memory follows from the machine's 4 GiB. Up to 240 nodes every pair had
exactly one connection. At 985, 22 of 113,609 sampled pairs had two sockets when idle, and 4 under load; the
count cannot tell a dial in progress from a session.

1,000 machines was the limit, and 9 were busy with the soaks. 71 of the machines had more cores, with the
server and its client pinned to one. Above 240 nodes the machines' network itself failed in part: 4 to 42
machines had lost links to many others, so those runs include relayed sessions.

| Nodes | Settings | Per node | Data packets sent | Delivery p50, p99 |
|---|---|---|---|---|
| 48 | Default | 150/s | 1,765/s | 136, 399 ms |
| 48 | C1 only | 150/s | 1,615/s | 133, 319 ms |
| 48 | C1; 300 packets/s, hold 10 ms | 150/s | 1,258/s | 155, 397 ms |
| 48 | C1; hold 20 ms, sync interval 10 ms | 150/s | 1,095/s | 174, 381 ms |
| 48 | C1 only | 75/s | 1,431/s | 84, 235 ms |
| 240 | Default, an earlier build | 150/s offered, 142/s committed | 1,432/s | 0.9 s, 26 s |

All passed the check. The machines were over 90% busy in every row, but the server took only 17 to 22%.
The rest is the cost of packets: 7 to 19 per exchange, because each log entry of a nearly idle partition
travels alone to two followers and back. Longer holds save up to a third of the packets and no latency. At
240 nodes the saturation caused 2,449 false peer timeouts and about 1,100 extra elections.

At 985 nodes one machine was lost during the run, with its share of the check, so there is no merged report.
These figures are from the progress lines of 239 clients, which found no violation in 3.8 million records.

| Offered | Committed, extrapolated | Acknowledgement p50 |
|---|---|---|
| 30,000/s | 30,000/s | 85 to 130 ms |
| The same, with one node killed, and later one paused | 30,000/s | No clear change |
| The same, with the controller's leader killed and restarted | 27,000/s for 5 s | 250 ms |
| 75,000/s | 59,000 to 74,000/s | 270 to 720 ms, rising |
| 150,000/s | 25,000 to 50,000/s | Over 10 s |

So 150,000/s at 250 ms is missed on these machines, and throughput falls under overload. Two things to try:
send to the second follower lazily, and stop an overloaded node's late heartbeats and recovery queries from
adding work.

## 48 nodes of 4 cores

`peak.json`'s agents, with the load on 16 further machines, three zones and a size retention. Delivery
latencies between load machines can be wrong by up to 25 ms, twice the bound of the clock estimate.

| Offered, 10 to 15 s each | Committed | Delivery p50 | p99 |
|---|---|---|---|
| 50,000/s | 50,000/s | 41 ms | 118 to 123 ms |
| 100,000/s | 100,000/s | 57 ms | 167 to 179 ms |
| 150,000/s | 149,000/s | 73 ms | 225 to 266 ms |
| 200,000/s | 191,000/s | 110 ms | 2.6 to 16 s |
| 300,000/s | 197,000 to 218,000/s | 0.5 to 1.6 s | 12 to 14 s |

That run passed the whole check. No rate that was tried had a p99 within 50 ms.

A second run held 149,984/s for 220 s, not the intended 10 minutes. Its timetable ended it before the final
comparison, so its figures are from the progress lines: no violation in 83 million delivered records,
acknowledgement p50 75 ms, and a median one-second p99 of 279 ms. The worst one-second p99 of a load machine
was 1.9 s around the kill of a node, 1.6 s around a pause of 3 s, and once 6.9 s with no fault.

The median server used 0.9 cores and its machine 2.5, and sent 10,900 data packets and 35 MB a second. The
busiest sent 114 MB/s, and one machine lost 1.5 cores to steal time. So the median node is far from its limit.
The slowest node probably sets both the tail and the rate, but no profile was taken.

### Coalescing

Acknowledgement latencies from the progress lines, as the median of each load machine's one-second figures.
Each row is a newly started cluster, with 10 to 15 s per rate.

| `max-hold-micros`, `packets-per-second` | p50, p99 at 100,000/s | At 150,000/s | Data packets per node |
|---|---|---|---|
| 0 | 71, 164 ms | 101, 635 ms, with a growing backlog | 14,700/s |
| 4000, 3000 (default) | 62, 178 ms | 77, 240 ms | 10,900/s, from the long run |
| 8000, 1000 | 63, 117 ms | 68, 143 ms | 6,900/s |

The guess in [coalescing.md](../decisions/coalescing.md), that a longer hold must cost latency, is wrong where packets are
this expensive. The default was then left unchanged, because the last row is one run, ended before its final check, and
was not tried on one machine. The first two packet counts were not taken at the same point of a run.

### Fewer machines

Three clusters at the same time, with default settings and 10 s per rate. All passed the whole check. Each
cell is the rate and the worse delivery p99 of two windows. None was saturated, except perhaps 12 nodes.

| Nodes | 1,000/s per node | 3,000/s per node | 6,000/s per node |
|---|---|---|---|
| 6 | 6,000/s, 61 ms | 18,000/s, 66 ms | 36,000/s, 95 ms |
| 12 | 12,000/s, 51 ms | 36,000/s, 67 ms | 71,000/s, 586 ms |
| 24 | 24,000/s, 68 ms | 72,000/s, 78 ms | 143,000/s, 219 ms |

So 96 cores carry nearly 150,000/s with the same p99 as 192. Kafka was not run on these machines.

## After the coalescing, admission and leader changes

[coalescing.md](../decisions/coalescing.md), [slow-nodes.md](../decisions/slow-nodes.md) and [overload.md](../decisions/overload.md) have the changes and their own
measurements. The runs below have default settings unless stated otherwise.

### 48 machines of 4 cores

One run at `809b1d5`: `peak`'s agents, three zones, the load on 12 further machines, and a retention of 48 GiB. The clock
estimate's error bound was 30 ms. All 126.7 million exchanges were acknowledged, and the check found no violation. Its second read
covered 7% of the stored records, and retention kept 1,353 of 5,461 buckets out of the observers' comparison.

| Offered | Committed | Delivery p50 | p99 of the 5 s windows | Worst delivery |
|---|---|---|---|---|
| 150,000/s for 10 minutes | 149,991/s | 62 ms | Median 112 ms, lowest 93 ms; 10 of 120 windows had 1.2 to 22 s | 24 s |
| The same, one node killed | 150,000/s | 58 ms | 118 ms | 0.51 s |
| The same, one node paused for 3 s | 150,000/s | 61 ms | 578 ms, then 124 ms | 1.03 s |
| 250,000/s for 30 s | 250,000/s | 72 to 77 ms | 160 to 397 ms | 1.8 s |
| 450,000/s for 30 s | 322,000 to 374,000/s | 0.3 to 0.7 s | 22 to 41 s | 44 s |

At 150,000/s the median server used 1.1 cores and its machine 2.2, and sent 6,400 packets and 36 MB a second. The busiest sent
69 MB/s. Before the changes those figures were 10,900 data packets alone and 114 MB/s, and the cluster saturated near 200,000/s.

So the p99 of 50 ms is missed by a factor of two. Even the median is above it: an exchange crosses seven or more hops of at
least 1 ms, and waits for coalescing on three of them, because shorter holds saturate these machines. The median is also 6 ms
higher than in the run of [slow-nodes.md](../decisions/slow-nodes.md), an earlier build on other hosts. The nodes' delays were not recorded here.

**Not explained at the time.** The first two have one cause, and the second is misattributed: see [catch-up-convergence.md](../decisions/catch-up-convergence.md).

- The ten bad windows were 25 to 80 s into the 10 minutes. Acknowledgements stayed normal, so follows with over 1% of the
  records were behind, by up to 24 s. A very busy stream whose follow left the live path after a client or a leader moved, and then
  caught up at the throttled rate, would look like this. Nothing was recorded that could confirm it.
- Under 450,000/s, 1,565 follows fell so far behind that retention trimmed their next record, and they ended with that error.
  4.4 million records were therefore never delivered to their agents.
- 15 to 25 s after the pause, the clients of one load machine had acknowledgements of up to 1.5 s, and the worst delivery was 2.2 s.

### 6, 12 and 24 machines of 4 cores

`peak`'s agents, 15 s per rate, with a size retention and the load on 3, 4 and 6 further machines. Each cell has the highest
delivery p50 and p99 of three windows. The check passed on 12 and 24 machines; 24 ended with a backlog that was never submitted.
The servers of the 6 were stopped before the final comparison, so that row has acknowledgement latencies, as medians of the
progress lines, and only the checks of delivered records.

| Machines | 1,000/s per node | 3,000/s per node | About 6,000/s per node | Highest rate |
|---|---|---|---|---|
| 6 | 6,000/s: 28, 41 ms | 18,000/s: 36, 52 ms | 36,000/s: 42, 81 ms | 64,000/s; 54,000/s at 54, 175 ms |
| 12 | 12,000/s: 28, 56 ms | 36,000/s: 35, 55 ms | 72,000/s: 41, 101 ms | 100,000 to 120,000/s |
| 24 | 24,000/s: 40, 92 ms | 72,000/s: 49, 150 ms | 150,000/s: 105 ms, and 0.2 to 9 s | About 200,000/s |

The 9 s belong to exchanges that were due just before the next, higher rate. So 96 cores carry 150,000/s with no reserve, and 48 do
not. The latencies on 24 machines are worse than in the earlier run at 72,000/s (78 ms). These were other hosts, and the two
builds were not alternated, so a loss from the longer hold at that size is possible.

### Kafka on the same 6 machines

With fsync, and the settings that were tuned on one machine. Each load machine drove its own topic, for 10 to 20 s per rate.
Ranges are over the three load machines.

| Offered | Settings | Committed | Delivery p50 | p99 | Broker cores, in all |
|---|---|---|---|---|---|
| 18,000/s | As tuned | 18,000/s | 47-89 ms | 121-169 ms | 4.3 |
| 36,000/s | As tuned | 36,000/s | 70-87 ms | 129-235 ms | 4.5 |
| 72,000/s | As tuned | 60,500/s | 1-14 s | 1.5-19 s | 2.6 |
| 150,000/s | As tuned | 77,000/s | 15-25 s | 22-43 s | 2.7 |
| 72,000/s | 6 partitions per topic, 4 producer groups | 72,500/s | 211-477 ms | 1.3-1.6 s | 4.2 |
| 72,000/s | 6 partitions, 2 groups, a commit every 50 ms | 72,800/s | 76-148 ms | 0.14-1.0 s | 4.6 |

Kafka has the higher rate there, and Tandem the lower latency. Two attempts at tuning raised Kafka's rate, so more would
probably raise it further. Its followers also run inside the load process, so it sends no records to observers.

### 195 and 600 machines of one core

`fleet.json` with 300 agents and one client per machine. The 600 ran with only the C1 compiler. 1,000 machines were not run again.

| | 195 | 600 |
|---|---|---|
| Healthy, after the start of the processes | 25 s | 43 to 57 s; the processes started up to 14 s late |
| Idle CPU: server, machine | 2 to 6%, 14 to 18% | 4%, 22% |
| Idle packets sent, with acknowledgements | 188/s | 208/s |
| Delivery p99 of the windows, below saturation | 322 to 395 ms at 14,600/s; 420 to 614 ms at 19,500/s | 226 to 338 ms at 30,000/s |
| Highest rate | 28,000/s | 56,700/s |
| With 250/s per machine offered | 26,500 to 28,700/s | 51,000 to 52,700/s |
| Check, with a complete second read | 2.4 million exchanges, no violation | 6.6 million, no violation |

At 30,000/s one of the 600 was killed, one paused for 3 s, and the controller's leader killed. The rate stayed between 29,700 and
30,200/s. The worst deliveries of the windows with these faults were 1.5 to 3 s, and the other windows had 0.7 to 2.6 s. Clock
estimates had error bounds of 50 and 164 ms, so these delivery latencies are rough.

Sampled nodes had connections with 599 addresses, and a second one with 1 to 10 of them. The count cannot tell a client from a
session. The 60 nodes whose logs were read had opened about 39 relayed sessions each, nearly all of which returned to a direct link.

At saturation the server has 20% of the core, the host withholds 22%, and the tunnel and the client take the rest. An exchange
costs 22 packets, including TCP's acknowledgements: two nodes exchange about one message a second, so none shares a packet.
The goal needs 150/s per machine, and these carry 90 to 140.

### 229 machines of one core

One run at `23f7e17` with default settings, and `fleet.json`'s traffic with 300 agents and one client per machine. Of 240 machines, 11
had lost links before any node started, and were left out. The clock estimate's error bound was 64 ms.

The cluster was healthy 24 s after the start of the processes. Ten seconds later the median server used 5.3% of its core (the
busiest 9.4%, the median machine 18%) and 622 MiB, and sent 118 data packets a second.

| Offered | Committed | Delivery p50 | p99 of the 5 s windows | Worst delivery |
|---|---|---|---|---|
| 11,450/s, which is 50 per machine | 11,700/s | 100 ms | 692 ms, in the first window | 4.8 s |
| The same, the next 5 s | 11,400/s | 95 ms | 342 ms | 0.7 s |
| The same, with a kill, a pause of 3 s and the kill of the controller's leader, 10 s apart | 11,300 to 11,500/s | 69 to 90 ms | 287 to 733 ms | 5.4 s |
| 22,900/s | 22,300/s | 148 to 169 ms | 1.5 and 7.2 s | 25 s |
| 34,350/s | 24,100 to 25,800/s | 0.7 to 2.2 s | 9 to 12 s | 20 s |

All 1,372,089 exchanges were acknowledged, and the check, with a complete second read, found no violation. The goal of 150/s per
machine at 250 ms is missed as before: these carry about 110, and at 50 the median machine was 79% busy, of which the server had 19.
Right after the overload, `status` listed 34 nodes that did not know every leader.

**Sessions per pair.** A session is an outgoing connection of exactly one server process, so counting those on all machines
leaves out the clients. Each machine took two samples, 5 to 8 s apart.

| When | Pairs with one connection, of 26,106 | With two or three | With two that were in both samples | Most sessions that a node reported |
|---|---|---|---|---|
| Idle | 26,106 | 0 | 0 | 228 |
| 11,450/s, after the faults | 25,945 | 5 | 0 | 227 |
| 34,350/s | 26,068 | 19 | 0 | 228 |

All 24 surplus cases involve one of the two restarted nodes, which then had 4 and 18 relayed sessions. They are probably dials that
waited for a handshake on a saturated machine; 708 or more such handshakes timed out. So a pair can briefly have more than one socket.

## After the catch-up changes

All at `23f7e17`. [catch-up-convergence.md](../decisions/catch-up-convergence.md) has the changes.

### 48 machines of 4 cores

The same run as above. All 110.3 million submitted exchanges were acknowledged, with no violation. The clock estimate's error bound was 27 ms.

| Offered | Committed | Delivery p50 | p99 of the 5 s windows | Worst delivery |
|---|---|---|---|---|
| 150,000/s for 10 minutes | 150,000/s | 54 ms | Median 91 ms, lowest 77 ms; 6 of 120 windows had 2.4 to 4.9 s, and 4 had 0.3 to 0.8 s | 5.2 s |
| The same, one node killed | 150,000/s | 56 ms | 150 ms | 0.53 s |
| The same, one node paused for 3 s | 150,000/s | 55 ms | 676 ms, then 98 ms | 1.52 s |
| 250,000/s for 15 s | 158,000 to 221,000/s | 0.1 to 3.3 s | 5 to 37 s | 49 s |
| 450,000/s for 15 s | 284,000 to 318,000/s | 4 to 16 s | 32 to 40 s | 42 s |

The six bad windows are one episode, 545 to 575 s in. It began with 10 s in which acknowledgements took 0.8 s at p99, for an unknown reason. Follows then
lagged by up to 5 s and caught up 20 s later. So falling behind now ends, but still takes long for the busiest streams. One follow was ended by
retention, with 221,582 undelivered records. Every window of the 10 minutes had a worst delivery far below the 20 s that retention keeps, so that was probably in the overload. The earlier run carried 250,000/s, and this one
did not. The median server used 1.1 cores at 150,000/s, and two machines lost over half a core to steal time.

### 6, 12 and 24 machines, twice

The first runs used the machines of the 48, after their 12 minutes of writing, and the second new ones. The load was on 3, 3 and 6 further machines.
No run had a violation. Each cell has the median p50 and the range of the p99 of three windows.

| Machines | Run | 3,000/s per node | About 6,000/s per node | Highest 5 s |
|---|---|---|---|---|
| 6 | 1 | 38 ms; 108 to 291 ms | 250 ms; 3.7 to 5.3 s | 62,000/s |
| 6 | 2 | 37 ms; 95 to 107 ms | 44 ms; 197 to 729 ms | 51,000/s |
| 12 | 1 | 38 ms; 62 to 332 ms | 47 ms; 0.2 to 16 s | 95,000/s |
| 12 | 2 | 45 ms; 79 to 122 ms | 101 ms; 18 to 50 s | 66,000/s |
| 24 | 1 | 44 ms; 74 to 80 ms | 62 ms; 165 to 905 ms | 232,000/s |
| 24 | 2 | 47 ms; 109 to 336 ms | 71 ms; 2.7 to 8.8 s | 203,000/s |

Kafka ran on the same 6 machines after each, with 6 partitions per topic, 2 producer groups and a commit every 20 ms. At 18,000/s its p50 was 177 to 299 ms and
its p99 0.6 to 1.1 s, and it saturated near 55,000/s. That is far worse than its earlier runs, with a commit every 50 ms, so it is not Kafka at its best.

Most of these are worse than at `809b1d5`, and the unthrottled urgent fetches were the obvious suspect. So two sets of 12 machines ran both builds, in opposite order.

| Machines | Build | p99 of the windows at 72,000/s | Committed of 100,000/s |
|---|---|---|---|
| Set A | `7ba0ea7`, first | 0.1, 1.2, 17, 17 s | 69,000/s |
| Set A | `23f7e17` | 0.1, 0.1, 0.3, 5 s | 65,000/s |
| Set B | `23f7e17`, first | 279, 228, 162, 98 ms | 100,000/s |
| Set B | `7ba0ea7` | 63, 61, 94, 85 ms | 100,000/s |

The machines decide whether a rate is carried, and the build does not. On both sets the second run had the lower latency, so a smaller difference
between the builds is neither shown nor excluded.
