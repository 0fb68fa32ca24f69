# One plan and one pool for the heap

## Problem

Six classes took fractions of the heap independently. Follows had 5/8 of it, unstored changes 3/8, and about twenty other budgets an eighth or more each: about four heaps in all. Nodes of 200 MB
[had run out of heap](../bugs/memory/mixed-overload-on-small-nodes.md) under a mixed overload, and the slack after those fixes was measured, not derived.

## Options

| Option | Verdict |
|---|---|
| Divide the limits until their sum fits | Not built. A node of 2 GB would take about 400,000 follows instead of 1,670,000, which is below the limit of one connection, and every other single load would get a quarter of its memory. |
| Refuse work when the collector reports a full heap | Not built. A burst is faster than a collection, garbage looks like use, and the simulator has no collector. |
| One root above all budgets | Not built as such. Every charge would write one atomic counter, and follows could take all that replication needs to make progress. |
| A pool with guarantees (chosen) | The limits stay, so nothing changes until the sum would be too high. |

`MemoryPlan` has the formulas. A budget that joins the `MemoryPool` charges its guarantee at once, so no table of budgets has to be kept in step with the code. Above its guarantee it borrows in units of 16 KiB.
A budget that holds nothing always has room, and so a waiting job is always started by a release in its own budget.

Cached streams and unstored changes are counted by each replica, and sampled every 10 ms while entries are applied. They are what a node can give back, so they shrink first. A listener starts that on idle replicas, and no timer runs while the pool has room.

## What failed

- Guarantees of 1/32 alone were 170 bytes for the simulator's smallest budgets, and listings were refused for ever beside a full pool. They are now at least 64 KiB.
- Unstored changes first could take the pool's last eighth without an earlier checkpoint. In the test they kept follows and commits out until the periodic checkpoint, 15 s later.
- A shortage first began and ended at the same level, where the caches settle. Each borrowed unit then woke every loop, and two idle clusters in 600 seeds never stopped counting shortages.
- One seed in 300 still did, because each idle pass of the archiver reserves 4 MB, which was its whole pool. A counter of shortages therefore does not show a fault, and only the gauge remains.

Afterwards `mixed_overload.py 3 200 300` had no exit and a peak of 180 MiB, in one run of the first version of the pool.

## Limits

The sizes are estimates, and each budget still admits one item above what it is granted. Idle clients, the cleaner's steps, retention's histograms and connections are not counted; the eighth of the heap outside the pool is for them and for the collector.
Direct memory has [its own rule](direct-memory.md). One simulator seed in six runs with a pool that has little or nothing to lend.
