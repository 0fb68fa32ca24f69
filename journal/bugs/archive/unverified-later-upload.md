# A rewrite made replicas give up records that they had never found

The tester of outside services (OU3) found it, and the review named the same path for a node without `archive-url`. Two correct nodes served 130 of 240 records.

## Cause

After any failure, `ExtentWriter.isObsolete` passed a row whose records a later row had, although that object was unchecked too. The index then referred to the first object.

## Fix

`UploadCoverage` counts a later upload only once it is verified, and the index gets the extents of that upload. It never refers to an object that this node has not read. The case no longer requires that the wrong node archives, because it now refuses to.

## Tests

`ArchiveVerificationTest.rewriteOfAnObjectThatTheFollowersLackTakesNoRecordFromThem` and `outside/rewrite_drops_unconfirmed_records.py`. A review found that the case had become weaker, because its wrong node uploads nothing. With `--old-node`, that node runs release 0.3.0, and the case requires its upload and its rewrite.

## Cost

None beyond the verification.
