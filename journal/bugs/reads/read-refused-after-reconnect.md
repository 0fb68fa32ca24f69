# A read failed with LIMIT_EXCEEDED after a failover, although its token had room

An independent tester (a model) found this regression of [the limit on prefetches](read-over-follow-limit.md). A token allowed 100 follows, and 50 were in use at the
next gateway. A read of 10 streams failed after 264 of 2,000 records.

## Cause

A follow that the read had opened ahead held its first 64 records. After the reconnect the gateway refused it as a prefetch. The read delivered those records and then
met the error. It could only start a stream again from its beginning, so it gave up.

## Fix

Both clients now continue a refused stream at its next offset, in the snapshot's history. Omitting the prefetch flag from a reopening was rejected: the read
would take the room that the flag reserves for others, and fail in the same way at the full limit. The cost is that the later streams' first records are fetched again.

## Tests

`FollowPlacementTest.readContinuesAStreamWhosePrefetchIsRefusedAfterAReconnect`, its Python counterpart in `test_security.py`, and
`testing/faults/clients/read_fails_below_follow_limit.py`.
