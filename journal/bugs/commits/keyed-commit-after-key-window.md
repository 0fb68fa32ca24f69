# A keyed commit was written again after the key window

An independent tester (a model) found it. A cut-off node answered a keyed HTTP commit with 504, and the caller repeated it at
another node. When the cut healed after the key window, the first node committed it again. The simulator had earlier shown the
same for a `Transaction` object that is committed again after `EXPIRED`.

## Cause

A keyed transaction is never dropped at its deadline, and each refusal gave it a new sequence and submit time. Nothing recorded
when the application had made the call.

## Fix

`COMMIT` carries the age of the call, and the cluster checks it. [key-grace-period.md](../../decisions/key-grace-period.md) has the design.

## Tests

`IdempotencyKeyTest` (three cases), `ClientCommitTest.reportsTheAgeOfAKeyedCallAndEndsAtItsRefusal` and its Python twin;
`answers/timed_out_commit_duplicates.py`. The simulator's workload used to avoid late keyed retries, and no longer does.

## Cost

Keys are stored for 25 hours instead of 24 by default. A keyed `COMMIT` has three more bytes. A keyed transaction that is pending
for over an hour, or while its client's wall clock jumps that far ahead, ends as `EXPIRED`.

## Limits and wrong guesses

The first version still stored two copies with `--case pause`: the HTTP request waited in the paused node's socket, and looked new when the
node read it. `PauseDetector` now refuses keyed requests, retryably, for 2 s after a pause of over 5 s
(`ConnectionReuseTest.keyedCommitThatWaitedThroughASuspendIsRefused`). HTTP carries no age, so a delay elsewhere, as in a paused proxy, stays invisible.

Clients of earlier releases send no age, so they are protected only from a frame that is delayed in transit. An HTTP call begins
when the node reads it.
