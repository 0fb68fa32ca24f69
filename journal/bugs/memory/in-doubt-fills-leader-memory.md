# Transactions in doubt kept a leader's whole budget

## Finding

An independent tester (a model) found it by reading the [leaders' budgets](commit-memory.md), and staged it on five nodes of 200 MB. A partition lost its majority while clients
submitted 7,500 exchanges with it. Their senders' partition was healthy, but refused every commit to a new stream with `OVERLOADED`.

## Cause

A transaction is charged until it is forgotten, which for these takes the whole outage. They had filled both the loop's budget and the partition's minimum share.

## Fix

A transaction that waits for a partition without a leader is charged to its loop instead of its partition, and all of them together count as at most three quarters of the budget. Beyond that share,
the leaders refuse further transactions with such a partition. The exemption ends at two budgets, which a node can also inherit in a takeover, so a partition that keeps losing its leader cannot fill the heap.

The first version lacked that refusal, because gateways already refuse such transactions. `CommitMemoryTest` then counted 1,422 transactions where it allows 1,400: a gateway can see a leader that the coordinator does not.
Exempting every old transaction was rejected, because in an overload all are old.

## Test

`PartitionOutageTest.transactionsInDoubtLeaveLeaderMemoryToOtherStreams` fails without the fix. On real processes: `testing/faults/commit/in_doubt_exhausts_leader_memory.py`.

## Cost

During an outage the leaders can hold a quarter of their budget on top of the blocked transactions. Other commits can wait up to 5 s, until the next review of those.
