# Nodes that joined a full cluster never got a replica

The tester of splits found it (SP2). Three nodes joined three full ones, and after 100 s they had no replica.

**Cause.** Balancing waited for every pending split whose nodes were up, and the split waited for the space that only moves could free.

**Fix.** Balancing waits only for a split whose nodes have space, and for at most 30 s, which also covers every other lasting obstacle. Such a split no longer counts against the limit of concurrent splits, and the planner starts none on a nearly full node.
The review proposed to exclude the splitting partition from balancing. It may move instead, because a move to an empty node is what lets its copy fit.

**Tests.** `SplitSpaceTest`, and `splits/full_cluster_never_grows.py`, which ended with 7, 6, 7, 6, 7 and 6 replicas.

**Cost.** Growth with very large indexes can move a partition before its split, and its children again afterwards.
