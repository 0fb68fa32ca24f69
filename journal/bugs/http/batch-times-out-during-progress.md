# commit timed out lines that only waited behind others

An independent tester (a model) found it. Of 20,000 exchanges of one sender with a condition on the receiver, about half timed out
on a healthy cluster.

## Cause

The client sends such transactions one at a time, but the timeouts of 16,384 lines started together.

## Fix

With a new client setting, which `commit` turns on, a timeout restarts at each result of the same sender. It is off for libraries
and HTTP, whose callers rely on the timeout as a deadline.

## Tests

`ClientCommitTest.batchTimesOutOnlyOnceItsSenderMakesNoProgress`; `edge/conditional_batch_times_out.py`.

## Cost

None.

## Limits and wrong guesses

A smaller window of lines was rejected, because lines for one unavailable partition would fill it sooner and hold up the others.
