# One damaged record without a copy stopped its partition

## How it showed

An independent tester (a model) flipped one bit of a checkpointed record while one replica was behind and the third was lost. `status` said to
wait for the election, and neither `trust-disk` nor `partition recover` helped. File-by-file backups showed the same.

## Cause

The elected replica could send neither the entry nor a snapshot, so its first entry never committed. The status knew only the rules of elections.

## Fix

A replica reports that its exports keep failing at one record, and `status` names that cause and `trust-disk`. That command, or a restart of the
group by `partition recover`, lets the snapshot carry a placeholder with the record's length, timestamp and checksum. The receiver fills it from its
old replica if it can. Otherwise the offset stays damaged on both, and a replica that returns can still repair it.

Sending placeholders without a command was rejected. The rebuild would then finish, and the cluster would drop the absent replica with the last copy.

## Tests

`ReplayDamageTest.damagedRecordWithoutACopyStopsOnlyItsOwnOffsetAfterTheAdvisedCommand` fails without the fix. The scripts are
`recover_damaged_record.py` and `file_backup.py` in `testing/faults/operator`.

## Cost and limits

The consent is not stored, so a later rebuild needs the command again unless the record has been trimmed. A read of the damaged offset ends with
`TIMEOUT` and a follow waits there, because the record may still return. The status report has one more byte per replica.
