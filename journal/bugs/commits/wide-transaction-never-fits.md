# The parts of one transaction kept each other out

## Finding

An independent tester (a model) found it minutes after the [leaders' budgets](../memory/commit-memory.md) had been added. On idle nodes of 200 MB, one
transaction of 16 MB on 1,024 streams was refused at every retry.

## Cause

A budget lets one item exceed it, so that the largest can pass. But a transaction arrives as one `PREPARE` per partition. Its first parts filled
the budget that the loop's leaders share, and a later part was refused.

## Fix

`LeaderBudgets` remembers the last transaction that was admitted below the limits, and admits its other parts too. So one transaction per loop can exceed them.

## Test

`LargeTransactionMemoryTest.partsOfAWideTransactionDoNotExcludeEachOther` fails without the fix.
On real processes: `testing/faults/answers/wide_transaction_never_fits.py`.

## Cost

None.
