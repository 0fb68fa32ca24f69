# How many partitions a cluster has

## Problem

A leader seals one entry per partition and cycle, and each entry costs two appends, two acknowledgements and three applies. The default was 4 partitions per node, and at least 48,
because partitions could not split. Fewer save CPU, but leave less to move off a slow node.

## Measurements

Each figure is one run. CPU is µs per exchange.

| 48 machines with placement keys | CPU | p50, ms | p99 of the 5 s windows, ms | Aborts |
|---|---|---|---|---|
| 1 per node | 189 | 26 | 119 to 922 | 6,811 |
| **2 per node** | 186 | 26 | 63 to 230 | 278 |
| 4 per node | 196 | 29 | 80 to 111 | 175 |

With 48 keys only 48 partitions carry load, so this understates the differences in CPU. On 12 local nodes without keys, 24 partitions cost 121, against 119 to 137 with 48 on other days; with other compiler settings, 12
cost 107 and 24 cost 109. On 3 nodes at 100,000/s, 12 partitions cost 39, against 43 to 48 with 48 on other days. [Earlier runs](../measurements/three-node-cpu.md) carried 190,000/s with 9.

## Decision

A node leads one partition fewer than it has loops, and at least 2. Small clusters get one for each loop of three nodes, because their highest rate needs every loop. So three nodes of 4 cores have 9 partitions, 48 have 96, and
1,000 nodes of one core have 2,000. The metadata keeps the loop count of the node that ran `init`, and growth follows the same rule.

One per node saved nothing that we could measure, and had the worst tail. A fixed count for small clusters would leave most loops of a large machine without a leader.

## Costs

- A cluster of three nodes splits partitions at its first growth, not beyond 12 nodes. That includes one whose operator chose fewer than the default.
- Splits halve ranges, so between two doublings the busiest node can lead a third more than the mean.
- We suspected that 9 partitions lower the highest rate of three nodes. In [later runs](../measurements/cpu-regression-and-limits.md#the-highest-rate) 48 carried no more, and cost more CPU.
- With 2 per node, a cluster of five had one partition fewer than the default for four, and split one whenever a node was down. The simulator found that.
- The default depends on the machine. The fault cases therefore state the 48 partitions that they have always had.
