# A client could not write after a power loss had undone its timestamp

The simulator found it, in seed 6087200 of commit 8d72f59b. All faults had ended, but every leader refused one client's commits: "the client's
timestamp is far ahead of cluster time". It would have lasted six minutes, and can last up to seven days.

## Cause

Four of seven clocks were 364 s ahead when the whole cluster started, so cluster time stepped forward. A leader raised its clock to that time, and
an answer carried the clock to the client. All nodes lost power 67 ms later, before any entry with that time was durable, and started with correct clocks.
No node knew of the step any more, and a leader refuses a `seen_timestamp` that is ahead of cluster time.

## Fix

Responses, `STAT` results and aborts carry the lower of the leader's clock and its committed ceiling. Every later leader starts at that ceiling, and raises cluster time to it.

The lower value still covers all that the answer reveals. Records are published only at or below a committed ceiling. A trim, a delete or an abort takes effect only
once its entry is applied, and that entry's ceiling is at or above the clock, which a peer's no vote has already raised.

| Rejected option | Why |
|---|---|
| The client lowers its timestamp after the refusal | The timestamp may be a real record's, in a partition that has no leader yet. |
| Leaders accept any timestamp | A client could move cluster time. |
| An answer waits for a ceiling above the clock | Reads would wait for disks. |

## Test

`ClockFaultTest.clientCommitsAfterPowerLossHasUndoneStepOfClusterTime`. The fix changes the seed's run before its first fault. With the limit applied only to clocks over a
minute above the ceiling, the seed reaches the same step, and passes.

## Cost

One comparison for each answer, which was not measured. No format changes.
