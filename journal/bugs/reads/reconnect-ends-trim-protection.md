# A reconnect ended a starting follow's protection from trims

An independent tester (a model) found it. With connections being reset, 781 of 22,849 follows from `last(3)` ended with `OFFSET_TRIMMED` before their third record.

## Cause

A client reopens a follow at an offset, and the gateway served recently trimmed records only to follows whose start it had chosen itself.

## Fix

Both clients track whether a follow is still starting, and say so with the new flag 16 of `FOLLOW_OPEN`. Released servers ignore it. The gateway then
leaves the check of the first offset to the first fetch. It does the same for a read whose history the leader has to check again.

## Tests

`ReadConsistencyTest.startingFollowGetsTrimmedRecordsAfterAReconnect`, also with a trim of the whole stream;
`test_reopens_a_follow_as_starting_until_it_has_caught_up`; `leads/follow_start_trimmed_after_reset.py`.

## Cost

One flag in the client protocol.
