# `cluster start` ignored other counts

An independent tester (a model) passed `--partitions 8` for a cluster of 4, and the command succeeded.

**Cause.** Only `init` compares the counts, and it was sent only to a new cluster.

**Fix.** It is also sent once an existing cluster serves. Any earlier, it could form a second cluster on an emptied node.

**Test.** `ClusterCommandsTest.clusterIsStartedRepairedGrownShrunkAndStopped`. The script is `testing/faults/operator/cluster_start_counts.py`.
