# A fetch for an absent replica stopped the node

## Finding

The simulator found it in about one seed of 500, with a `NullPointerException` in `PartitionHost.onFetch`. No release had it.

## Cause

The fix that gave every response a timestamp passed `machine.state::getClock` before the check for a missing replica. A method
reference evaluates its receiver at once. NullAway does not know that fastutil's maps return null.

## Fix

The refusal carries the timestamp 0, because it reveals no transaction.

## Test

`MalformedMessageTest.fetchForAPartitionWithoutAnOpenReplicaIsOnlyMisrouted` fails without the fix.

## Cost

None.
