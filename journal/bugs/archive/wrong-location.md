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

## A later failure of the case

`backup/wrong_archive_url.py --replace-disks` twice reported one unreadable stream, at a load of over 100 on 32 cores. A traced run showed no loss. With one of three nodes stopped, both others counted themselves as cut off, 12.5 s after that stop and during reads of 24 MB. One read got a retryable `UNAVAILABLE`, which the case does not repeat. The next read succeeded, and a second round returned all 12 streams whole. All three runs failed at the same stream, and we did not find out why the nodes lost each other. A fourth run, on a later build, passed.
