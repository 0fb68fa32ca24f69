# Growth under load

## Problem

Three nodes with one loop each grew to 12 at 24,000 exchanges a second, with 48,000 follows and their data in tmpfs. The goal for the worst delivery is 1.5 s. A sample of the counters in each second showed three separate peaks.

1. Moves gave votes and leaderships to added nodes that were still in their [warm-up](warm-up.md).
2. Four of the six partitions drained for their splits at once, with 26,000 aborts in one sample. Every sender soon waited for one of them.
3. The ring's moves all started at once. The old nodes sent the snapshots beside all traffic, and handed over 12 leaderships in 1.7 s, because the idle added nodes made the median utilization, and so the interval between steps, zero.

## Changes

Each row adds to the one above it, and is one run on 12 shared cores. The figures are the worst deliveries in ms. No run had a violation, and each ended with 4 replica peers.

| Change | During the splits | During the other moves | Duration |
|---|---|---|---|
| None | 3,421 | 1,328 | 28 s |
| An empty node joins after its warm-up | 4,877 | 1,894 | 27 s |
| At most an eighth of the partitions split at once | 472 | 1,951 | 35 s |
| A node's own utilization also paces its handovers | 581 | 1,894 | 38 s |
| Old nodes are not judged slow while they have twice the mean of replicas; **reverted** | 804; 1,216 with placement keys | 7,827; 8,062 | 42 s |

So only the limit on splits has a proven gain. The later join lowered the worst delivery during the nine warm-ups from 254 to 102 ms. The fourth row's build had 5,490, 2,546 and 2,701 ms on 17 cores of another machine, whose host withheld up to 2.3, 0.5 and 0.7 cores.
**The goal is missed.**

**The wrong guess** was that the last peak came from shedding. The old nodes had 34 ms of delay against the idle nodes' median of 5 ms, became slow, and left 13 leaderships on one of them. With an exemption (8bb852ae, reverted in dfc62664) the peak was four times as high.
Those nodes are overloaded, and shedding moves their clients away. Other changes of the gateway went into that build too, so the comparison is not clean.

The likely remedy is a limit on the ring's moves that one node serves at a time. A limit of 4 passed the planner's tests, but its only run lost 11 of the machine's 32 cores to the host, and it was not kept.
In that run all three old nodes became slow against a median of 0.1 ms, and half of the exchanges failed with retryable errors until the growth ended. Nodes without replicas should probably not count in that median.

Growth to 48 nodes was not repeated.
