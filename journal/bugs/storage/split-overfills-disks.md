# A split on nearly full disks put all its replicas into a crash loop

The tester of splits found it (SP1). A fourth node joined three nearly full ones, the controller split a partition with 500,000 keys, and each old node exited 6 to 12 times in a minute.

**Cause.** `ChildBuilder` copied the parent's tables to both children without a check of the free space, and again after each start. The deleted copies stayed until a compaction that nothing started.

**Fix.** Both children share one reservation in the [space ledger](../../decisions/space-ledger.md), which each page confirms. A copy that loses its space is deleted, and so is a finished one on a nearly full disk. The planner skips nearly full nodes.
The copy of a sealed parent cannot be cancelled, because its partition serves nothing without it. It may use half of the reserve, and waits there.

**Tests.** `SplitSpaceTest`, `SpaceLedgerTest`, and `splits/split_overfills_disks.py`: no exit, and 0 of 73 `stat` requests failed.

**Cost.** The reservation assumes that both children get the whole index, which is true only for keys. A split can therefore wait although half of its reservation would do.
