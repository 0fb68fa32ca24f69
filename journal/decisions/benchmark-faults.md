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
