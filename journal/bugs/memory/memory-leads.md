# The remaining leads on memory

Independent testers (models) listed these suspicions without staging them. The last two rows are our own notes. Each named test failed before its fix.

| Lead | Verdict |
|---|---|
| Each partition may queue the whole node's admission limit | Already fixed: the leaders of a loop [share one budget](commit-memory.md). |
| A queued batch is charged 512 bytes, but can have 256 KiB | True: 2.6 MB of messages held 70 MB. Beyond 256 KiB of unused capacity per session, a half-empty batch is now shrunk, at the cost of a copy. Charging the capacity would have reset such sessions instead. `SessionFlowTest.queuedSmallMessagesDoNotKeepBuffersOfAnEarlierLargeOnesSize`. |
| A queued fetch keeps its stream's cursors | True. A fetch now neither loads nor keeps them. `FetchBudgetTest.queuedFetchKeepsNoCursors`. |
| A `stat` is not charged for its names | Already fixed: `StatRequest` charges names and states. |
| Listings have no budget | True, and [it stopped a node](listings-fill-heap.md). |
| Unsubscribing floods a slow link | [Already fixed](unsubscribe-flood.md), with a test on a held link. |
| `FINISH` is delayed by minutes, so results pile up | The delay remains. By reading, it no longer threatens the heap, because [results have a limit](unresolved-transactions-fill-heap.md). |
| Transactions of 1,024 streams or cursors exceed the heap | Already fixed, for [streams](commit-memory.md) and [cursors](cursor-heap.md). |
| A snapshot read restarts without limit | By reading, a restart reuses the request's arrays and charge, so memory does not grow. Its duration was not examined. |
| Each route reset visits every transaction | It costs time, not memory. The [collapse](overload-stops-commits.md) that it might have sustained is gone. |
| Each write visits every barrier | [Already fixed](../reads/barriers-per-write.md). |
| Each session through a chain of relays reassembles a large message outside any budget | True: six senders of 8 MiB took 50 MB. Packets now carry their tunnel's depth in one byte, and all sessions of a depth share a budget. One budget for all depths could deadlock. `FaultyLinkTest.sessionsThroughAChainOfRelaysShareABudgetForLargeMessages`. |
| `Stream.OVERHEAD_BYTES` is too low | True: fields were added. A heap dump has 96 bytes for the object and 20 for its table slots, so with the name's header it is now 136 instead of 120. A cache holds a tenth fewer streams. `SlowFollowerTest` then failed, because the room for preloaded streams had shrunk too, so a pending load now counts 320 bytes instead of 256. `StreamHeapTest` derives it from the fields. |
