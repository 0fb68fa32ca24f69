# A log that an earlier build wrote in an overload does not fit the heap

This bug is open.

## Finding

It is the rest of OV1, which an independent tester (a model) found. The [budgets](commit-memory.md) keep new logs small enough. But after nodes of 8fe76806 with 200 MB had
crashed under wide transactions, the current build exited on their data in 4 of 4 runs.

## Cause

Those logs have more live transactions than any leader now admits. A checkpoint or a new leader decodes all of a partition's, and a leader builds an attempt for each.
Four heap dumps had 55,000 to 63,000 decoded transactions in about 20 MB, and up to 20,000 attempts in 14 MB, of a heap of 48 MB. By the same reasoning, a node that restarts with far less memory than
it had in an overload can fail too; that was not run.

## Failed attempts

The stream cache and the unstored changes were cut to an eighth while the live transactions exceeded three times the leaders' budget. That freed about 10 MB, and nodes still
exited in 5 of 5 runs, so it was removed.

A later dump showed that 13 MB were pending writes with their streams, which no vote needs. So above four times the leaders' budget, inherited transactions were decided without their writes.
The committed ones joined their streams in order of timestamp, while the partition refused all requests. Followers also stopped keeping decoded `PREPARE`s. The protocol held: 401 seeds passed
with about four of five inherited transactions deferred. But nodes still exited in 2 of 6 runs. One had led 37,000 transactions, whose attempts alone took 15 MB; another had 55,000 pending writes
again, for a reason that we did not find. We removed it, because it added a second order of publication to the core and did not end the bug.

Two further ideas were rejected by reading. Keeping the decoded transactions in their encoding would save about 8 MB, which moves the limit but does not remove it. A larger maximum heap with unchanged budgets would be used in normal operation too, because the serial collector fills its old generation before it collects it, and the node would then exceed its memory.

A fix needs live transactions that stay encoded in the store, and a leader that answers their votes from there.

## Test

`testing/faults/overload/old_overload_log_exit.py` is expected to fail. It failed in 3 of 4 runs, and a start with 2 GB then recovered each time. It needs a checkout of 8fe76806 in `OLD_RELEASE`, and spare cores: on a saturated machine the old nodes did not crash. With the charges for waiting requests and the rule for direct memory, one node still exited in the one run that was staged.

On c159b748, two of three nodes exited, and 2 GB recovered them. No further attempt was made.
