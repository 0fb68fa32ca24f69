# Faults and measurements on real processes, without root

## Cutting a node off

`isolate` must be silent, must leave clients connected, and should work for any user.

| Option | Why not |
|---|---|
| Firewall rules or network namespaces | Need root, and a killed run leaves rules behind |
| A switch in the server | Test code in the product, and it bypasses the real transport |
| A proxy that reads the role in `HELLO` | Tells peers from clients, but not which peer dialed, and clients pay for the extra hop |
| A proxy for peers only | Chosen |

Nodes advertise the proxy, and clients are pinned to the real addresses. The proxy finds the dialing node
from the owner of the source socket in `/proc`, so it knows nothing of the protocol. It holds bytes and
closes rather than dropping them, as TCP does across a cut. Unlike packet loss, dials still complete.

## Counting connections

The first version counted every established socket between two nodes. A 5-node run with `isolate` reported
3 for one pair. The likely cause was dials that a kernel had completed and nobody answered, which also happens
with a paused node. A connection now counts once it has received a byte. A 3-node run with a 7 s cut and a
6 s pause then reported 1; the 5-node run was not repeated.

The kernel cannot say which client of one process owns a socket, so the client figure is the process's
connections divided by its clients, rounded up. One leaked socket makes it 2.

## Bytes and CPU across kills

Totals are kept per pid and per socket inode, and a sample is taken just before each kill. At first every
fault took a sample, which delayed a pause by 0.2 s on a loaded machine; only kills do now. `/proc` has no
bytes per socket, and the loopback interface's counter includes the clients and everything else on the
machine, so `ss` is run once a second.

On a starved machine the sampler once missed 12 s, and two sets of samples of the same nodes gave 14.4 and
12.6 CPU seconds. Reports now state the longest gap.

## Clocks of several load machines

The cluster time in `PONG` differs between gateways, and wall clocks differ by tens of milliseconds. Each shard
instead times 32 round trips to shard 0 through streams, and keeps the fastest. The bound is half a round
trip of two commits: 6.3 ms with three shards on one loaded machine. That is coarse, but needs no port or
connection besides the cluster's. It has not been tried on separate machines.

On 48 machines that bound was 15 to 41 ms, against a goal of 50 ms. Shards now also exchange UDP datagrams with shard 0. The fastest request and the
fastest reply each set one bound, and the streams' bounds remain as the start, so a blocked port costs only precision. Three shards on one machine
report 0.08 ms. Clocks drift by milliseconds in a run of ten minutes, so each round of 100 samples moves the clock, but only as far as into that
round's bounds. Taking each round's midpoint would have turned a congested round into an error. This has not run on separate machines either.

## Slow nodes

| Fault | Options | Choice |
|---|---|---|
| `starve` | A control group's quota needs root. The `kill` program takes about as long to start as a slice lasts. | `kill(2)` through the foreign function interface. The measured stopped time sets the next running slice, so late wake-ups do not change the share. |
| `delay` | `netem` needs root and a kernel module. A preloaded library needs a C compiler. | The proxy of `isolate`. Clients must pass through it too, because pinned clients ignore `MOVE`, and moving them off a slow node is what the fault tests. |

The proxy's cost is in the load process, so figures with `delay` compare only with each other.

`uneven-hosts`, on 12 nodes that share 20 cores, at the code of 0.2.0 with the new formats, gave these window p99 values in three runs:

| Before and after the fault | Two nodes stopped for 60% of the time | Worst delivery |
|---|---|---|
| 20 to 21 ms | 53 to 56 ms | 109 ms |
| 20 to 21 ms | 50 to 52 ms | 110 ms |
| 21 to 23 ms | 53 to 60 ms | 168 ms |

The p99 does not fall during the 30 s, so nothing moves the load off the starved nodes. But the symptoms of the 48 machines, clients and follows that stay
seconds behind, **did not appear**. The likely reason is that a starved node here can use all 20 cores while it runs, and so has no lasting backlog.

`slow-link`, with 100 ms of delay for 20 s at 21,000/s (da3ddf0e), raised the p99 from 19 ms to 358, 324 and 334 ms in the first window. It was still 214, 117 and
231 ms in the fourth. Both nodes' and clients' moves are therefore too slow, but again no client fell seconds behind.

## Unaffected exchanges

The receiver's follow measures the latency, and may be on another machine than the sender. So the sender marks an exchange as affected, or as large, in
the record's identity. The histograms count only those rare exchanges a second time, and the report subtracts them, so a plain exchange costs nothing more.

An exchange that is in flight when the outage begins cannot be marked afterwards. The load therefore learns of a fault on several nodes 250 ms early.
Polling `status` would have worked with `--servers` too, but it is a second late, and a fifth of the first window would then count as unaffected.

`majority-loss` killed two members of a replica set for 20 s, at 21,000/s on 12 nodes (980419f2). The table has the share of the unaffected exchanges that
arrived within 100 ms, in each window of 5 s. No run had a violation.

| Run | During the outage, % | The window in which the nodes restart, % | The next, % |
|---|---|---|---|
| 1 | 97.3, 99.3, 99.2, 98.7 | 50.6 | 98.2 |
| 2 | 93.1, 90.7, 88.2, 84.8 | 46.5 | 99.5 |
| 3 | 97.4, 99.4, 99.3, 99.2 | 67.4 | 99.8 |

The end of the outage is worse than the outage, because its backlog then competes with everyone's new exchanges.

## A wrong baseline

The first version of `bin/bench-main-job` gave 390 to 410 µs per exchange on 12 nodes, against 253 to 261 through `bench --nodes`. It passed
`-XX:ActiveProcessorCount=4` to `cluster start`, whose launcher then saw 12 nodes on 4 processors, and turned off their optimizing compiler.
