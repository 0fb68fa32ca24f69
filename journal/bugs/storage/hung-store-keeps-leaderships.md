# A node whose store or reads hung kept its leaderships

## Finding

An independent tester (a model) hung the syncs of one node's store, or its reads. Commits or reads timed out, and `status` said `healthy`.

## Cause

Only the sync of the log was watched.

## Fix

`OperationMonitor` tracks the running operations of the store, the log's files and the metadata. One that makes no progress for
`disk-timeout` marks the disk as stalled. A scan makes progress with each entry. A write or flush makes progress while the store's
tables change in size, because it may rightly wait for RocksDB's threads for longer.

| Reaction | Verdict |
|---|---|
| Report the node as not alive, as for the log | Rejected. Overload can slow the flushes of all nodes at once. All leaders would then step down, although the logs still commit. |
| Keep voting, take no leadership, and hand each one to a voter whose disk works | Chosen. A wrong detection costs a handover, and nothing if all nodes are slow. |
| Write and read a test file | Not built. It misses a hang in one file, and an idle node would write. |

## Tests

`StalledNodeTest.nodeWithHungReadsHandsOverItsLeaderships` and `slowStoresOnAllNodesMoveNoLeadership`, `OperationMonitorTest`, and
`DataDirectoryTest.hungReadOfTheStoreIsReportedUntilItEnds`. On real processes: `store_sync_hang.py` and `disk_read_hang.py` in `testing/faults/reports`.

## Cost

One byte per heartbeat, and an entry in a concurrent set for each disk operation.
