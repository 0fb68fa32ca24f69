# A stalled follow disappeared from the reports

## Finding

An independent tester (a model) found it (K-R8). A consumer that had stalled 4,999 records behind had a lag of 0 in the metrics, and `explain` listed no follower.

## Cause

A client that dropped a slow follow's records also closed that follow at the gateway, until its consumer asked for more. The gateway can report only open follows.

Since [rewinds need pressure on the delivery budget](../clients/rewinds-starve-consumers.md), the tester's script passed, because its records are small. With larger records or more stalled follows, the bug remained.

## Fix

Both clients reopen a rewound follow at once, without record credit, and grant credit where they used to reopen it. That is cheap since [records skip such follows](stalled-follows-per-record.md).
The follows of a read stay closed, because nobody monitors their lag.

## Test

`StalledFollowTest.followWhoseRecordsTheClientHasDroppedIsStillReported` and `test_a_rewound_follow_stays_open_at_the_gateway` fail without the fix.
The fault case is `testing/faults/earlier/stalled_follow_not_reported.py`.

## Cost

A rewound follow keeps its memory at the gateway and counts against its token's limit, and its resumption takes one more frame.
