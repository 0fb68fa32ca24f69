# One priority for the disk workers

## Problem

A review of the code found that a client's replay, the control plane's writes, reads that applying waits for, and catch-up
that a quorum needs all ended in one FIFO pool of 32 threads at nice +8. A loop runs up to 32 fetches and splits the large
ones into parts, so replays alone could fill that pool and its queue. The simulator had no limit on workers, and could not show it.

## Options

No benchmark was run for this decision. The options were compared by reading the code.

| Option | Result |
|---|---|
| A priority queue in front of the one pool | Rejected. A commit still waits for a running replay and runs at nice +8, and low priorities can starve. |
| One pool per priority | Rejected. Each needs the disk's whole queue depth when it is alone, and then none yields to another. |
| Reserved workers per priority, and shared ones that go to the highest | Chosen (`WorkQueue`). The reservation is both the minimum share of a low priority and the immediate start of a high one. |

Catch-up alone still gets 32 workers, and commits keep two per loop. Changes to the partitions' tables keep their one ordered
thread (`runInStoreOrder`). The control plane's writes stay outside that order, as before: they change only node-wide values,
and must not wait for a checkpoint.

A thread cannot lower its niceness, so control and commit jobs run in a second pool. The first draft let a finishing worker
start a job in the other pool. A new thread inherits its creator's niceness, so the job's loop now does that.

## What remains

- `BulkScheduler` lost its urgent queue: reads that a quorum needs go straight to the workers. Each sender's read-ahead bounds them.
- `DiskFetchQueue` keeps two queues, because only one of them is throttled, and a throttled fetch must not block an urgent one.
  `CatchUpQueue` divides a connection's bytes, not the disk.
- `Lane` is still its own enum. Its first three values match `Priority`, and `BULK` carries the other two with one credit window.
