# Leaderships follow the load

## Problem

[Runs on 48 machines](../measurements/main-job-on-48-machines.md) showed two limits of handing leaderships over by their counts.

- A slow node's partitions can go only to its two followers. With placement keys the clients go along, so a node behind two slow neighbors used 1.5 to 1.9 cores while the median used 0.55, and its clients fell behind for good.
- All slow nodes had one rank. A node with 100 ms of delay behind two starved ones therefore kept a partition, and the p99 stayed at 440 to 490 ms until the delay ended.

## The measure

| Option | Verdict |
|---|---|
| The count of leaderships | Blind to the busiest inbox, which triples its partition's load among 96. |
| The loops' utilization | It includes clients and compilation, lags behind a transfer, and cannot be attributed to a partition. A rule on it could only try a move and see. |
| Published records per second | Chosen. Followers apply the same records, so both ends know a partition's weight before the transfer, and it does not change with it. A keyed client's load follows its partition's receipts. |

Bytes are not counted, because no replica counts them per partition. Utilization only switches the rule off below 10%.

## The rule

| Option | Verdict |
|---|---|
| The controller plans chains, as it does for preferred leaders | Not built. It would need reports from all nodes, and a metadata change for every slow period. |
| Each leader compares itself with its followers' heartbeats, and waits a random 3 to 5 s | The first version. In the simulator two leaders chose one successor within 0.2 s, and one of them took its partition back. |
| The same after 3 s, but each follower names the one leader that may hand it a partition | Chosen. It needs no round trip, and the work per node is constant. |

A transfer must leave the successor 18% below the leader's present load. The preferred leader applies the same function with 40% of each limit, and does not request a partition that it would pass on. The gap between the two is the hysteresis, so no backoff is needed against oscillation.

**The first version stopped at a gradient.** With 2 partitions per node and two slow neighbors, the loads behind them were 5, 3, 2, 2. Transfers that lower the higher of two loads can end at 4, 3, 3, 2, since no neighbor is two below the other.
A node now also makes a neutral transfer if that lets a busier leader hand it a partition. The simulator then reaches 3, 3, 3, 3 after 10 s and four transfers, and returns to the preferred leaders once the slow nodes do.

The second version undid such a neutral transfer after 2 s, because the return used the same limit for "the busier leader needs no room". That test now has the hysteresis too. A return also raced with the transfer for which it had made room, while neither node reported that partition, so its condition must now hold for a second.
At 35 records per second and node, a margin of three times the rate's square root still let noise move a partition every 25 s; it is five times now. A gradient over more than three nodes remains.

The first successors of a slow or stopping node are still planned by counts. Their reported loads lag behind the transfers in progress, which was [the cause of uneven plans](leadership-handover.md#even-counts) before, and the rule above corrects a bad choice within about 3 s.

## A replica set of slow nodes

A slow node now reports its delay, and hands a partition to a slow peer if its own delay is above twice that plus 20 ms. A starved node looks fast without work, so two of them would alternate. A node that has led for lack of a successor therefore
keeps reporting the delay that it had then, until its slow period ends. `SlowNodeTest` pins both.

## Not measured

Neither change was timed by itself. Local nodes share their cores, so an overloaded neighbor just takes more of them.
