# An added node could free no space on a full disk

It was a known issue (KN41), from reading the code.

**How it showed.** In `FullDiskGrowthTest`, four of twelve partitions fill three disks. After a fourth node had joined, a disk was still nearly full in all three variants, so its partitions refused commits.

**Cause.** The controller chose the replicas to move by their number and their peers alone.

**Fix.** A nearly full node scans its index, and reports each replica's bytes to the controller. Among the moves that the counts call for, the planner prefers the one with the highest `size × (source's bytes − destination's bytes − size)`, which is the fall in the sum of the squared loads. It is negative if the destination would end up fuller than the source was. No move is added, so nothing can move back and forth. A cluster without a full disk sends nothing.

| Option | Verdict |
|---|---|
| Move replicas off a full node, whatever the counts | [Rejected earlier](../../decisions/space-ledger.md). |
| All nodes always report their sizes | Not built. It costs a scan of every index, and the ring decides most moves of a healthy cluster anyway. |

It has run only in the simulator.

**What remains.** The planner assumes disks of equal size. A node that is added before any disk is full gets its share by count, and so do the later moves of a growth once no disk is full any more. A later restoration of the ring ignores sizes too.
