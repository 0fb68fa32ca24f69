# A leader confirmed its own object in a wrong location

The tester of backups (BK1) found it. The node gave up its records, its snapshots spread the loss, and the correct nodes waited at that row for ever.

## Cause

A node trusted its own `archive-url`, so an uploader always found its object.

## Fix

The archive has an identity, and at format level 2 a majority verifies an object before its row. A leader that cannot read the object of a row uploads those records again, which also ends the waits that release 0.3.0 has left.

## Tests

`ArchiveVerificationTest`, `backup/wrong_archive_url.py` and `outside/archive_in_mixed_cluster.py`.

## Cost

The partitions of a leader with a wrong URL archive nothing. See [the decision](../../decisions/archive-verification.md).
