# Two paths loaded all of a stream's cursors

The tester of the memory fixes found both, each in 2 of 2 runs.

## A wide transaction after checks of absent cursors (FM1)

A node of 200 MB exited, as it does in release 0.3.0.

**Cause.** A partial `CursorMap` was loaded whole once it had over 1,024 tombstones. Short tombstones take 100 KB, and the whole map up to 620 KB, so one transaction multiplied the charged cache by six.

**Fix.** The threshold is now in bytes: a map is loaded whole only when its tombstones take more heap than its omitted cursors can. That load only releases memory.

**A wrong plan.** The first note proposed to drop the tombstones whose names the store lacks. That would bring back a removed cursor, because a running checkpoint can still write a name that the load has not seen. It was not built.

**Tests.** `StreamCacheTest.replacementOfTombstonesNeverRaisesTheHeap` and `limits/tombstone_load_exit.py`. On a saturated machine that case showed no exit before the fix either, in two runs, so only the unit test was seen to fail. Its last commit timed out in both, and succeeded in both runs after the fix.

## A delete by prefix (FM3)

It timed out on 1,100 streams with 1,023 cursors each, with 945 streams left.

**Cause.** Each delete loaded and sent all cursors twice, for the gateway's check and for the result. A result that did not fit a buffer was refused only after that work, and was then repeated. Reads, lists of lags, starts of follows and `explain` had the same fault: the leader loaded all cursors, and for the first two it sent them to a gateway that dropped them.

**Fix.** Each wait of `StreamBarriers` states whether it needs the cursors. The new requests `STAT_OFFSETS` and `SELECTED_STAT_AT` return none, or only the named ones, and the result of a listed delete has none. At format level 1 a gateway still sends the former requests.

**Tests.** `PartitionMemoryTest.requestsThatReturnNoCursorsTransferNone` and `limits/delete_prefix_with_cursors.py`. `readsOfOneStreamShareTheLoadOfItsCursors` now queues its loads with single requests, because the first phase of a snapshot loads no cursors any more.
