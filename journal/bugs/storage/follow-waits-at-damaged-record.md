# A follow waited for ever at a damaged record that had no other copy

A developer (a model) found it after the fix that let `trust-disk` give up such records: the follow delivered 37 of 101 records, and then nothing.

## Cause

The leader refused the fetch as `UNAVAILABLE` and started a repair, and the gateway retried without end. Nothing remembered that the repairs had failed.

## Fix

A replica now says when its own copy is damaged, and the repairing replica remembers which peers have said so. A record is irreparable when its repair has failed
for 10 s, a majority has damaged copies, and no other replica is running. The gateway then ends the follow with the new code `RECORD_DAMAGED`.

Waiting for every replica's answer was rejected, because the one with the intact copy may be gone for good, as in the fault case. A timeout alone was rejected, because a
slow or overloaded peer would end follows. Between nodes the refusal stays retryable, since a released gateway throws on any other error for a fetch.

## Tests

`RecordIntegrityTest.followEndsOnlyAtARecordThatIsDamagedOnEveryRunningReplica` and `operator/recover_damaged_record.py --follow`.
A test in `ReplayDamageTest` expected such a read to time out, and now expects the new code.

## Cost

A new error code. A read error that lasts over 10 s on the only replica now ends the follows that wait for it.
