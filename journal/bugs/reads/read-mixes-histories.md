# A read across a recovery mixed two histories

An independent tester (a model) found it. A paused read continued after `partition recover`, and returned a lost record together
with one that was committed after its snapshot.

## Cause

`STAT` named no history, so the read opened its later follows at bare offsets.

## Fix

A snapshot `STAT` returns each stream's history id, and both clients open the read's follows with it.

## Tests

`RecoveryTest.readFailsIfItsPartitionIsRecoveredAfterItsSnapshot` and
`test_read_opens_its_follows_in_the_history_of_its_snapshot`; `answers/read_mixes_histories.py`.

## Cost

The result has one more byte per stream, which earlier clients ignore.

## Limits and wrong guesses

Comparing each record's timestamp with the snapshot's was rejected: a recovery can also move older records to other offsets.
