# A partition whose leader changed every minute deleted nothing

It was a known issue (KN45), from reading.

## Cause

Each term started with a pause and with no earlier sweep, and only a second sweep deletes.

## Fix

`SweepHistory` belongs to the replica, and lasts for its timeline. The earlier sweep only delays a deletion, so it may be from another term. A process that restarts still starts again.

## Tests

`ArchiveHistoryTest.partitionWhoseLeaderKeepsChangingIsSwept`.

## Cost

A former leader keeps the ids of its directory's objects in memory.
