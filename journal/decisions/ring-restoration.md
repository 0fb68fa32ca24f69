# Moves restore the ring

## Problem

`init` puts the replicas of a partition on three neighbours in a ring, so a node shares partitions with 4 others. Moves only evened out the counts. A cluster
grown from 3 nodes to 12 had 6 to 8 peers per node: smaller batches, and more pairs of nodes whose loss stops a partition.

## Options

| Option | Verdict |
|---|---|
| Prefer moves that add no peer | That was the old rule. It is local, and cannot undo the first nodes' sets. |
| Always move to the layout of `init` | One more node shifts every node's share of a large ring. |
| Move there when that is cheap, or when the peers have drifted | Chosen. |

`RingLayout` computes the replica sets of `init` for the present nodes, and gives each to the partition that is nearest to it. The controller moves there if that takes at most
twice the moves that even counts need. Otherwise it evens the counts, and restores the ring only if over 1 node in 64 then has more than 2 extra peers.
The decision is in the metadata, so a new controller leader does not reverse it halfway.

Repairs come first, then [splits](partition-splits.md), and then the ring. The ring waits while a node is lost or nearly full.

## Moves, by the planner alone

| Growth | Moves | Fewest for even counts | Peers |
|---|---|---|---|
| 3 to 12 nodes | 108 | 108 | 4 |
| 24 to 33 nodes, 96 partitions | 110 | 81 | |
| 3 to 300 nodes in three zones, with splits to 1,200 partitions | 1,868 | | 4 |
| 3 to 60 nodes in three zones, one at a time | 2,936 | about 900 | |

So growth by single nodes copies three times the minimum. Adding a node to each zone at once is cheaper.

An exception for 1 node in 20 let single nodes reach 12 to 14 peers. A factor of 3 instead of 2 did not help.
Splits once took the only node of a small zone above its limit of replicas; they now start on the nodes with the fewest.

## Under load

Three nodes grew to 12 at 3,000 exchanges/s. All shared 11 cores, with their data in memory. Each row is one run.

| | Peers | Worst delivery | Server CPU in 20 s, afterwards |
|---|---|---|---|
| Grown | 4 | 500 ms, while nine JVMs started and the replicas moved | 63.5 s |
| Founded with 12 | 4 | 29 ms | 60.1 s |

Growth to 15 nodes, with 12 splits and two kills, had no violation and a worst delivery of 1.6 s. Once the counts were even, four nodes had 6 peers.
With over four runnable threads per core it took 90 s instead of 24, and the worst delivery 47 s. It then ended with 4 peers, and also without a violation.
