# One missing object kept a copy from copying any other

The tester of backups (BK2) found it. The documented next step then lost five intact streams.

## Cause

One failed read ended a pass, and the next pass started at the same object. A store's exception did not tell a missing object from an outage. A damaged record also excluded all later archived records of its stream.

## Fix

A pass skips exactly the archived records that are missing or damaged. From the start of a term until it has counted none, a copy's leader says in `status` that it needs objects of the original.

## Tests

`ArchiveHistoryTest.copyWithItsOwnIdCopiesTheObjectsBehindAMissingOne` and `backup/copy_never_copies_objects.py`.

## Cost

One walk of the index and one listing for each count.
