# One stalled upload stopped the archiving without a warning

The tester of backups (BK7) found it. A stalled upload of a backup also stopped all sweeps.

## Cause

`HttpURLConnection` has no timeout for writes.

## Fix

Each request runs on a thread of its own, with a deadline of 10 s plus 4 µs per byte. For S3 that is a virtual thread, whose interrupt closes the socket. For a directory it is a platform thread, and at most 4,096 may be stuck. `status` keeps a failed upload or deletion until that step succeeds, because a tester noticed that any other success hid it.

## Tests

`RequestFaultTest`, `ArchiveSweepTest.statusShowsARefusedDeletionBesideSuccessfulUploads`, `backup/stalled_upload_stops_archiving.py` and `backup/stalled_backup_blocks_erasure.py`.

## Cost

A store that takes over 10 s for a small request, or gives a request under 2 Mbit/s, counts as failed.
