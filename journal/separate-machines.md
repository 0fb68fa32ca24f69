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
| A client that a failure moved draws again, once, after 3 to 6 s of backlog | Chosen. It costs nothing while the cluster keeps up. |

The gain is not proven on real machines. In the rerun, clients were on three or four nodes at the two
times that were sampled, but the rate was lower than before: one server had 37% steal time.

A wrong guess on the way: one load process lagged from 60 s to 105 s in both runs, exactly after the
workload's first reshuffle. The reshuffle costs nothing. More likely its heap grew past the part that was
touched at the start, at the 200 MB/s that first touches allow. Later runs fixed the heap's size.
