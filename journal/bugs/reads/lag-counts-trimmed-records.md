# The lag counted trimmed records

The tester of users' reports (RP6) found it. Five empty inboxes with a lag of 50 each hid the one with 10 waiting inputs.

## Cause

The lag was the next offset minus the cursor.

## Fix

It counts from the higher of the cursor and the first offset, in all three clients. The result also has the first offset, which shows what a consumer has missed.

## Tests

`PrefixSnapshotTest.lagCountsNoTrimmedRecord` and `reports/lag_counts_trimmed_records.py`.

## Cost

A negative cursor no longer adds to the lag.
