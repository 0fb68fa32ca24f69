# Disks under faults, on real processes

[rebuild-disk-use.md](rebuild-disk-use.md) has the soak.

## Each disk in turn

`disk-faults.json --rate 5000` wipes every node, then rolls back every node, then flips bits on every node. Each step waits until the
cluster is healthy. All nodes and the load shared one machine of 8 cores.

| Commit | Nodes | Faults | Result |
|---|---|---|---|
| 7950af8 | 3, and 5 | 9, and 15 | Passed, but only 4 quarantines in each. A rollback's 3 s included the copy, so most restored the current state. They now start after the copy. |
| 809b1d5 | 3 | 9 | Passed: all 3,799,380 records of 1,899,690 exchanges were read again |
| 809b1d5 | 5 | 15 | **Failed** at the last fault. The 10 wipes and rollbacks before it were all repaired. |

In the failed run, the fourth node restarted with flipped bits, and the cluster reported healthy. Within 2 s of the fifth node's
kill it quarantined its data, probably because it read a damaged file on taking over. The fifth did the same at its start. 19
partitions had then lost two of three replicas and stayed without a leader, so the final read could not run.

Two damaged disks are outside P1, but nothing tells an operator that the first is damaged. The run was not repeated. Not built: a
check of the store's checksums before a node reports healthy, and a repair of one partition instead of the whole node.
