# Each record visited every stalled follow

## Finding

An independent tester (a model) found it (OV3). With 40,000 follows without credit on a stream that was offered 10,000 exchanges a second, 3,000 to 4,300 committed,
and healthy peers timed out. One run just before the fix gave 3,496.

## Cause

A gateway walked all follows of a stream twice for each pushed record: to offer the record, and to advance the tail.

## Fix

A follow that has missed a push can take no later push until it has fetched, so its subscription suspends it. Suspended follows are at the end of the
list, where the walks stop. Credit, a fetch result or the result of its start resumes a follow, and a delete visits all. The rule also covers follows that are opening,
that wait for a fetch, or whose connection is stalled. It needs no further field in a follow or a subscription.

Suspending every follow below the known tail was rejected. A fetch result can overtake pushes, and follows that could take those would fetch them.

A follow that waits at an offset past the tail is still visited for each record, as a live follow is.

## Test

`StalledFollowTest.onlyTheFirstMissedRecordVisitsAStalledFollow` counts 200 visits for 200 follows, and 19,800 without the suspension.
`testing/faults/overload/stalled_follows_starve_commits.py` then gave 10,027 exchanges a second and no peer timeout (one run).

## Cost

A push walks the live follows of its stream a third time. That was not measured separately.
