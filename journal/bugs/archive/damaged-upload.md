# One changed bit of an upload destroyed a record

The tester of outside services (OU2) found it. All three replicas gave up their intact copies, and later backups reused a damaged object.

## Cause

An upload had no digest, and a replica checked only the footer.

## Fix

Every upload to S3 has `Content-MD5`, also through a signed URL. The leader reads its object back and repeats a damaged upload, and each replica reads it whole before it gives up a record.

## Tests

`RequestFaultTest.uploadsHaveADigest`, `ArchiveVerificationTest.uploadWithAChangedByteIsRepeated` and `outside/damaged_upload_is_confirmed.py`.

## Cost

Each replica downloads each object once. See [the decision](../../decisions/archive-verification.md).
