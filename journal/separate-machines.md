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
| A client that a failure moved draws again, once, after 3 to 6 s of backlog | Chosen then, and since replaced: see [gateway-balance.md](gateway-balance.md). |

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

Both single-machine runs needed a loop that deleted quarantined data. `bench` now deletes it at a node's
next restart. Five nodes and a rollback's copy share one disk there, so no node's reserve protects it:
give the soak 40 GB.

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
| 8942, 88736 | A follower's applied index falls behind without bound under steady load: 4,509 of 8,401. Both have a cache of at most 7 streams and slow disks. Nothing slows the leader for it. | Fixed: [follower-limits.md](follower-limits.md) |
| 6518 | A node is still draining after its drain was cancelled, probably by a late copy of the request. | Fixed: [duplicate-requests.md](duplicate-requests.md) |

The twelve pass on that commit with the fixes. Later runs are in [simulator.md](simulator.md).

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

The guess in [coalescing.md](coalescing.md), that a longer hold must cost latency, is wrong where packets are
this expensive. The default is unchanged, because the last row is one run, ended before its final check, and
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
