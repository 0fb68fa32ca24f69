# Ended leaderships kept their transactions for a minute

## Finding

An independent tester (a model) ran five minutes of mixed overload with kills and pauses on three nodes of 200 MB. Two nodes ran out of heap. All 1,419,045 acknowledged records were read.

## Cause

A leader returns its share of the [budget](commit-memory.md) when its term ends, but the timer that advances the retry horizon kept its whole overlay for up to 60 s.
Under overload terms are short: the two heap dumps had 83 and at least 78 overlays for 48 partitions.

## Fix

`ExpiryDriver` drops its reference when the overlay closes.

## Test

`PartitionMemoryTest.formerLeaderReleasesItsTransactions` fails without the fix.

## Cost

None.
