# A series continued after one of its steps had failed

An independent tester (a model) found it. One sender pipelined step 1, an unrelated transaction and step 2. Step 1 got a conflict
and timed out while a link delayed the other two frames. Step 2 was stored, in both clients.

## Cause

A retransmission named whatever preceded it in the chain at that moment. Once step 1 was gone, the unrelated transaction named
nothing, and committed under its old sequence. The delayed first copy of step 2 was chained to that sequence.

## Fix

When a transaction stops its series, the next sequence goes on naming it, and passes that link on if it leaves the chain itself.
The coordinator aborts the unrelated transaction, which then commits under a new sequence.

## Tests

`ClientSeriesTest.keepsOtherTransactionsChainedToAnAbandonedOne` and its Python twin; `clients/series_commits_after_failure.py`
and `leads/java_series_commits_after_failure.py`.

## Cost

The unrelated transaction takes one more round trip in this case.
