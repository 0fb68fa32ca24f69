# Each partition reloaded entries without a shared limit

## Finding

A developer (a model) found it by reading the code, while looking for what a replay can allocate. No exit was traced to it.

## Cause

When the budget for unapplied operations was full, each group read 1 MiB of entries, or one larger entry, and kept their operations until it could apply them.
With 48 partitions that can be the whole heap of a small node. `ForkArchiver` also read outside any budget, and copied each batch once more.

## Fix

A loop's `ReloadQueue` limits the bytes that are being read, and a group reads at most its share of that limit. The `TransferBudget` was not used for this,
because stalled peers can exhaust it, and applying must not wait for them. `ForkArchiver` does use it, and writes in pieces of 1 MiB.

## Test

`TransferMemoryTest.groupsThatCannotApplyReloadOnlyTheirShares` reads 266,536 bytes without the fix, and allows 120,000. No test measures the archiver's memory.

## Cost

A node of 200 MB with 48 partitions reloads in batches of 64 KiB instead of 1 MiB.
