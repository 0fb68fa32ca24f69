# A prefix follow hid a restore of streams that had ended

The tester in the role of a user (US2) found it. After the documented restore, the follow skipped records of one closed stream, and delivered offsets of another twice with other data.

## Cause

The client remembered only a bare end offset, and forgot a stream that a listing lacked.

## Fix

The client keeps the end position with its history. The gateway reports a change of any timeline or recovery number, and the client then opens each ended stream at that position, so the leader checks it. Below 4,096 names the client forgets none. Above that, it still forgets deleted and expired streams, because its memory must be bounded.

## Tests

`PrefixFollowGapTest.restoreIsReportedForExactlyTheEndedStreamsThatHaveLostRecords`, the clients' tests with a scripted gateway, and `user/prefix_follow_misses_restore.py`.

## Cost

After a reboot of all machines, each ended stream is opened once more, without an event.
